//! Which of line protocol's names a table's columns stand for.
//!
//! InfluxDB tells apart names that a table cannot: `mW` and `MW`, a tag and a field of one name, the
//! measurements `soil.temp` and `soil_temp`, and buckets. The first name to use a column keeps it. That is
//! recorded in the table's definition, so that the ledger decides between nodes that race.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{Alteration, Bound, DEFAULT_TIME_COLUMN, Definition, Error, Result, Snapshot};

/// What lines put into a column.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LineKey {
    /// The tag of this spelling.
    Tag(String),
    /// The field of this spelling.
    Field(String),
    /// The bucket that a line was sent to.
    Bucket,
    /// The measurement, as a line spelt it.
    Measurement,
}

/// The names that lines have used in one table. Lines only ever add entries.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LineNames {
    /// The first bucket that was named. Its rows have NULL in the column for [`LineKey::Bucket`].
    pub bucket: Option<String>,
    /// The first spelling. Its rows have NULL in the column for [`LineKey::Measurement`].
    pub measurement: Option<String>,
    /// What the table was before any name was recorded, unless it was made with them.
    pub older: Option<OlderTable>,
    /// By the name of the column.
    pub columns: BTreeMap<String, LineKey>,
    /// More keys for the columns that have been renamed, so that sensors may send the old name or the new.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub aliases: Vec<(String, LineKey)>,
}

/// A table as it was when its names began to be recorded. It may have had lines in format 1.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct OlderTable {
    /// How many columns it had.
    pub columns: usize,
    /// No row had a later time. `None` if it had no rows.
    pub last_micros: Option<i64>,
    /// The store's time then.
    pub at_ms: i64,
}

/// The rows that a table had before it recorded buckets and spellings, once it has a column for either.
/// NULL there does not mean the first one, so a line of any bucket or spelling can match such a row.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct OlderRows {
    /// The columns for the bucket and the spelling, which together are a line's origin.
    pub(crate) origins: Vec<String>,
    /// None of those rows has a later time.
    pub(crate) last_micros: i64,
}

impl OlderTable {
    /// The table as it is in `snapshot`.
    pub fn of(snapshot: &Snapshot, at_ms: i64) -> OlderTable {
        let table = snapshot.definition();
        let (columns, options) = (table.shown().schema.fields(), &table.shown().options);
        let name = options.time_column.as_deref().unwrap_or(DEFAULT_TIME_COLUMN);
        let time = columns.iter().position(|it| it.name().eq_ignore_ascii_case(name));
        let time = time.map(|place| table.stored_place(place));
        let last_of_files =
            snapshot.files().filter_map(|file| match file.column_stats(&table.schema, time?).max {
                Some(Bound::Int(last)) => Some(last),
                _ => Some(i64::MAX),
            });
        OlderTable { columns: columns.len(), last_micros: last_of_files.max(), at_ms }
    }
}

impl Definition {
    /// This table, which is filled from the `old` one that it replaces. Lines keep their columns in it, and NULL
    /// still stands for the same bucket and spelling.
    pub(crate) fn with_lines_of(self, old: &Definition) -> Result<Definition> {
        let old = old.shown();
        let (Some(mut names), Some(tags)) = (old.line_names(), old.tags()) else { return Ok(self) };
        let is_kept = |name: &&String| self.schema.index_of(name).is_ok();
        let columns = old.schema.fields().iter().map(|it| it.name()).enumerate();
        for (place, name) in columns.rev().filter(|(_, name)| !is_kept(name)) {
            match names.columns.get(name) {
                Some(LineKey::Bucket) => names.bucket = None,
                Some(LineKey::Measurement) => names.measurement = None,
                _ => {}
            }
            names.drop_column(name, place);
        }
        let tags = Vec::from_iter(tags.iter().filter(is_kept).cloned());
        self.altered(&Alteration::default().add_tags(tags).add_line_names(names))
    }
}

