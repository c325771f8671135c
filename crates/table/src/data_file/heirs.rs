//! Which files a small merge was made of, so that what is known of their rows outlives them.
//!
//! Each output has a tag with the sum of a hash for each input, and with how many rows those had. A [compaction](crate::Compaction)
//! commits only if its outputs have just the rows of its inputs. The hashes cover the table's id and columns too, since a merge leaves out
//! those that have been dropped. A copy of an output that has other rows does not inherit the tag.

use std::collections::BTreeMap;
use std::sync::Arc;

use twox_hash::XxHash64;

use super::DataFile;
use crate::Definition;

const TAG: &str = "apiary.mergeOf";
/// The output of a larger merge stays for long, and the tag would take room in every manifest.
const MOST_INPUT_BYTES: u64 = 4 << 20;
/// Every combination of so many merges is tried.
const MOST_MERGES: usize = 8;

fn sum_of<'a>(keys: impl Iterator<Item = &'a str>, table: &Definition) -> u64 {
    let columns = table.schema.fields().iter().map(|it| (it.name(), it.data_type()));
    let seed =
        XxHash64::oneshot(0, format!("{} {:?}", table.id, Vec::from_iter(columns)).as_bytes());
    keys.map(|key| XxHash64::oneshot(seed, key.as_bytes())).fold(0, u64::wrapping_add)
}

/// The tag for each output of a merge of `inputs`, if it is to have one.
pub(crate) fn tag(inputs: &[Arc<DataFile>], table: &Definition) -> Option<(String, String)> {
    let (bytes, rows) =
        inputs.iter().fold((0, 0), |sum, it| (sum.0 + it.size_bytes, sum.1 + it.rows));
    let sum = || sum_of(inputs.iter().map(|it| it.key.as_str()), table);
    (bytes <= MOST_INPUT_BYTES).then(|| (TAG.to_owned(), format!("{:x}/{rows}", sum())))
}

impl DataFile {
    fn merge(&self) -> Option<(u64, u64)> {
        let (sum, rows) = self.tags().get(TAG)?.split_once('/')?;
        Some((u64::from_str_radix(sum, 16).ok()?, rows.parse().ok()?))
    }

    /// Those of some `files` of one snapshot that have between them just the rows of the `gone` ones, if merges show that.
    pub fn heirs_of<'a>(
        gone: &[&str],
        files: impl Iterator<Item = &'a DataFile>,
        table: &Definition,
    ) -> Option<Vec<&'a DataFile>> {
        let mut merges = BTreeMap::<_, Vec<_>>::new();
        for (merge, file) in files.filter_map(|file| Some((file.merge()?, file))) {
            merges.entry(merge).or_default().push(file);
        }
        merges.retain(|&(_, rows), outputs| outputs.iter().map(|it| it.rows).sum::<u64>() == rows);
        let (merges, wanted) = (Vec::from_iter(merges), sum_of(gone.iter().copied(), table));
        let chosen = |choice: u32| {
            let first = merges.iter().take(MOST_MERGES).enumerate();
            first.filter(move |(place, _)| choice >> place & 1 == 1).map(|(_, merge)| merge)
        };
        let sum = |choice| chosen(choice).map(|((sum, _), _)| *sum).fold(0, u64::wrapping_add);
        let choice = (1..1 << merges.len().min(MOST_MERGES)).find(|&it| sum(it) == wanted)?;
        Some(chosen(choice).flat_map(|(_, outputs)| outputs.iter().copied()).collect())
    }
}
