//! Which rows a report names. The versions and files are read here without the code that is being tested.

use apiary_table::repair::{Overlap, Versions};
use arrow::util::display::array_value_to_string;
use parquet::arrow::arrow_reader::ParquetRecordBatchReader;
use serde_json::Value;

use super::*;

type Row = (u32, String);

pub(super) fn rows_in(file: &Bytes) -> Vec<Row> {
    let mut rows = Vec::new();
    for batch in ParquetRecordBatchReader::try_new(file.clone(), 1 << 10).unwrap() {
        let batch = batch.unwrap();
        let cell = |column, row| array_value_to_string(batch.column(column), row).unwrap();
        let row = |at| (cell(0, at).parse().unwrap(), cell(1, at).trim_end_matches(".0").into());
        rows.extend((0..batch.num_rows()).map(row));
    }
    rows
}

/// The versions that `reports` call lost or undone.
fn versions_in(reports: &[&Report]) -> BTreeSet<u64> {
    let lost = reports.iter().flat_map(|it| &it.lost_versions);
    let undone = reports.iter().flat_map(|it| it.undone_writes.iter().chain(&it.undone_deletes));
    let lost = lost.flat_map(|Versions { first, last }| first.0..=last.0);
    lost.chain(undone.map(|it| it.0)).collect()
}

impl History {
    /// For each version, the keys of the files that it removed and of those that it added.
    fn changes(&self) -> impl Iterator<Item = [Vec<String>; 2]> {
        (0..).map_while(|version| self.objects.get(&version_key(version))).map(|entry| {
            let actions = serde_json::Deserializer::from_slice(entry).into_iter::<Value>();
            let actions = Vec::from_iter(actions.map(Result::unwrap));
            ["remove", "add"].map(|kind| {
                let paths = actions.iter().filter_map(|it| it[kind]["path"].as_str());
                paths.map(|path| format!("tables/r/{path}")).collect()
            })
        })
    }

    /// By id, the last version that added, changed or removed each row, and those since that made the table anew or restored it.
    fn last_changes(&self) -> BTreeMap<u32, Vec<u64>> {
        let mut last = BTreeMap::<u32, Vec<u64>>::new();
        for (version, files) in (0..).zip(self.changes()) {
            let [old, new] = files.map(|keys| {
                BTreeSet::from_iter(keys.iter().flat_map(|it| rows_in(&self.objects[it])))
            });
            let entry = String::from_utf8_lossy(&self.objects[&version_key(version)]);
            if ["CREATE TABLE", "RESTORE"]
                .iter()
                .any(|it| entry.contains(&format!(r#""operation":"{it}""#)))
            {
                old.intersection(&new)
                    .for_each(|(id, _)| last.entry(*id).or_default().push(version));
            }
            last.extend(old.symmetric_difference(&new).map(|(id, _)| (*id, vec![version])));
        }
        last
    }

    /// A row may differ from what it should be only if `reports` name the version that last changed it as lost or
    /// undone, or name a file that has it as it should be.
    pub(super) fn check_is_named(
        &self,
        store: &SimStore,
        rows: &Rows,
        reports: &[&Report],
        context: &str,
    ) {
        let (versions, mut named) = (versions_in(reports), BTreeSet::new());
        for report in reports {
            let set_aside = report.set_aside.iter().filter(|it| it.overlap != Overlap::All);
            for file in set_aside.map(|it| &it.file).chain(&report.lost_files) {
                let bytes = self.objects.get(&file.key).cloned();
                named.extend(
                    bytes.or(store.contents(&file.key).remove(&file.key)).iter().flat_map(rows_in),
                );
            }
        }
        let last_changes = self.last_changes();
        for id in BTreeSet::from_iter(rows.keys().chain(self.rows.keys())) {
            let (value, right) = (rows.get(id), self.rows.get(id));
            // An expiry that is undone only has to happen again.
            let is_to_expire = self.expiries_beside(reports).any(|it| it.contains(id));
            assert!(
                value == right
                    || is_to_expire && right.is_none()
                    || last_changes[id].iter().any(|it| versions.contains(it))
                    || right.is_some_and(|it| named.contains(&(*id, it.clone()))),
                "row {id} has {value:?}, not {right:?}, and no report names it {context}"
            );
        }
    }

    /// The ids that may count as expired. While a `RESTORE` is lost, the expiries that it had undone stand.
    pub(super) fn expiries_beside(
        &self,
        reports: &[&Report],
    ) -> impl Iterator<Item = &BTreeSet<u32>> + use<'_> {
        let mut lost = versions_in(reports);
        let last = Vec::from_iter(reports.iter().copied().rfind(|it| it.begins_anew));
        let returned = reports.iter().flat_map(|it| &it.returned_versions);
        returned.for_each(|version| _ = lost.remove(&version.0));
        lost.extend(versions_in(&last));
        let restores = self.expired_before_restores.iter().filter(move |it| lost.contains(it.0));
        restores.map(|it| it.1).chain(&self.expired)
    }

    /// What each version did, for the message of a failure.
    pub(super) fn story(&self) -> String {
        let line = |(version, [removed, added]): (usize, [Vec<String>; 2])| {
            let added =
                added.iter().map(|key| format!("{} {:?}", short(key), rows_in(&self.objects[key])));
            let removed = Vec::from_iter(removed.iter().map(|key| short(key)));
            format!(
                "\n  {version}: -[{}] +[{}]",
                removed.join(" "),
                Vec::from_iter(added).join(" ")
            )
        };
        String::from_iter(self.changes().enumerate().map(line)).replace('"', "")
    }
}

/// The base version of a data file, and the end of its name.
fn short(key: &str) -> String {
    let name = key.rsplit('/').next().unwrap().trim_end_matches(".parquet");
    format!("{}-{}", name[..20].parse::<u64>().unwrap(), &name[name.len() - 3..])
}

/// What `report` says of rows and versions, in one line.
pub(super) fn gist(report: &Report) -> String {
    let Value::Object(mut fields) = serde_json::to_value(report).unwrap() else { unreachable!() };
    fields.retain(|name, value| {
        let is_blank =
            *value == false || *value == 0 || value.as_array().is_some_and(Vec::is_empty);
        !is_blank
            && ![
                "put_back",
                "finishes",
                "begins_anew",
                "version",
                "table",
                "damage",
                "deleted",
                "lost_keys",
            ]
            .contains(&&**name)
    });
    for file in fields.values_mut().filter_map(Value::as_array_mut).flatten() {
        if let Some(key) = file["key"].as_str() {
            *file = format!("{} {}", short(key), file["overlap"].as_str().unwrap_or("")).into();
        }
    }
    format!("\n  {}", Value::Object(fields)).replace('"', "")
}
