//! The tables of `pg_catalog` and `information_schema` that describe Apiary's own.
//!
//! The rest, such as `pg_type`, are the library's copies of Postgres's. An oid is made from a name, since a
//! client with a pool asks for a table's oid on one connection and for its columns on another.

use std::collections::HashSet;
use std::sync::Arc;

use apiary_dialect::session::{CATALOG, PG_CATALOG, SCHEMA};
use apiary_planner::catalog::Listed;
use arrow::array::{
    ArrayRef, BooleanArray, Float32Array, Int16Array, Int32Array, ListArray, RecordBatch,
    StringArray, TimestampMicrosecondArray, new_null_array,
};
use arrow::datatypes::{DataType, Field, Int16Type};
use async_trait::async_trait;
use datafusion::catalog::{MemTable, SchemaProvider, TableProvider};
use datafusion::common::Result;

use super::functions::quoted;
use super::{Inspection, activity};

/// The views of `information_schema` that have Postgres's form for its clients. Each is also a table of `pg_catalog`.
pub(super) const STANDARD_VIEWS: [&str; 5] = [
    "columns",
    "constraint_column_usage",
    "key_column_usage",
    "referential_constraints",
    "table_constraints",
];

/// Well above the oids of Postgres's own objects, and within 31 bits.
const FIRST_OID: i32 = 1 << 30;
const DATABASE: i32 = 16_384;
const OWNER: i32 = 10;
const PUBLIC: i32 = 2200;
const BTREE: i32 = 403;

/// What there is to describe for one query.
#[derive(Debug)]
pub(super) struct Database {
    pub(super) relations: Vec<Relation>,
    pub(super) connection: Inspection,
}

#[derive(Debug)]
pub(super) struct Relation {
    pub(super) oid: i32,
    pub(super) table: Arc<Listed>,
    pub(super) key: Option<Key>,
}

/// A primary key, which is shown as a constraint and as the index that Postgres would have for it.
#[derive(Debug)]
pub(super) struct Key {
    pub(super) oid: i32,
    pub(super) name: String,
    /// The numbers of its columns, counted from 1.
    columns: Vec<i16>,
}

impl Database {
    pub(super) fn new(mut tables: Vec<Listed>, connection: Inspection) -> Database {
        tables.sort_by(|a, b| a.name.cmp(&b.name));
        // Of two names with one hash, the later takes the next oid that is free.
        let mut taken = HashSet::new();
        let mut oid_for = |name: &str| {
            let hash = crc32fast::hash(name.as_bytes()) as i32;
            let mut free = (0..).map(|it| FIRST_OID + hash.wrapping_add(it).rem_euclid(FIRST_OID));
            free.find(|oid| taken.insert(*oid)).expect("there are fewer tables than oids")
        };
        let relation = |table: Listed| {
            let number = |name: &String| Some(table.columns.0.index_of(name).ok()? as i16 + 1);
            let columns = Vec::from_iter(table.primary_key.iter().filter_map(number));
            let (oid, name) = (oid_for(table.name.as_str()), format!("{}_pkey", table.name));
            let key = (!columns.is_empty()).then(|| Key { oid: oid_for(&name), name, columns });
            Relation { oid, table: Arc::new(table), key }
        };
        Database { relations: tables.into_iter().map(relation).collect(), connection }
    }
}

impl Relation {
    pub(super) fn name(&self) -> &str {
        self.table.name.as_str()
    }

    fn is_view(&self) -> bool {
        self.table.view.is_some()
    }

    /// The columns of its key, as they are written in SQL.
    pub(super) fn key_columns(&self) -> Vec<String> {
        self.table.primary_key.iter().map(|name| quoted(name)).collect()
    }
}

struct Column<'a> {
    of: &'a Relation,
    number: i16,
    field: &'a Field,
}

/// A type as the answers to Postgres's clients have it.
struct Type {
    oid: i32,
    short_name: &'static str,
    name: &'static str,
    bytes: i16,
}

