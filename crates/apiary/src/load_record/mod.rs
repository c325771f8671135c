//! What a table remembers of the files that it has loaded, by `apiary load` or in the console.
//!
//! Each batch [commits](apiary_table::Loads) a [`LoadRecord`] with its rows, under the next key of a *trail*. So the last
//! record of a trail that has not been undone says exactly how much of a file the table has had, and of two loads that go
//! on from there only one commits the next batch.
//!
//! A file finds its trail through *bookmarks*, which are copies of a record at the file's [`places`]. A bookmark may be
//! behind its trail or ahead of it, and a node answers with what [stands](Standing).

pub(crate) mod overlap;
pub(crate) mod places;
pub(crate) mod sensors;
pub(crate) mod stored;
mod values;

use std::ops::RangeInclusive;

use apiary_table::{Definition, LostRows};
use serde::{Deserialize, Serialize};

pub(crate) use self::values::Values;
use crate::formats::decode::CoarseTimes;

pub(crate) const USUAL_BATCH_BYTES: usize = 16 << 20;
/// How many [bases](LoadRecord::base) a bookmark keeps.
const MOST_BASES: usize = 8;

/// How much of a file has been loaded.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LoadRecord {
    /// The name that the file had.
    pub(crate) file: String,
    /// The trail. Each batch's idempotency key is this, a hyphen and the batch's number.
    pub(crate) key_prefix: String,
    /// The size by which the file is cut into batches.
    pub(crate) batch_bytes: usize,
    /// Whether it is cut between its row groups, to be sent in bulk. Such a trail serves only one file's contents.
    #[serde(default)]
    pub(crate) is_bulk: bool,
    /// The number of the trail's next batch.
    pub(crate) batches: u64,
    /// How many of the file's first rows have been loaded.
    pub(crate) rows: u64,
    /// How many of those came before its last batch, if that is known. A batch in bulk must keep the text of its record.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub(crate) earlier_rows: u64,
    /// How much of the file those rows took, which is where the next one begins.
    #[serde(default)]
    pub(crate) sent_bytes: u64,
    /// A hash of that much, by which a file that has grown or been mended is seen to begin with it.
    #[serde(default)]
    pub(crate) sent_hash: String,
    /// A hash of their [`Values`], which stays when the file is saved anew. Earlier releases made none.
    #[serde(default)]
    pub(crate) values_hash: String,
    /// That of the last of them alone.
    #[serde(default)]
    pub(crate) last_row: String,
    /// The latest time in those rows, or in an earlier file of that name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) latest_micros: Option<i64>,
    /// A hash of the machine and the path at which `apiary load` found the file, unless it went in bulk.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) found_at: Option<String>,
    /// A hash of the whole file.
    #[serde(default)]
    pub(crate) contents: String,
    /// A version of the table that has those rows.
    #[serde(default)]
    pub(crate) version: u64,
    /// In the bookmark of a trail's [losses](places::of_losses): lost rows were sent again after this version, and
    /// up to that one.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub(crate) resent_after: u64,
    /// Whether those are all.
    pub(crate) is_complete: bool,
    /// Whether they had numbers like 1.234, which for want of a decimal mark were read with a point.
    #[serde(default)]
    pub(crate) has_used_point: bool,
    /// The batches from this one on were committed with their records. Without it, only `version` says whether it stands.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) first_batch: Option<u64>,
    /// What stands if none of those does.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) base: Option<Box<LoadRecord>>,
}

fn is_zero(number: &u64) -> bool {
    *number == 0
}

/// What the ledger makes of a bookmark.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Standing {
    #[serde(flatten)]
    pub(crate) bookmark: LoadRecord,
    /// As much of it as was committed, and has not been undone.
    pub(crate) marked: LoadRecord,
    /// The same for the end of its trail.
    pub(crate) last: LoadRecord,
    /// What a repair has lost of the rows that are `marked`.
    pub(crate) gaps: Vec<Gap>,
    pub(crate) facts: Facts,
    /// What repairs have lost with the table's data files. Only the bookmark at [`places::EMPTIED`] is told.
    pub(crate) losses: Vec<LostRows>,
    /// The versions that repairs have lost, or may have, if there are such `losses`.
    #[serde(default)]
    pub(crate) given_up: Vec<RangeInclusive<u64>>,
    /// Tells the table from others that have had its name.
    pub(crate) table: String,
}

/// What a load must know of a table to look for rows in it.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Facts {
    pub(crate) coarse_times: CoarseTimes,
    pub(crate) primary_key: Vec<String>,
    pub(crate) series: Vec<String>,
}

impl Facts {
    pub(crate) fn of(table: &Definition) -> Facts {
        let table = table.shown();
        let (primary_key, series) =
            (table.options.primary_key.clone(), table.options.series.clone());
        Facts { coarse_times: CoarseTimes::of(table), primary_key, series }
    }
}

/// Rows of a file whose batches a repair has lost, though later ones stand.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Gap {
    /// It counts the rows and the batches before them.
    pub(crate) start: LoadRecord,
    pub(crate) end_row: u64,
}

