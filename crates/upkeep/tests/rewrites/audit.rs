//! What became of each row, by the Delta log read as plain JSON with none of the code under test.

use std::collections::{BTreeMap, BTreeSet};

use apiary_bucket::sim::SimStore;
use arrow::array::{AsArray, RecordBatch};
use arrow::compute::concat_batches;
use arrow::datatypes::Int64Type;
use bytes::Bytes;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use serde_json::Value;

#[derive(Default)]
pub(crate) struct Audit {
    /// The version in which each row was written.
    pub(crate) written: BTreeMap<i64, u64>,
    /// The version in which each row was removed for good.
    pub(crate) removed: BTreeMap<i64, u64>,
    /// The most compactions that any row has been through.
    pub(crate) most_rewrites: u8,
    /// The most files that were live at once.
    pub(crate) most_files: usize,
    /// The files that are live now.
    pub(crate) files: BTreeMap<String, RecordBatch>,
    /// Data files that no version has added.
    pub(crate) orphans: BTreeSet<String>,
}

pub(crate) fn read(file: Bytes) -> RecordBatch {
    let builder = ParquetRecordBatchReaderBuilder::try_new(file).expect("a Parquet file");
    let schema = builder.schema().clone();
    let batches: Result<Vec<_>, _> = builder.build().expect("a reader").collect();
    concat_batches(&schema, &batches.expect("rows")).expect("one schema")
}

fn ids(rows: &RecordBatch) -> &[i64] {
    rows["id"].as_primitive::<Int64Type>().values()
}

impl Audit {
    /// Panics if any version doubles a row or brings one back, or a compaction gains or loses one.
    pub(crate) fn of(store: &SimStore) -> Audit {
        let objects = store.contents("tables/readings/");
        let orphans = objects.keys().filter(|key| key.contains("/data/")).cloned().collect();
        let mut audit = Audit { orphans, ..Audit::default() };
        let mut rewrites: BTreeMap<i64, u8> = BTreeMap::new();
        let versions = objects.iter().filter(|(key, _)| key.ends_with(".json"));
        for (version, (_, lines)) in (0..).zip(versions) {
            // By whether they are said to change the data.
            let (mut gone, mut come) = ([Vec::new(), Vec::new()], [Vec::new(), Vec::new()]);
            for action in serde_json::Deserializer::from_slice(lines).into_iter::<Value>() {
                let action = action.expect("JSON");
                let file = |kind: &str| {
                    let key = format!("tables/readings/{}", action[kind]["path"].as_str()?);
                    Some((key, usize::from(action[kind]["dataChange"] == true)))
                };
                if let Some((key, changes)) = file("remove") {
                    gone[changes].extend(ids(&audit.files.remove(&key).expect("it is live")));
                } else if let Some((key, changes)) = file("add") {
                    assert!(audit.orphans.remove(&key), "{key} is missing, or is added again");
                    let rows = read(objects[&key].clone());
                    come[changes].extend(ids(&rows));
                    audit.files.insert(key, rows);
                }
            }
            gone.iter_mut().chain(&mut come).for_each(|ids: &mut Vec<i64>| ids.sort_unstable());
            assert!(gone[0] == come[0], "version {version} compacts rows into other rows");
            come[0].iter().for_each(|&id| *rewrites.entry(id).or_default() += 1);
            assert!(come[1].is_sorted_by(|a, b| a < b), "version {version} doubles a row");
            for &id in come[1].iter().filter(|id| gone[1].binary_search(id).is_err()) {
                assert_eq!(audit.written.insert(id, version), None, "row {id} comes again");
            }
            let removed = gone[1].iter().filter(|id| come[1].binary_search(id).is_err());
            audit.removed.extend(removed.map(|&id| (id, version)));
            audit.most_files = audit.most_files.max(audit.files.len());
        }
        audit.most_rewrites = rewrites.into_values().max().unwrap_or(0);
        audit
    }

    /// The numbers of the rows in the table, in order.
    pub(crate) fn rows(&self) -> Vec<i64> {
        let mut rows: Vec<_> = self.files.values().flat_map(ids).copied().collect();
        rows.sort_unstable();
        rows
    }

    #[track_caller]
    pub(crate) fn assert_holds(&self, expected: impl Iterator<Item = i64>) {
        let (rows, expected) = (self.rows(), Vec::from_iter(expected));
        assert!(rows == expected, "{} rows are not the {} expected", rows.len(), expected.len());
    }
}
