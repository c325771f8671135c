//! Finding the group of each row with as few visits to the hash table as its keys allow.

use std::cell::OnceCell;

use apiary_exec::scan::{Runs, Vector};
use arrow::array::{ArrayRef, UInt32Array};
use arrow::buffer::ScalarBuffer;
use arrow::datatypes::SchemaRef;
use datafusion::common::Result;
use datafusion::logical_expr::EmitTo;
use datafusion::physical_plan::aggregates::group_values::{GroupValues, new_group_values};
use datafusion::physical_plan::aggregates::order::GroupOrdering;

/// A table of more combinations of keys than this would not stay in the processor's cache.
const MOST_COMBINATIONS: u32 = 1 << 15;

/// The groups of some rows.
pub(in crate::optimizer) struct Assignment {
    by_run: Option<(Runs, Vec<usize>)>,
    by_row: OnceCell<Vec<usize>>,
    /// How many groups there are by now.
    pub(in crate::optimizer) groups: usize,
}

impl Assignment {
    pub(in crate::optimizer) fn by_run(&self) -> Option<(&Runs, &[usize])> {
        self.by_run.as_ref().map(|(runs, groups)| (runs, &groups[..]))
    }

    pub(in crate::optimizer) fn by_row(&self) -> &[usize] {
        self.by_row.get_or_init(|| {
            let (runs, groups) = self.by_run().expect("it has one of the two");
            runs.expand(groups.iter().copied())
        })
    }
}

pub(in crate::optimizer) struct Groups {
    /// `None` if there are no keys, and so one group.
    table: Option<Box<dyn GroupValues>>,
    len: usize,
    /// For each key of a dictionary, the number of the last row that was looked up for it. Those are
    /// counted from 1, over all batches.
    last_look_up: Vec<usize>,
    look_ups: usize,
}

impl Groups {
    pub(in crate::optimizer) fn new(keys: SchemaRef) -> Result<Groups> {
        let has_keys = !keys.fields().is_empty();
        let table = has_keys.then(|| new_group_values(keys, &GroupOrdering::None));
        Ok(Groups { table: table.transpose()?, len: 0, last_look_up: Vec::new(), look_ups: 0 })
    }

    pub(in crate::optimizer) fn len(&self) -> usize {
        self.len
    }

    pub(in crate::optimizer) fn size_bytes(&self) -> usize {
        self.table.as_ref().map_or(0, |it| it.size()) + size_of_val(&self.last_look_up[..])
    }

    pub(in crate::optimizer) fn take_keys(&mut self) -> Result<Vec<ArrayRef>> {
        self.table.as_mut().map_or(Ok(Vec::new()), |table| table.emit(EmitTo::All))
    }

    pub(in crate::optimizer) fn assign(
        &mut self,
        keys: &[Vector],
        rows: usize,
    ) -> Result<Assignment> {
        let keys = keys.iter().cloned().map(Vector::in_runs).collect::<Result<Vec<_>>>()?;
        let (steady, varying): (Vec<_>, Vec<_>) = keys.iter().partition(|it| it.runs().is_some());
        let runs = Vector::common_runs(steady, rows).filter(Runs::are_long);
        let by_row = match (runs, &varying[..]) {
            (Some(runs), []) => {
                let groups = self.look_up_at(&keys, runs.starts())?;
                let by_run = Some((runs, groups));
                return Ok(Assignment { by_run, by_row: OnceCell::new(), groups: self.len });
            }
            (Some(runs), varying) if let Some((entries, count)) = as_one_key(varying) => {
                self.last_look_up.resize(self.last_look_up.len().max(count), 0);
                let (firsts, mut by_row) = self.first_of_each(&runs, &entries);
                let groups = self.look_up_at(&keys, firsts)?;
                by_row.iter_mut().for_each(|it| *it = groups[*it]);
                by_row
            }
            _ => {
                self.look_up(&keys.iter().map(Vector::to_array).collect::<Result<Vec<_>>>()?, rows)?
            }
        };
        Ok(Assignment { by_run: None, by_row: by_row.into(), groups: self.len })
    }

    /// The rows in which an entry comes for the first time in its run, and for every row which of
    /// those it is like.
    fn first_of_each(&mut self, runs: &Runs, entries: &[u32]) -> (Vec<u32>, Vec<usize>) {
        let (mut firsts, mut like) = (Vec::new(), Vec::with_capacity(entries.len()));
        let before_batch = self.look_ups;
        for run in runs.ranges() {
            let before_run = before_batch + firsts.len();
            like.extend(run.clone().zip(&entries[run]).map(|(row, &entry)| {
                let last = &mut self.last_look_up[entry as usize];
                if *last <= before_run {
                    firsts.push(row as u32);
                    *last = before_batch + firsts.len();
                }
                *last - before_batch - 1
            }));
        }
        self.look_ups += firsts.len();
        (firsts, like)
    }

    fn look_up_at(&mut self, keys: &[Vector], rows: Vec<u32>) -> Result<Vec<usize>> {
        let rows = UInt32Array::from(rows);
        self.look_up(&keys.iter().map(|key| key.at(&rows)).collect::<Result<Vec<_>>>()?, rows.len())
    }

    fn look_up(&mut self, keys: &[ArrayRef], rows: usize) -> Result<Vec<usize>> {
        let mut groups = Vec::with_capacity(rows);
        match &mut self.table {
            Some(table) => table.intern(keys, &mut groups)?,
            None => groups.resize(rows, 0),
        }
        self.len = self.table.as_ref().map_or(1, |table| table.len());
        Ok(groups)
    }
}

/// A small number for each row, such that rows with the same one agree on all `columns`, and a bound on those
/// numbers. `None` unless the columns are keys into dictionaries that have few values between them.
fn as_one_key(columns: &[&Vector]) -> Option<(ScalarBuffer<u32>, usize)> {
    let (mut parts, mut combinations) = (Vec::new(), 1_u32);
    for column in columns {
        let Vector::Keys(dictionary, keys) = column else { return None };
        let classes = dictionary.classes();
        let count = classes.last()? + 1;
        if columns.len() == 1 && count as usize > classes.len() / 2 {
            return Some((keys.clone(), classes.len()));
        }
        combinations = combinations.checked_mul(count).filter(|&it| it <= MOST_COMBINATIONS)?;
        parts.push((keys, classes, count));
    }
    let mut combined = vec![0; parts.first()?.0.len()];
    for (keys, classes, count) in parts {
        combined
            .iter_mut()
            .zip(keys)
            .for_each(|(all, &key)| *all = *all * count + classes[key as usize]);
    }
    Some((combined.into(), combinations as usize))
}
