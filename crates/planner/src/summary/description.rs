//! A file's [`Manifest`] as it stands in the ledger.
//!
//! Every node reads and holds one for each file, so it is binary, in base64. Format 1 wrote JSON, at
//! four times the size.

use std::collections::BTreeMap;

use base64::Engine;
use base64::engine::general_purpose::STANDARD_NO_PAD;
use serde::{Deserialize, Serialize};

use super::bands::Bands;
use super::{Granularity, Histogram, Manifest, Omitted, Part, Rollup};

/// Postcard stores no names, so the order of these fields is part of the format.
#[derive(Serialize, Deserialize)]
struct Description {
    time_column: String,
    dimensions: Vec<String>,
    unmeasured: Vec<String>,
    beat: Option<Granularity>,
    rollups: Vec<StoredRollup>,
    latest: Option<Part>,
    readings: BTreeMap<String, Reading>,
    has_latest_by_band: bool,
    begins_with_first_row: bool,
    nulls_apart: Vec<String>,
    counts: Option<StoredRollup>,
}

#[derive(Default, Serialize, Deserialize)]
struct Reading {
    bands: Option<Bands>,
    histograms: Vec<(StoredRollup, Omitted)>,
}

type StoredRollup = (Granularity, usize, bool, Part);

fn stored(rollup: Rollup) -> StoredRollup {
    (rollup.granularity, rollup.dimensions, rollup.has_extreme_times, rollup.part)
}

fn restored((granularity, dimensions, has_extreme_times, part): StoredRollup) -> Rollup {
    Rollup { has_extreme_times, ..Rollup::plain(granularity, dimensions, part) }
}

impl Manifest {
    /// It must be that of a file, whose summaries have no shards.
    pub(super) fn into_description(self) -> String {
        let Manifest {
            time_column, dimensions, unmeasured, beat, latest, has_latest_by_band, ..
        } = self;
        let mut readings = BTreeMap::<_, Reading>::new();
        for (column, bands) in self.bands {
            readings.entry(column).or_default().bands = Some(bands);
        }
        for (column, histograms) in self.histograms {
            let histograms = histograms.into_iter().map(|it| (stored(it.rollup()), it.omitted));
            readings.entry(column).or_default().histograms = histograms.collect();
        }
        let rollups = self.rollups.into_iter().map(stored).collect();
        let description = Description {
            time_column,
            dimensions,
            unmeasured,
            beat,
            rollups,
            latest,
            readings,
            has_latest_by_band,
            begins_with_first_row: self.begins_with_first_row,
            nulls_apart: self.nulls_apart,
            counts: self.counts.map(stored),
        };
        STANDARD_NO_PAD.encode(postcard::to_stdvec(&description).expect("it is plain data"))
    }

    pub(super) fn from_description(text: &str) -> Option<Manifest> {
        if text.starts_with('{') {
            return serde_json::from_str(text).ok();
        }
        // A field that is added at the end then reads as false, or empty, where it is missing.
        let bytes = [STANDARD_NO_PAD.decode(text).ok()?, vec![0; 4]].concat();
        let Description {
            time_column,
            dimensions,
            unmeasured,
            beat,
            rollups,
            latest,
            readings,
            has_latest_by_band,
            begins_with_first_row,
            nulls_apart,
            counts,
        } = postcard::from_bytes(&bytes).ok()?;
        let mut manifest = Manifest {
            rollups: rollups.into_iter().map(restored).collect(),
            latest,
            has_latest_by_band,
            begins_with_first_row,
            nulls_apart,
            counts: counts.map(|it| Rollup { mixes_bands: true, ..restored(it) }),
            ..Manifest::empty(time_column, dimensions, unmeasured, beat)
        };
        for (column, Reading { bands, histograms }) in readings {
            for (rollup, omitted) in histograms {
                let histogram = Histogram::new(restored(rollup), omitted);
                manifest.histograms.entry(column.clone()).or_default().push(histogram);
            }
            manifest.bands.extend(bands.map(|bands| (column, bands)));
        }
        Some(manifest)
    }
}