impl Column<'_> {
    fn kind(&self) -> Type {
        let (oid, short_name, name, bytes) = match self.field.data_type() {
            DataType::Boolean => (16, "bool", "boolean", 1),
            DataType::Int8 | DataType::Int16 => (21, "int2", "smallint", 2),
            DataType::Int32 => (23, "int4", "integer", 4),
            DataType::Int64 => (20, "int8", "bigint", 8),
            DataType::Float32 => (700, "float4", "real", 4),
            DataType::Float64 => (701, "float8", "double precision", 8),
            DataType::Decimal128(..) | DataType::Decimal256(..) => (1700, "numeric", "numeric", -1),
            DataType::Binary => (17, "bytea", "bytea", -1),
            DataType::Date32 => (1082, "date", "date", 4),
            DataType::Timestamp(..) if self.of.table.with_time_zone.contains(self.field.name()) => {
                (1184, "timestamptz", "timestamp with time zone", 8)
            }
            DataType::Timestamp(..) => (1114, "timestamp", "timestamp without time zone", 8),
            _ => (25, "text", "text", -1),
        };
        Type { oid, short_name, name, bytes }
    }

    /// Of a number: its precision, the radix of that, and its scale.
    fn digits(&self) -> Option<(i32, i32, Option<i32>)> {
        Some(match *self.field.data_type() {
            DataType::Decimal128(precision, scale) => (precision.into(), 10, Some(scale.into())),
            DataType::Float32 => (24, 2, None),
            DataType::Float64 => (53, 2, None),
            ref whole if whole.is_integer() => (8 * i32::from(self.kind().bytes), 2, Some(0)),
            _ => return None,
        })
    }

    fn modifier(&self) -> i32 {
        match self.digits() {
            Some((precision, 10, Some(scale))) => (precision << 16 | scale) + 4,
            _ => -1,
        }
    }
}

/// A value of which a column can be made.
trait Cell: Sized {
    fn array(values: Vec<Self>) -> ArrayRef;
}

macro_rules! cells {
    ($($array:ty: $($value:ty),*;)*) => {$($(
        impl Cell for $value {
            fn array(values: Vec<Self>) -> ArrayRef {
                Arc::new(<$array>::from(values))
            }
        }
    )*)*};
}

cells! {
    BooleanArray: bool;
    Float32Array: f32;
    Int16Array: i16;
    Int32Array: i32, Option<i32>;
    StringArray: &str, Option<&str>;
}

impl Cell for Option<Vec<i16>> {
    fn array(lists: Vec<Self>) -> ArrayRef {
        let lists = lists.into_iter().map(|list| Some(list?.into_iter().map(Some)));
        Arc::new(ListArray::from_iter_primitive::<Int16Type, _, _>(lists))
    }
}

/// A time, in milliseconds since 1970.
struct Millis(Option<i64>);

impl Cell for Millis {
    fn array(times: Vec<Self>) -> ArrayRef {
        let micros = times.into_iter().map(|Millis(time)| Some(time? * 1_000));
        Arc::new(TimestampMicrosecondArray::from_iter(micros).with_timezone("UTC"))
    }
}

/// A list of texts that is NULL, such as of privileges or options.
struct NoTexts;

impl Cell for NoTexts {
    fn array(lists: Vec<Self>) -> ArrayRef {
        new_null_array(&DataType::new_list(DataType::Utf8, true), lists.len())
    }
}

const NO_TEXT: Option<&str> = None;
const NO_NUMBER: Option<i32> = None;
const NO_NUMBERS: Option<Vec<i16>> = None;

/// A batch with a row for each of some items. Several columns may share a value.
macro_rules! rows {
    ($item:pat in $items:expr => { $($($name:ident)+: $value:expr,)* }) => {{
        let (items, mut columns) = (Vec::from_iter($items), Vec::new());
        $(
            #[allow(unused_variables, reason = "most columns are the same in every row")]
            let array = Cell::array(items.iter().map(|$item| $value).collect());
            columns.extend([$(stringify!($name)),+].map(|name| (name, Arc::clone(&array), true)));
        )*
        RecordBatch::try_from_iter_with_nullable(columns)
    }};
}

