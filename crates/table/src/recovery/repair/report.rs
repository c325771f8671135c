//! What a repair does to a table, and what is lost. It is kept in the bucket as JSON.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use arrow::datatypes::DataType;
use chrono::{DateTime, Utc};
use serde::Serialize;

use crate::{Bound, DataFile, Definition, TableName, Version};

/// The account of one table's repair.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Report {
    /// The table.
    pub table: TableName,
    /// What was found wrong, by key.
    pub damage: BTreeMap<String, String>,
    /// The objects that get their original bytes back, and where those come from.
    pub put_back: BTreeMap<String, Source>,
    /// The damaged hints and the remains of an earlier ledger that are deleted.
    pub deleted: Vec<String>,
    /// Whether the ledger begins anew, so that its earlier versions can no longer be read.
    pub begins_anew: bool,
    /// The version at which it did, once it has.
    pub version: Option<Version>,
    /// The version at which an interrupted repair began the ledger anew, if this one only tidies up
    /// after it. That repair's own report has its losses.
    pub finishes: Option<Version>,
    /// The rows in the table afterwards.
    pub rows: u64,
    /// The rows that were left out because a later row has their primary key. Their files are set aside.
    pub superseded_rows: u64,
    /// Whether its rows show that a lost version had dropped the primary key.
    pub has_lost_its_key: bool,
    /// The versions whose changes are not known.
    pub lost_versions: Vec<Versions>,
    /// Whether the list of files was lost with them, and was made from the files in the bucket.
    pub is_rebuilt_from_files: bool,
    /// Whether the table's definition was lost too. Its columns are those of its newest file.
    pub has_lost_options: bool,
    /// Whether a lost version gave the table other columns, of which only its newest file tells.
    pub has_inferred_columns: bool,
    /// Whether this materialized view, or those of this table, may miscount expired rows, and so refuse to be read.
    pub doubts_figures: bool,
    /// The files whose rows are gone. Of one that could be saved in part, only the lost rows count.
    pub lost_files: Vec<LostFile>,
    /// The files that no readable version names, and that were put into the table.
    pub adopted: Vec<LostFile>,
    /// Those that were not.
    pub set_aside: Vec<SetAside>,
    /// The idempotency keys that are forgotten.
    pub lost_keys: Vec<LostKeys>,
    /// The versions whose DELETE is undone, wholly or in part.
    pub undone_deletes: Vec<Version>,
    /// The versions whose UPDATE, upsert or transaction is undone, so that its new rows are lost.
    pub undone_writes: Vec<Version>,
    /// The versions that have come back with other columns or options than the table is left with.
    pub undone_alterations: Vec<Version>,
    /// The versions that an earlier repair gave up, and that have come back.
    pub returned_versions: Vec<Version>,
    /// The files that it gave up and this one takes back. Only the rows that the table gains count.
    pub taken_back: Vec<LostFile>,
    /// How many more rows have come back, which the table had been sent again meanwhile.
    pub rows_sent_again: u64,
    /// Whether some rows that are taken back may have been sent again and then updated, deleted or expired.
    pub may_undo_changes: bool,
}

/// Where the original bytes of an object come from.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Source {
    /// One bit was flipped, and its checksum shows which.
    Checksum,
    /// The backup has a copy.
    Backup,
    /// Other objects say the same.
    Recomputed,
}

/// Some versions in a row.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub struct Versions {
    /// The first of them.
    pub first: Version,
    /// The last.
    pub last: Version,
}

impl From<&RangeInclusive<Version>> for Versions {
    fn from(range: &RangeInclusive<Version>) -> Versions {
        Versions { first: *range.start(), last: *range.end() }
    }
}

/// A data file, as a person would look for its rows.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct LostFile {
    /// Where it is, or was, in the bucket.
    pub key: String,
    /// How many rows it has.
    pub rows: u64,
    /// The least and the greatest value of the table's time column, or of its first timestamp.
    pub times: Option<(DateTime<Utc>, DateTime<Utc>)>,
}

