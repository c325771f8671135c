//! An entry that stands for a group of files in a [folded](crate::Fold) snapshot.

use std::collections::BTreeMap;

use super::{DataFile, long_values, summaries};
use crate::delta::actions::Add;
use crate::delta::stats;
use crate::{ColumnStats, Definition, TableName};

/// It comes after `data/`, so no manifest spans the path of a stand-in.
const FOLDER: &str = "groups/";

impl DataFile {
    /// The stand-in called `name` for some `files`. All that its statistics say is true of their rows together.
    pub(crate) fn standing_for(
        table: &TableName,
        definition: &Definition,
        name: &str,
        files: &[&DataFile],
    ) -> DataFile {
        let (schema, rows) = (&definition.schema, files.iter().map(|file| file.rows).sum());
        let total = |index| {
            ColumnStats::total(
                files.iter().map(|it| (it.column_stats(schema, index).clone(), it.rows)),
            )
        };
        // Its pack has summaries of its rows, so rewrites that weigh raw rows should not count them. No manifest reads so.
        let summarised = (summaries::TAG.to_owned(), "{in its pack".to_owned());
        let add = Add {
            path: format!("{FOLDER}{name}"),
            partition_values: BTreeMap::new(),
            size: files.iter().map(|file| file.size_bytes).sum(),
            modification_time: files.iter().map(|file| file.uploaded_ms()).max().unwrap_or(0),
            data_change: false,
            stats: stats::to_json(rows, schema, (0..schema.fields().len()).map(total)),
            tags: long_values::largest_among(files).into_iter().chain([summarised]).collect(),
        };
        DataFile::new(table, add).expect("its statistics have just been written")
    }

    /// Whether the entry with this `key` only stands for a group of files, and cannot be read.
    pub fn is_key_of_a_stand_in(key: &str) -> bool {
        TableName::file_path(key).starts_with(FOLDER)
    }
}