/// What comes with a batch of a file.
#[derive(Serialize, Deserialize)]
pub(crate) struct Step {
    /// See [`Standing::table`].
    pub(crate) table: String,
    /// What stands once the batch is committed, but with the version of the rows before it.
    pub(crate) record: LoadRecord,
}

impl Step {
    pub(crate) fn new(table: &str, record: &LoadRecord) -> Step {
        let record = LoadRecord { first_batch: None, base: None, ..record.clone() };
        Step { table: table.to_owned(), record }
    }
}

impl LoadRecord {
    /// Whether any of the file has been committed.
    pub(crate) fn has_begun(&self) -> bool {
        self.rows > 0 || self.is_bulk && self.batches > 0
    }

    pub(crate) fn key_of(&self, batch: u64) -> String {
        format!("{}-{batch}", self.key_prefix)
    }

    /// The same file at the same place of its trail, with nothing loaded.
    pub(crate) fn blank(&self) -> LoadRecord {
        let LoadRecord { file, key_prefix, batch_bytes, is_bulk, batches, contents, .. } =
            self.clone();
        let batches = if is_bulk { 0 } else { batches };
        LoadRecord { file, key_prefix, batch_bytes, is_bulk, batches, contents, ..Self::default() }
    }

    /// The same rows, at the place of the trail where `other` is.
    pub(crate) fn at(self, other: &LoadRecord) -> LoadRecord {
        let LoadRecord { key_prefix, batches, first_batch, base, .. } = other.clone();
        LoadRecord { key_prefix, batches, first_batch, base, ..self }
    }

    pub(crate) fn is_at(&self, other: &LoadRecord) -> bool {
        (&self.key_prefix, self.batches) == (&other.key_prefix, other.batches)
    }

    /// The same, ready for batches that come with their records.
    pub(crate) fn tracked(self) -> LoadRecord {
        match self.first_batch {
            Some(_) => self,
            None => LoadRecord { first_batch: Some(self.batches), ..self.clone() }.based_on(self),
        }
    }

    /// The same rows at the start of another trail, on which all loads of a file of this name agree.
    pub(crate) fn forked(self) -> LoadRecord {
        let key_prefix = places::named(&self.key_of(self.batches), &self.file);
        LoadRecord { key_prefix, batches: 0, first_batch: Some(0), ..self.clone() }.based_on(self)
    }

    /// The record from which a `new` file goes on that begins with these rows. It keeps their trail, if one of
    /// `standings` shows that to end here.
    pub(crate) fn continued_by<'a>(
        self,
        new: LoadRecord,
        standings: impl IntoIterator<Item = &'a Standing>,
    ) -> LoadRecord {
        let is_last = self.is_bulk || standings.into_iter().any(|it| it.last.is_at(&self));
        let record =
            LoadRecord { file: new.file, contents: new.contents, is_complete: false, ..self };
        if is_last { record.tracked() } else { record.forked() }
    }

    /// The same, for a file that has come after `namesake` under its name.
    pub(crate) fn after_namesake(self, namesake: &LoadRecord) -> LoadRecord {
        let latest_micros = self.latest_micros.max(namesake.latest_micros);
        LoadRecord { latest_micros: latest_micros.filter(|_| !self.is_bulk), ..self }
    }

    pub(crate) fn based_on(mut self, base: LoadRecord) -> LoadRecord {
        self.base = (base.version > 0).then(|| base.into());
        self.keep_bases(MOST_BASES);
        self
    }

    fn keep_bases(&mut self, count: usize) {
        match (&mut self.base, count) {
            (Some(base), 1..) => base.keep_bases(count - 1),
            _ => self.base = None,
        }
    }

    /// The same, once the file has turned out to have no more rows.
    pub(crate) fn completed(mut self) -> LoadRecord {
        if let Some(base) = self.base.as_mut().filter(|_| self.first_batch == Some(self.batches)) {
            base.is_complete = true;
        }
        LoadRecord { is_complete: true, ..self }
    }
}

impl Standing {
    /// How much it says has been loaded of the file called `name`, if the bookmark is that file's.
    pub(crate) fn own(&self, name: &str) -> &LoadRecord {
        if self.last.file == name || !self.goes_on() { &self.last } else { &self.marked }
    }

    /// Whether it will lead to the batches that go on from `record`.
    pub(crate) fn leads_to(&self, record: &LoadRecord) -> bool {
        self.last.is_at(record) && self.last.sent_hash == record.sent_hash
    }

    /// Whether its trail has a record after the bookmark.
    fn goes_on(&self) -> bool {
        self.last.version != self.marked.version
    }

    /// The record with which a `new` file begins, given this bookmark at one of its places. Loads that begin at once thus
    /// come to share a trail, even if one has found the file longer or under another name.
    pub(crate) fn shared_with(&self, new: LoadRecord) -> LoadRecord {
        match self.last.has_begun() || self.last.is_bulk || new.is_bulk {
            true => new,
            false => new.at(&self.last.clone().tracked()),
        }
    }
}
