//! An experiment: data files in tiles of time and series, in place of slices of time and a copy by series.
//!
//! Each row group of a file in a cell is one of 32 shares of the series, for all of the file's time. It is off
//! unless `APIARY_TILES` names the columns to share by. `journal/series-copies.md` says what it gains and loses.

use std::sync::LazyLock;

use arrow::array::ArrayRef;

use crate::series_copy::series_hashes;
use crate::{DataFile, Definition};

/// The slices of a file in tiles are said to be this long, which is all of an era.
pub const SLICE_MINUTES: i64 = 512 * 24 * 60;

static COLUMNS: LazyLock<Option<String>> = LazyLock::new(|| std::env::var("APIARY_TILES").ok());

/// Whether copies are neither written nor read.
pub fn replace_copies() -> bool {
    COLUMNS.is_some()
}

/// The column by which `table` is tiled.
pub fn column(table: &Definition) -> Option<&'static str> {
    COLUMNS.as_ref()?.split(',').find(|name| table.options.series.iter().any(|it| it == name))
}

/// Whether `file` is in tiles.
pub fn is_tiled(file: &DataFile, table: &Definition) -> bool {
    file.sorted_layout(table).is_some_and(|it| it.slice_minutes == Some(SLICE_MINUTES))
}

/// The tile of each of `values`.
pub fn of(values: &ArrayRef) -> Vec<u32> {
    series_hashes(values).into_iter().map(|hash| hash >> 27).collect()
}
