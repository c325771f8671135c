//! Delta Lake tables that hundreds of nodes write at once.
//!
//! A table's history is its *ledger*: the Delta log, a chain of versions. One chain yields a dozen
//! versions a second at best, so writers do not race for them. Each leaves a *commit request* in a write queue of
//! its own, and one of them, the *committer*, commits everybody's commit requests together. The module
//! `commit` explains that protocol; `docs/internals/protocol.md` argues that it keeps its promises.
//!
//! Start from [`Tables`].

mod append;
mod catalog;
mod collect;
mod column_names;
mod commit;
mod compact_header;
mod data_file;
mod definition;
mod delta;
pub mod digits;
mod error;
mod idempotency;
mod ledger;
mod length_of_time;
mod line_names;
mod materialized;
mod memory;
mod name;
mod packed_column;
mod recovery;
mod resident;
mod rewrite;
pub mod series_copy;
mod snapshot;
mod table;
mod tables;
mod transaction;
mod upgrade;
mod upsert;
mod view;

pub use apiary_bucket::FORMAT;
pub use append::{Ack, Append, MAX_ROW_BYTES, SortedAppend};
pub use collect::Collected;
pub use collect::pin::Pin;
pub use column_names::{BoundColumn, ColumnNames};
pub use commit::overseer::{Overseer, overseen};
pub use commit::withheld::withholding;
pub use data_file::{
    Checksums, Contents, DataFile, FileChecksum, FileTags, Incompressible, PageFilters,
    ParquetWriter, ParsedTags, Presence, SortedLayout, Summaries, Summariser, ValueFilter,
    ValueSizes, WholeChecksum, encodings, row_bytes,
};
pub use definition::{
    Alteration, COLUMN_MAPPING, ColumnChange, Definition, Inheritance, KEY_NAME,
    MOST_COLUMN_NAME_BYTES, MOST_COLUMNS, NANOS_COLUMN, NewKey, Provenance, TableOptions,
    check_columns, check_definition, is_banned_in_column_name,
};
pub use delta::schema::{
    declared_for_lines, declared_with_second_digits, declared_with_time_zone,
    declared_without_scale, lacks_scale,
};
pub use delta::stats::{Bound, ColumnStats};
pub use error::{Error, ErrorKind, Result};
pub use idempotency::statement::{AttemptError, IfAbsent, Standing, Statement};
pub use idempotency::{IdempotencyKey, KeySizes, Loads, LostRows};
pub use ledger::acknowledged::Acknowledged;
pub use ledger::{AsOf, Commit, Manifest, SnapshotCheck, Version, history};
pub use length_of_time::{check_length_of_time, format_length_of_time, length_of_time};
pub use line_names::{LineKey, LineNames, OlderTable};
pub use materialized::expired_keys::Novelty;
pub use materialized::expiry::Aggregator;
pub use materialized::{EXPIRY_COLUMN, Materialized};
pub use memory::{Claim, Memory, TableRoom, TableTurn, Workspace, open_bytes};
pub use name::{LOADS, TableName};
pub use packed_column::PackedColumn;
pub use recovery::{backup, check, repair};
pub use resident::{ProgramPages, Resident};
pub use rewrite::{
    Ageing, Assignment, Compaction, Condition, Fingerprint, Input, Pieces, Receipts, Remaking,
    SortedFile,
};
pub use snapshot::{Fold, Outline, Section, Snapshot, SnapshotChanges, StoredFold};
pub use tables::Tables;
pub use transaction::{Reply, Savepoint, Transaction};
pub use upgrade::delete_obsolete_objects;
pub use upsert::compare::{Likeness, PointId, Removal};
pub use upsert::key::DEFAULT_TIME_COLUMN;
pub use upsert::{OnMatch, Resolver};
pub use view::{Alert, AlertState, AlertStatus, TableKind, View};
