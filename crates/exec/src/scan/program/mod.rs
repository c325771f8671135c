//! The conditions and the outputs that a scan works out as it decodes.
//!
//! Each row group is first judged by its bounds. A condition that no row can meet ends the matter,
//! and one that all rows meet is dropped. A column is fetched only if something that is left depends
//! on it. So a row group that lies inside the range of time and inside one bucket is read without
//! its times, which are most of its bytes.

mod calculator;
mod cases;
mod doubles;
mod durations;
mod formula;
mod steps;

use std::sync::Arc;

use arrow::array::{BooleanArray, new_null_array};
use arrow::datatypes::{Field, SchemaRef};
use datafusion::common::Result;
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::utils::{collect_columns, reassign_expr_columns};
use datafusion::physical_expr::{PhysicalExpr, conjunction, split_conjunction};

pub use self::calculator::Calculator;
use self::formula::{Formula, Term, TermState};
pub use self::steps::Grain;
pub(crate) use self::steps::GrainOf;
use self::steps::{Steps, Table};
use super::Selection;
use super::decode::Window;
use super::row_groups::Bounds;
use super::vector::{Dictionary, Mapper, Vector, Vectors};

type Expr = Arc<dyn PhysicalExpr>;

/// What a scan yields in place of the columns that it reads. The expressions are over those columns.
/// None may be volatile, or have variables of its own.
#[derive(Clone, Debug)]
pub struct Computation {
    /// Exactly the rows for which all of these are true are kept.
    pub conditions: Vec<Expr>,
    pub outputs: Vec<Expr>,
    pub grain_of: GrainOf,
}

impl Computation {
    /// The one that changes nothing.
    pub fn identity(columns: &SchemaRef) -> Computation {
        let fields = columns.fields().iter().enumerate();
        let outputs = fields.map(|(index, it)| Arc::new(Column::new(it.name(), index)) as Expr);
        Computation { conditions: Vec::new(), outputs: outputs.collect(), grain_of: |_| None }
    }
}

pub(super) struct Program {
    columns: SchemaRef,
    /// For each column, whether Parquet's bounds hold for all of its values.
    has_true_bounds: Vec<bool>,
    /// The conditions, and then the outputs.
    formulas: Vec<Formula>,
    conditions: usize,
}

/// What is known of a row group, or of a copy by series, before it is read.
pub(super) trait Footer {
    fn has(&self, column: &str) -> bool;

    fn bounds(&self, column: &Field) -> Option<Bounds>;

    fn stored_bytes(&self, column: &str) -> Option<u64>;

    fn is_small(&self) -> bool;
}

/// Where the values of a column come from in one row group.
#[derive(Clone)]
pub(super) enum Access {
    Unused,
    /// Nothing in the program can tell the column from copies of this one value.
    Constant(Arc<Dictionary>),
    Read,
}

impl Access {
    /// That of a column which was added after the file was written.
    pub(super) fn missing(column: &Field) -> Result<Access> {
        Ok(Access::Constant(Dictionary::new(new_null_array(column.data_type(), 1))?))
    }
}

/// What is left to do of a [`Program`] in one row group.
#[derive(Clone)]
pub(super) struct Residue {
    pub(super) access: Vec<Access>,
    /// What the scan remembers of which values are in each of its shares.
    pub(super) in_shares: Vec<Mapper>,
    /// The conditions that may go either way, from the one that has least to decode.
    undecided: Vec<usize>,
    /// By formula and term.
    states: Vec<Vec<TermState>>,
}

impl Program {
    pub(super) fn new(selection: &Selection) -> Result<Program> {
        let Selection { output_schema: columns, computation, predicate, .. } = selection;
        let Computation { conditions, outputs, grain_of } = computation;
        // Rows that fail the predicate may be left out, even if no filter has been folded in.
        let optional = predicate.iter().flat_map(split_conjunction);
        let optional =
            optional.filter_map(|it| reassign_expr_columns(Arc::clone(it), columns).ok());
        let conditions = conditions.iter().flat_map(split_conjunction).cloned().chain(optional);
        let conditions = merged(conditions);
        let formulas =
            conditions.iter().chain(outputs).map(|it| Formula::new(it, columns, *grain_of));
        Ok(Program {
            columns: Arc::clone(columns),
            has_true_bounds: columns
                .fields()
                .iter()
                .map(|it| selection.has_true_bounds(it))
                .collect(),
            formulas: formulas.collect::<Result<_>>()?,
            conditions: conditions.len(),
        })
    }

