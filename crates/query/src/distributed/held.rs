//! Rows that a query reads twice, as a stage.
//!
//! ```sql
//! WITH m AS (SELECT sensor, date_trunc('minute', ts) AS t, avg(x) AS x FROM readings GROUP BY 1, 2)
//! SELECT max(a.x - b.x) FROM m a JOIN m b ON b.sensor = a.sensor AND b.t = a.t - INTERVAL '1 day'
//! ```
//!
//! ```text
//! HashJoinExec                          HashJoinExec
//!   MaterializeExec              =>       Read twice
//!     AggregateExec                         Shuffle of stage 0, by sensor
//!   MaterializeExec                       Read twice
//!     AggregateExec                         Shuffle of stage 0, by sensor
//! ```
//!
//! A stage has one set of outputs, so all its readers see the same rows, down to the last digit of a mean. Each reads
//! all of them if they are few. Otherwise they are stored by the hash of one column, which is a key of the first
//! operator that needs its keys together. Any that has this key is then spared a shuffle of its own.

use std::collections::BTreeMap;

use apiary_dialect::subqueries::MaterializeExec;

use super::Plan;
use super::colocation::{Slicing, by_series};
use super::counts::{Counter, Expr};
use super::keys::{Key, hashed, key_below, keys_of};
use super::sizes::Sizes;

/// How the rows of one result are stored.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Layout {
    Whole,
    ByColumn(usize),
    /// By all columns, since no reader cares.
    Evenly,
}

impl Layout {
    /// What `rows` are shuffled by, if they are.
    pub(super) fn keys(self, rows: &Plan) -> Option<Vec<Expr>> {
        let columns = match self {
            Layout::Whole => return None,
            Layout::ByColumn(column) => column..column + 1,
            Layout::Evenly => 0..rows.schema().fields().len(),
        };
        let keys = Vec::from_iter(columns.filter_map(|column| hashed(rows, column)));
        (!keys.is_empty()).then_some(keys)
    }
}

/// What has been settled of the results of one plan, by their names.
#[derive(Default)]
pub(super) struct Results {
    layouts: BTreeMap<String, Layout>,
    /// What every copy is replaced by.
    pub marked: BTreeMap<String, Plan>,
}

fn name_of(result: &Plan) -> &str {
    result.downcast_ref().map_or("", MaterializeExec::result_name)
}

fn are_few(result: &Plan, sizes: &Sizes) -> bool {
    sizes.speeds.is_for_one_node(Counter::new(sizes).raw_bytes(result))
}

impl Results {
    /// That of `result`, whose rows may be known to `come_whole` from one task.
    pub(super) fn layout(&mut self, result: &Plan, come_whole: bool, sizes: &Sizes) -> Layout {
        let layout = self.layouts.entry(name_of(result).to_owned());
        *layout.or_insert_with(|| match come_whole || are_few(result, sizes) {
            true => Layout::Whole,
            false => Layout::Evenly,
        })
    }

    /// Whether each task reads only a slice of `result`, whose layout is settled.
    pub(super) fn is_shuffled(&self, result: &Plan) -> bool {
        self.layouts[name_of(result)].keys(result).is_some()
    }

    /// How to slice the inputs of `operator`, which needs equal keys together, if one of those keys comes only from
    /// results that can be stored by it. From now on they are.
    pub(super) fn without_shuffle(
        &mut self,
        operator: &Plan,
        sizes: &Sizes,
    ) -> Option<Vec<Slicing>> {
        let (counter, mut best) = (Counter::new(sizes), None::<(f64, _, _)>);
        for key in keys_of(operator) {
            let mut origins = Vec::new();
            let Some(()) = follow(operator, &key, &mut origins) else { continue };
            let Some(&(first, first_column)) = origins.first() else { continue };
            let type_of = |rows: &Plan, column| rows.schema().field(column).data_type().clone();
            let suits = |&(result, column): &(&Plan, usize)| {
                let is_alike =
                    |it: &(&Plan, usize)| name_of(it.0) != name_of(result) || it.1 == column;
                origins.iter().all(is_alike)
                    && type_of(result, column) == type_of(first, first_column)
                    && match self.layouts.get(name_of(result)) {
                        Some(layout) => *layout == Layout::ByColumn(column),
                        None => !are_few(result, sizes),
                    }
            };
            let Some(column) = hashed(first, first_column).filter(|_| origins.iter().all(suits))
            else {
                continue;
            };
            // With fewer values most tasks would have nothing to do.
            let values = counter.groups(&[column], first).unwrap_or(f64::MAX);
            let least = best.as_ref().map_or((sizes.direct_tasks / 4) as f64, |(most, ..)| *most);
            if values > least {
                best = Some((values, key, origins));
            }
        }
        let (_, key, origins) = best?;
        let layouts =
            origins.into_iter().map(|(it, at)| (name_of(it).to_owned(), Layout::ByColumn(at)));
        self.layouts.extend(layouts);
        Some(by_series(&key))
    }
}

/// Adds the columns of results that this `key` of `operator` is a copy of. `None` if any of them is something else.
fn follow<'a>(operator: &'a Plan, key: &Key, origins: &mut Vec<(&'a Plan, usize)>) -> Option<()> {
    (key.is_a_copy() && !operator.children().is_empty()).then_some(())?;
    for (input, column) in operator.children().into_iter().zip(&key.columns) {
        match *column {
            None => {}
            Some(column) if input.is::<MaterializeExec>() => origins.push((input, column)),
            Some(column) => follow(input, &key_below(input, column)?, origins)?,
        }
    }
    Some(())
}