impl Database {
    fn columns(&self) -> impl Iterator<Item = Column<'_>> {
        self.relations.iter().flat_map(|of| {
            (1..).zip(of.table.columns.0.fields()).map(move |(number, field)| Column {
                of,
                number,
                field,
            })
        })
    }

    fn keys(&self) -> impl Iterator<Item = (&Relation, &Key)> {
        self.relations.iter().filter_map(|it| Some((it, it.key.as_ref()?)))
    }

    fn rows(&self, table: &str) -> Option<arrow::error::Result<RecordBatch>> {
        let classes = || {
            let tables = self.relations.iter().map(|it| (it, None));
            tables.chain(self.keys().map(|(it, key)| (it, Some(key))))
        };
        let key_columns = || {
            self.keys().flat_map(|(it, key)| {
                (1_i32..).zip(&it.table.primary_key).map(move |at| (it, key, at))
            })
        };
        Some(match table {
            "pg_namespace" => rows!((oid, name) in [(PUBLIC, SCHEMA), (11, PG_CATALOG)] => {
                oid: *oid,
                nspname: *name,
                nspowner: OWNER,
                nspacl: NoTexts,
            }),
            "pg_roles" => rows!(name in [CATALOG] => {
                rolname: *name,
                rolsuper rolcreaterole rolcreatedb rolreplication rolbypassrls: false,
                rolinherit rolcanlogin: true,
                rolconnlimit: -1,
                rolpassword rolvaliduntil: NO_TEXT,
                rolconfig: NoTexts,
                oid: OWNER,
            }),
            "pg_settings" => rows!((name, value) in &self.connection.settings => {
                name: name.as_str(),
                setting reset_val boot_val: value.as_str(),
                unit category short_desc extra_desc min_val max_val sourcefile: NO_TEXT,
                context: "user",
                vartype: "string",
                source: "session",
                enumvals: NoTexts,
                sourceline: NO_NUMBER,
                pending_restart: false,
            }),
            activity::TABLE => rows!(it in &self.connection.running => {
                datid: DATABASE,
                datname: CATALOG,
                pid: it.pid,
                leader_pid: NO_NUMBER,
                usesysid: OWNER,
                usename: it.token.as_deref().unwrap_or(CATALOG),
                application_name: it.door.as_str(),
                client_addr client_hostname: NO_TEXT,
                client_port: NO_NUMBER,
                backend_start xact_start: Millis(None),
                query_start state_change: Millis(Some(it.started_ms)),
                wait_event_type wait_event: NO_TEXT,
                state: "active",
                backend_xid backend_xmin query_id: NO_NUMBER,
                query: it.sql.as_deref().unwrap_or("<insufficient privilege>"),
                backend_type: "client backend",
            }),
            "pg_class" => rows!((it, key) in classes() => {
                oid: key.map_or(it.oid, |key: &Key| key.oid),
                relname: key.map_or(it.name(), |key| &key.name),
                relnamespace: PUBLIC,
                relowner: OWNER,
                relam: key.map_or(0, |_| BTREE),
                reltype reloftype relfilenode reltablespace relpages relallvisible reltoastrelid: 0,
                relrewrite relfrozenxid relminmxid: 0,
                reltuples: -1_f32,
                relhasindex: key.is_none() && it.key.is_some(),
                relpersistence: "p",
                relkind: key.map_or(if it.is_view() { "v" } else { "r" }, |_| "i"),
                relnatts: key.map_or(it.table.columns.0.fields().len(), |key| key.columns.len()) as i16,
                relchecks: 0_i16,
                relisshared relhasrules relhastriggers relhassubclass relrowsecurity: false,
                relforcerowsecurity relispartition: false,
                relispopulated: true,
                relreplident: "d",
                relacl reloptions: NoTexts,
                relpartbound: NO_TEXT,
            }),
            "pg_attribute" => rows!(it in self.columns() => {
                attrelid: it.of.oid,
                attname: it.field.name().as_str(),
                atttypid: it.kind().oid,
                attlen: it.kind().bytes,
                attnum: it.number,
                atttypmod: it.modifier(),
                attstattarget attcacheoff: -1,
                attndims attinhcount attcollation: 0,
                attbyval: it.kind().bytes > 0,
                attalign: if it.kind().bytes == 8 { "d" } else { "i" },
                attstorage: if it.kind().bytes > 0 { "p" } else { "x" },
                attnotnull: !it.field.is_nullable(),
                atthasdef atthasmissing attisdropped: false,
                attcompression attidentity attgenerated: "",
                attislocal: true,
                attacl attoptions attfdwoptions attmissingval: NoTexts,
            }),
            "pg_index" => rows!((it, key) in self.keys() => {
                indexrelid: key.oid,
                indrelid: it.oid,
                indnatts indnkeyatts: key.columns.len() as i16,
                indisunique indisprimary indimmediate indisvalid indisready indislive: true,
                indnullsnotdistinct indisexclusion indisclustered indcheckxmin indisreplident: false,
                indkey: Some(key.columns.clone()),
                indcollation indclass indoption: Some(vec![0_i16; key.columns.len()]),
                indexprs indpred: NO_TEXT,
            }),
            "pg_constraint" => rows!((it, key) in self.keys() => {
                oid conindid: key.oid,
                conname: key.name.as_str(),
                connamespace: PUBLIC,
                contype: "p",
                condeferrable condeferred: false,
                convalidated conislocal connoinherit: true,
                conrelid: it.oid,
                contypid conparentid confrelid coninhcount: 0,
                confupdtype confdeltype confmatchtype: " ",
                conkey: Some(key.columns.clone()),
                confkey conpfeqop conppeqop conffeqop confdelsetcols conexclop: NO_NUMBERS,
                conbin: NO_TEXT,
            }),
            "pg_tables" => rows!(it in self.relations.iter().filter(|it| !it.is_view()) => {
                schemaname: SCHEMA,
                tablename: it.name(),
                tableowner: CATALOG,
                tablespace: NO_TEXT,
                hasindexes: it.key.is_some(),
                hasrules hastriggers rowsecurity: false,
            }),
            "pg_views" => rows!(it in self.relations.iter().filter(|it| it.is_view()) => {
                schemaname: SCHEMA,
                viewname: it.name(),
                viewowner: CATALOG,
                definition: it.table.view.as_deref(),
            }),
            "columns" => rows!(it in self.columns() => {
                table_catalog: CATALOG,
                table_schema: SCHEMA,
                table_name: it.of.name(),
                column_name: it.field.name().as_str(),
                ordinal_position: i32::from(it.number),
                column_default: NO_TEXT,
                is_nullable: if it.field.is_nullable() { "YES" } else { "NO" },
                data_type: it.kind().name,
                character_maximum_length character_octet_length: NO_NUMBER,
                numeric_precision: it.digits().map(|it| it.0),
                numeric_precision_radix: it.digits().map(|it| it.1),
                numeric_scale: it.digits().and_then(|it| it.2),
                datetime_precision: it.field.data_type().is_temporal().then(|| 6 * i32::from(it.kind().bytes == 8)),
                interval_type collation_name domain_schema domain_name generation_expression: NO_TEXT,
                udt_catalog: CATALOG,
                udt_schema: PG_CATALOG,
                udt_name: it.kind().short_name,
                is_identity: "NO",
                is_generated: "NEVER",
                is_updatable: if it.of.is_view() { "NO" } else { "YES" },
            }),
            "table_constraints" => rows!((it, key) in self.keys() => {
                constraint_catalog table_catalog: CATALOG,
                constraint_schema table_schema: SCHEMA,
                constraint_name: key.name.as_str(),
                table_name: it.name(),
                constraint_type: "PRIMARY KEY",
                is_deferrable initially_deferred: "NO",
                enforced: "YES",
            }),
            "key_column_usage" | "constraint_column_usage" => {
                rows!((it, key, (position, column)) in key_columns() => {
                    constraint_catalog table_catalog: CATALOG,
                    constraint_schema table_schema: SCHEMA,
                    constraint_name: key.name.as_str(),
                    table_name: it.name(),
                    column_name: column.as_str(),
                    ordinal_position: *position,
                    position_in_unique_constraint: NO_NUMBER,
                })
            }
            "referential_constraints" => rows!(_ in [(); 0] => {
                constraint_catalog constraint_schema constraint_name: NO_TEXT,
                unique_constraint_catalog unique_constraint_schema unique_constraint_name: NO_TEXT,
                match_option update_rule delete_rule: NO_TEXT,
            }),
            _ => return None,
        })
    }
}

/// The library's `pg_catalog`, with our tables in the place of its own.
#[derive(Debug)]
pub(super) struct PgCatalog {
    pub(super) database: Arc<Database>,
    pub(super) library: Arc<dyn SchemaProvider>,
}

#[async_trait]
impl SchemaProvider for PgCatalog {
    fn table_names(&self) -> Vec<String> {
        self.library.table_names()
    }

    fn table_exist(&self, name: &str) -> bool {
        STANDARD_VIEWS.contains(&name) || name == activity::TABLE || self.library.table_exist(name)
    }

    async fn table(&self, name: &str) -> Result<Option<Arc<dyn TableProvider>>> {
        let Some(rows) = self.database.rows(name).transpose()? else {
            return self.library.table(name).await;
        };
        Ok(Some(Arc::new(MemTable::try_new(rows.schema(), vec![vec![rows]])?)))
    }
}