    /// `None` if no row that `footer` describes can be wanted.
    pub(super) fn residue(&self, footer: &impl Footer) -> Result<Option<Residue>> {
        let fields = self.columns.fields();
        let mut bounds: Vec<Option<Option<Bounds>>> = vec![None; fields.len()];
        let mut state = |term: &Term| {
            // In a small file there is less to save than looking would cost.
            let is_worthwhile = !footer.is_small() && self.has_true_bounds[term.column];
            let table = term.steps.as_ref().filter(|_| is_worthwhile).and_then(|steps| {
                let look = || footer.bounds(&fields[term.column]);
                steps.tabulate(bounds[term.column].get_or_insert_with(look).as_ref()?, |it| {
                    term.call(it)
                })
            });
            TermState::new(table)
        };
        let states: Vec<Vec<_>> =
            self.formulas.iter().map(|it| it.terms.iter().map(&mut state).collect()).collect();

        let (mut access, mut undecided) = (vec![Access::Unused; fields.len()], Vec::new());
        for (number, (formula, states)) in self.formulas.iter().zip(&states).enumerate() {
            if number < self.conditions {
                match formula.constant(states).map(|it| Vector::constant(it, 1).truths().value(0)) {
                    Some(false) => return Ok(None),
                    Some(true) => continue,
                    None => undecided.push(number),
                }
            }
            for (term, state) in formula.terms.iter().zip(states) {
                let (field, access) = (&fields[term.column], &mut access[term.column]);
                let is_constant = state.table.as_ref().and_then(Table::constant).is_some();
                *access = match (&*access, &bounds[term.column]) {
                    _ if !footer.has(field.name()) => Access::missing(field)?,
                    (Access::Unused | Access::Constant(_), Some(Some(bounds))) if is_constant => {
                        Access::Constant(Dictionary::new(bounds.least.to_array()?)?)
                    }
                    _ => Access::Read,
                };
            }
        }
        let bytes = |&column: &usize| {
            let is_read = matches!(access[column], Access::Read);
            is_read.then(|| footer.stored_bytes(fields[column].name()))?
        };
        undecided.sort_by_cached_key(|&it| {
            self.formulas[it].columns.iter().filter_map(bytes).sum::<u64>()
        });
        Ok(Some(Residue { access, in_shares: Vec::new(), undecided, states }))
    }

    /// What is left of `residue` if only its conditions on the `chosen` columns are tested, if it has any.
    pub(super) fn conditions_on(
        &self,
        residue: &Residue,
        chosen: impl Fn(&Field) -> bool,
    ) -> Option<Residue> {
        let chosen = |column: usize| self.columns.fields().get(column).is_some_and(|it| chosen(it));
        let is_on_them = |&it: &usize| self.formulas[it].columns.iter().copied().all(chosen);
        let undecided = Vec::from_iter(residue.undecided.iter().copied().filter(is_on_them));
        undecided.first()?;
        let access = residue.access.iter().enumerate();
        let access =
            access.map(|(column, it)| if chosen(column) { it.clone() } else { Access::Unused });
        Some(Residue { access: access.collect(), undecided, ..residue.clone() })
    }

    /// Narrows `window` to the rows that meet the conditions, and says whether there are any.
    pub(super) fn filter(&self, window: &mut Window, residue: &mut Residue) -> Result<bool> {
        let mut failed = Vec::new();
        for &number in &residue.undecided {
            let (condition, states) = (&self.formulas[number], &mut residue.states[number]);
            match condition.by_shortcut(&window.get(&condition.columns)?, window.len(), states) {
                Ok(passed) if !window.narrow(passed.truths()) => return Ok(false),
                Ok(_) => {}
                Err(_) => failed.push(number),
            }
        }
        // One condition may be there to guard another, so these are tried in the order written.
        failed.sort_unstable();
        for condition in failed.into_iter().map(|number| &self.formulas[number]) {
            let wanted = window.wanted().cloned().map(BooleanArray::from);
            let columns = window.get(&condition.columns)?;
            if !window
                .narrow(condition.as_written(&columns, window.len(), wanted.as_ref())?.truths())
            {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// The outputs, for the rows of `window` that are wanted.
    pub(super) fn project(&self, mut window: Window, residue: &mut Residue) -> Result<Vectors> {
        let rows = window.drop_unwanted();
        let outputs = self.formulas.iter().zip(&mut residue.states).skip(self.conditions);
        let columns = outputs.map(|(output, states)| {
            let columns = window.get(&output.columns)?;
            output
                .by_shortcut(&columns, rows, states)
                .or_else(|_| output.as_written(&columns, rows, None))
        });
        Ok(Vectors { columns: columns.collect::<Result<_>>()?, rows })
    }
}

/// `conditions` without repeats, and with all comparisons of one column with constants as one.
fn merged(conditions: impl Iterator<Item = Expr>) -> Vec<Expr> {
    let mut groups: Vec<(Option<usize>, Vec<Expr>)> = Vec::new();
    for condition in conditions {
        let columns = Vec::from_iter(collect_columns(&condition));
        let is_comparison = columns.len() == 1 && Steps::of(&condition, |_| None).is_some();
        let column = is_comparison.then(|| columns[0].index());
        if groups.iter().flat_map(|(_, group)| group).any(|it| **it == *condition) {
            continue;
        }
        match groups.iter_mut().find(|(other, _)| is_comparison && *other == column) {
            Some((_, group)) => group.push(condition),
            None => groups.push((column, vec![condition])),
        }
    }
    groups.into_iter().map(|(_, group)| conjunction(group)).collect()
}
