//! A hash of all that a partial result depends on, but for which rows of its table went into it.
//!
//! Only what is known to give the same rows every time has a shape: a short list of operators, and
//! functions that depend on nothing but their arguments. A column counts by how it is computed from
//! those of the tables. So aliases and projections make no difference, nor do columns that a table has
//! gained. A joined table counts by its files.

use std::collections::BTreeSet;
use std::hash::{Hash, Hasher};

use apiary_swarm::Build;
use apiary_table::Snapshot;
use apiary_upkeep::partials::Shape;
use datafusion::common::JoinType::{RightAnti, RightMark, RightSemi};
use datafusion::common::tree_node::{Transformed, TreeNode};
use datafusion::common::{Column, DFSchema};
use datafusion::config::ConfigOptions;
use datafusion::logical_expr::utils::split_conjunction;
use datafusion::logical_expr::{Expr, Join, LogicalPlan, TableScan, Volatility, ident};

use crate::catalog::PinnedTable;
use crate::optimizer::pre_evaluation::are_known_rows;
use crate::summary::Granularity;

/// A joined table of more rows would be read once for each branch, and changes too often.
const MOST_JOINED_ROWS: u64 = 100_000;

pub(super) type Digest = [u8; 32];

struct Blake3(blake3::Hasher);

impl Hasher for Blake3 {
    fn write(&mut self, bytes: &[u8]) {
        self.0.update(bytes);
    }

    fn finish(&self) -> u64 {
        unreachable!("all of the hash is wanted")
    }
}

/// Rust's `Hash` may differ between builds and between kinds of machine, which only keeps them apart.
pub(super) fn digest(value: impl Hash) -> Digest {
    let mut hasher = Blake3(blake3::Hasher::new());
    value.hash(&mut hasher);
    hasher.0.finalize().into()
}

/// The shape of an `operator` over `input`.
pub(super) fn of(
    operator: Digest,
    input: &Relation,
    subject: &Snapshot,
    (granularity, build, options): (Granularity, Build, &ConfigOptions),
) -> Shape {
    let (time, zone) = (&subject.definition().options.time_column, &options.execution.time_zone);
    let all = digest((operator, input.rows(), granularity.micros(), time, build.0, zone));
    Shape(u128::from_le_bytes(*all.first_chunk().expect("a hash has 32 bytes")))
}

/// What a plan yields.
pub(super) struct Relation {
    source: Digest,
    /// What the rows of the source must meet.
    conditions: BTreeSet<Digest>,
    columns: Vec<Digest>,
    scans_of_subject: usize,
}

impl Relation {
    /// `None` unless `plan` reads the table of `subject` once, and is otherwise the same every time.
    pub(super) fn of(plan: &LogicalPlan, subject: &Snapshot) -> Option<Relation> {
        Relation::of_part(plan, subject).filter(|it| it.scans_of_subject == 1)
    }

    /// `None` if `expr`, which is over this relation's `schema`, may have another value another time.
    pub(super) fn of_expr(&self, expr: &Expr, schema: &DFSchema) -> Option<Digest> {
        of_expr(expr, &|column| Some(self.columns[schema.maybe_index_of_column(column)?]))
    }

