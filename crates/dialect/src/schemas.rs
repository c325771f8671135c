//! The names of the catalog and of its schemas.

/// Every table is `apiary.public.NAME`.
pub const CATALOG: &str = "apiary";
pub const SCHEMA: &str = "public";
/// Only an [`Inspector`](crate::Inspector) has this schema.
pub const PG_CATALOG: &str = "pg_catalog";