impl LineKey {
    fn spelling(&mut self) -> Option<&mut String> {
        match self {
            LineKey::Tag(spelling) | LineKey::Field(spelling) => Some(spelling),
            LineKey::Bucket | LineKey::Measurement => None,
        }
    }
}

impl LineNames {
    /// As JSON, in which a spelling is empty if it is the name of its column. Nearly all are.
    pub(crate) fn encode(mut self) -> String {
        for (column, key) in &mut self.columns {
            if let Some(spelling) = key.spelling().filter(|spelling| *spelling == column) {
                spelling.clear();
            }
        }
        serde_json::to_string(&self).expect("it is plain data")
    }

    pub(crate) fn decode(json: &str) -> Option<LineNames> {
        let mut names: LineNames = serde_json::from_str(json).ok()?;
        for (column, key) in &mut names.columns {
            if let Some(spelling) = key.spelling().filter(|spelling| spelling.is_empty()) {
                spelling.clone_from(column);
            }
        }
        Some(names)
    }

    pub(crate) fn older_rows(self) -> Option<OlderRows> {
        let last_micros = self.older?.last_micros?;
        let origins = self.columns.into_iter().filter_map(|(column, key)| {
            matches!(key, LineKey::Bucket | LineKey::Measurement).then_some(column)
        });
        Some(OlderRows { origins: origins.collect(), last_micros })
            .filter(|it| !it.origins.is_empty())
    }

    pub(crate) fn rename_column(&mut self, old: &str, new: &str) {
        let Some(key) = self.columns.remove(old) else { return };
        self.columns.insert(new.to_owned(), key.clone());
        for (column, _) in self.aliases.iter_mut().filter(|(column, _)| column == old) {
            new.clone_into(column);
        }
        let mut alias = key;
        alias.spelling().into_iter().for_each(|spelling| new.clone_into(spelling));
        let mut keys = self.columns.values().chain(self.aliases.iter().map(|(_, key)| key));
        if old != new && !keys.any(|key| *key == alias) {
            self.aliases.push((new.to_owned(), alias));
        }
    }

    /// Takes the field called `name` from a column that has been renamed, since a new column is to have it.
    pub(crate) fn free_old_name(&mut self, name: &str) {
        let is_it =
            |key: &LineKey| matches!(key, LineKey::Field(it) if it.eq_ignore_ascii_case(name));
        self.aliases.retain(|(_, key)| !is_it(key));
        for (column, key) in self.columns.iter_mut().filter(|(_, key)| is_it(key)) {
            if let Some(newest) = self.aliases.iter().rposition(|(of, _)| of == column) {
                *key = self.aliases.remove(newest).1;
            }
        }
        self.columns.retain(|_, key| !is_it(key));
    }

    /// Forgets the column that has this name and `place`. A line that still has its key makes it again.
    pub(crate) fn drop_column(&mut self, name: &str, place: usize) {
        self.columns.remove(name);
        self.aliases.retain(|(column, _)| column != name);
        if let Some(older) = self.older.as_mut().filter(|older| place < older.columns) {
            older.columns -= 1;
        }
    }

    /// These names and `more`. Fails if they disagree, which means that another node came first.
    pub(crate) fn with(mut self, more: &LineNames) -> Result<LineNames> {
        let mut agrees = true;
        for (ours, theirs) in
            [(&mut self.bucket, &more.bucket), (&mut self.measurement, &more.measurement)]
        {
            if let Some(theirs) = theirs {
                agrees &= ours.get_or_insert_with(|| theirs.clone()) == theirs;
            }
        }
        for (column, key) in &more.columns {
            agrees &= self.columns.entry(column.clone()).or_insert_with(|| key.clone()) == key;
        }
        if !agrees || BTreeSet::from_iter(self.columns.values()).len() < self.columns.len() {
            let problem = "other lines have given the same names another meaning";
            return Err(Error::InvalidDefinition(problem.into()));
        }
        Ok(self)
    }
}