    fn of_all<'a>(
        &self,
        exprs: impl IntoIterator<Item = &'a Expr>,
        schema: &DFSchema,
    ) -> Option<Vec<Digest>> {
        exprs.into_iter().map(|expr| self.of_expr(expr, schema)).collect()
    }

    fn rows(&self) -> Digest {
        digest((self.source, &self.conditions))
    }

    fn of_part(plan: &LogicalPlan, subject: &Snapshot) -> Option<Relation> {
        let inputs = plan.inputs().into_iter().map(|input| Relation::of_part(input, subject));
        let mut inputs = inputs.collect::<Option<Vec<_>>>()?;
        // The columns of any other operator are known by their places.
        let own = match plan {
            LogicalPlan::TableScan(scan) => return Relation::of_scan(scan, subject),
            LogicalPlan::Join(join) => return Relation::of_join(join, &inputs[0], &inputs[1]),
            LogicalPlan::SubqueryAlias(_) => return inputs.pop(),
            LogicalPlan::Projection(it) => {
                let columns = inputs[0].of_all(&it.expr, it.input.schema())?;
                return Some(Relation { columns, ..inputs.pop()? });
            }
            LogicalPlan::Filter(it) => {
                let more = inputs[0].of_all(split_conjunction(&it.predicate), it.input.schema())?;
                inputs[0].conditions.extend(more);
                return inputs.pop();
            }
            LogicalPlan::Aggregate(distinct) if distinct.aggr_expr.is_empty() => {
                inputs[0].of_all(&distinct.group_expr, distinct.input.schema())?
            }
            LogicalPlan::Values(it) => it
                .values
                .iter()
                .flatten()
                .map(|it| of_expr(it, &|_| None))
                .collect::<Option<_>>()?,
            LogicalPlan::EmptyRelation(it) => vec![digest(it.produce_one_row)],
            LogicalPlan::Union(_) => inputs.iter().map(|it| digest(&it.columns)).collect(),
            _ => return None,
        };
        let types: Vec<_> = plan.schema().fields().iter().map(|it| it.data_type()).collect();
        let rows: Vec<_> = inputs.iter().map(Relation::rows).collect();
        Some(Relation {
            source: digest((std::mem::discriminant(plan), own, rows, &types)),
            conditions: BTreeSet::new(),
            columns: types.iter().enumerate().map(digest).collect(),
            scans_of_subject: inputs.iter().map(|it| it.scans_of_subject).sum(),
        })
    }

    /// A scan's filters only repeat those above it, and the subject's are not used.
    fn of_scan(scan: &TableScan, subject: &Snapshot) -> Option<Relation> {
        let columns = scan.projected_schema.fields().iter();
        let columns = columns.map(|it| digest((it.name(), it.data_type()))).collect();
        // Their name is a hash of all of them.
        if are_known_rows(scan) && scan.fetch.is_none() {
            let (source, conditions) = (digest(&scan.table_name), BTreeSet::new());
            return Some(Relation { source, conditions, columns, scans_of_subject: 0 });
        }
        let table = PinnedTable::of(scan).filter(|_| scan.fetch.is_none())?;
        let id = table.snapshot.definition().id;
        let is_subject = id == subject.definition().id;
        (is_subject || table.is_whole() && table.rows() <= MOST_JOINED_ROWS).then_some(())?;
        let files = (!is_subject).then(|| table.snapshot.files()).into_iter().flatten();
        Some(Relation {
            source: digest((id, Vec::from_iter(files.map(|file| &file.key)))),
            conditions: BTreeSet::new(),
            columns,
            scans_of_subject: is_subject.into(),
        })
    }

    fn of_join(join: &Join, left: &Relation, right: &Relation) -> Option<Relation> {
        let sides = [(left, join.left.schema()), (right, join.right.schema())];
        let of_column = |column: &Column| {
            sides.iter().enumerate().find_map(|(side, (relation, schema))| {
                Some(digest((side, relation.columns[schema.maybe_index_of_column(column)?])))
            })
        };
        let keys = (
            left.of_all(join.on.iter().map(|(key, _)| key), join.left.schema())?,
            right.of_all(join.on.iter().map(|(_, key)| key), join.right.schema())?,
        );
        let conditions = join.filter.iter().flat_map(split_conjunction);
        let conditions: Option<BTreeSet<_>> =
            conditions.map(|it| of_expr(it, &of_column)).collect();
        let kind = (join.join_type, join.null_equality, join.null_aware);
        // A semi join's sides may name their columns alike, and only one of them comes out.
        let is_right = matches!(join.join_type, RightSemi | RightAnti | RightMark);
        let output = |column: &Column| match is_right {
            true => Some(right.columns[join.right.schema().maybe_index_of_column(column)?]),
            false => of_column(column),
        };
        let columns = join.schema.columns();
        Some(Relation {
            source: digest((left.rows(), right.rows(), keys, conditions?, kind)),
            conditions: BTreeSet::new(),
            columns: columns.iter().map(|it| output(it).unwrap_or(digest("mark"))).collect(),
            scans_of_subject: left.scans_of_subject + right.scans_of_subject,
        })
    }
}

fn of_expr(expr: &Expr, of_column: &dyn Fn(&Column) -> Option<Digest>) -> Option<Digest> {
    match expr {
        Expr::Column(column) => of_column(column),
        Expr::Alias(alias) => of_expr(&alias.expr, of_column),
        _ if !depends_only_on_operands(expr) => None,
        _ => {
            let mut operands = Vec::new();
            let operator = expr.clone().map_children(|operand| {
                operands.push(of_expr(&operand, of_column));
                Ok(Transformed::yes(ident("_")))
            });
            let (operator, operands) =
                (operator.ok()?.data, Option::<Vec<_>>::from_iter(operands)?);
            // The text leaves out what a function was made with, and a hash may leave out anything,
            // such as the type of a literal.
            let data_type = expr.as_literal().map(|value| value.data_type());
            Some(digest((operator.to_string(), operator, data_type, operands)))
        }
    }
}

fn depends_only_on_operands(expr: &Expr) -> bool {
    use Expr::*;
    match expr {
        ScalarFunction(call) => call.func.signature().volatility == Volatility::Immutable,
        AggregateFunction(call) => call.func.signature().volatility == Volatility::Immutable,
        Literal(..) | BinaryExpr(_) | Like(_) | SimilarTo(_) | Not(_) | IsNotNull(_)
        | IsNull(_) | IsTrue(_) | IsFalse(_) | IsUnknown(_) | IsNotTrue(_) | IsNotFalse(_)
        | IsNotUnknown(_) | Negative(_) | Between(_) | Case(_) | Cast(_) | TryCast(_)
        | InList(_) => true,
        _ => false,
    }
}
