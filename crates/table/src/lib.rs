//! Delta Lake tables that hundreds of nodes write at once.