impl LostFile {
    pub(super) fn of(file: &DataFile, definition: Option<&Definition>) -> LostFile {
        let times = definition.and_then(|definition| times(file, definition));
        LostFile { key: file.key.clone(), rows: file.rows, times }
    }

    /// Whether the two may have rows of the same time.
    pub(super) fn may_overlap(&self, other: &LostFile) -> bool {
        self.times.zip(other.times).is_none_or(|(own, other)| own.0 <= other.1 && other.0 <= own.1)
    }
}

/// The index of the column by which a person would look for lost rows.
pub(super) fn time_column(Definition { schema, options, .. }: &Definition) -> Option<usize> {
    match &options.time_column {
        Some(name) => schema.index_of(name).ok(),
        None => schema.fields().iter().position(|field| field.data_type().is_temporal()),
    }
}

fn times(file: &DataFile, definition: &Definition) -> Option<(DateTime<Utc>, DateTime<Utc>)> {
    let (schema, index) = (&definition.schema, time_column(definition)?);
    let time = |bound: &Option<Bound>| match (bound, schema.field(index).data_type()) {
        (Some(Bound::Int(days)), DataType::Date32) => DateTime::from_timestamp(days * 86_400, 0),
        (Some(Bound::Int(micros)), _) => DateTime::from_timestamp_micros(*micros),
        _ => None,
    };
    let stats = file.column_stats(schema, index);
    time(&stats.min).zip(time(&stats.max))
}

/// A file that a lost version may have added, and that is kept outside the table.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct SetAside {
    /// The file.
    #[serde(flatten)]
    pub file: LostFile,
    /// How many of its rows are also in the table, or in a file set aside before it.
    pub overlap: Overlap,
}

/// How many of a file's rows are elsewhere too.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Overlap {
    /// It is the only place where they are.
    None,
    /// It was most likely made from other files, or they from it.
    Some,
    /// None is, but the table may have the same readings from before or after an update.
    Updated,
    /// Nothing is lost with it.
    All,
    /// It is damaged, or has other columns than the table.
    Unknown,
}

/// Idempotency keys that the table no longer knows. The bucket never had their text, only hashes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub struct LostKeys {
    /// How many, if that is known.
    pub count: Option<u64>,
    /// The versions with which their requests were acknowledged lie within these.
    pub versions: Versions,
    /// Whether those requests are still applied, so that sending one again would apply it twice.
    pub are_applied: bool,
}

impl Report {
    pub(super) fn new(table: TableName) -> Report {
        Report {
            table,
            damage: BTreeMap::new(),
            put_back: BTreeMap::new(),
            deleted: Vec::new(),
            begins_anew: false,
            version: None,
            finishes: None,
            rows: 0,
            superseded_rows: 0,
            has_lost_its_key: false,
            lost_versions: Vec::new(),
            is_rebuilt_from_files: false,
            has_lost_options: false,
            has_inferred_columns: false,
            doubts_figures: false,
            lost_files: Vec::new(),
            adopted: Vec::new(),
            set_aside: Vec::new(),
            lost_keys: Vec::new(),
            undone_deletes: Vec::new(),
            undone_writes: Vec::new(),
            undone_alterations: Vec::new(),
            returned_versions: Vec::new(),
            taken_back: Vec::new(),
            rows_sent_again: 0,
            may_undo_changes: false,
        }
    }

    /// Whether the repair writes anything.
    pub fn has_work(&self) -> bool {
        self.begins_anew || !self.put_back.is_empty() || !self.deleted.is_empty()
    }

    /// Whether anything but the table's history is lost.
    pub fn has_losses(&self) -> bool {
        !(self.lost_versions.is_empty()
            && self.lost_files.is_empty()
            && self.lost_keys.is_empty()
            && self
                .set_aside
                .iter()
                .all(|it| !matches!(it.overlap, Overlap::Unknown | Overlap::Updated))
            && self.undone_alterations.is_empty()
            && !self.doubts_figures
            && !self.may_undo_changes
            && self.undone_writes.is_empty()
            && self.undone_deletes.is_empty())
    }
}
