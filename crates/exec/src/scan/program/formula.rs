//! Evaluating an expression on [vectors](crate::scan::vector).
//!
//! It is split into its largest *terms* that have one column each. `moisture < 0 OR temp > 60` has
//! two, and each is worked out on its column's dictionary or from a [table](super::steps). What
//! combines them is worked out once for each run if all of them are in runs, and else for each row.
//!
//! This tries values that the query would never have reached, as in a branch of a `CASE`. So it is
//! only a shortcut: if it fails, the expression is evaluated as it was written.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, RecordBatch, RecordBatchOptions};
use arrow::datatypes::{DataType, Field, Int64Type, Schema, SchemaRef, TimestampMicrosecondType};
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{Result, ScalarValue, exec_err};
use datafusion::physical_expr::expressions::Column;
use datafusion::physical_expr::utils::collect_columns;
use parking_lot::Mutex;

use super::Expr;
use super::cases::{as_keys, with_eager_cases};
use super::doubles::in_fewer_passes;
use super::durations::in_microseconds;
use super::steps::{GrainOf, Steps, Table};
use crate::scan::decode::BATCH_TEXT_BYTES;
use crate::scan::row_groups::Bounds;
use crate::scan::vector::{Dictionary, Mapper, Vector};
use crate::tree::Walk;

/// An expression over its own list of arguments.
pub(super) struct Function {
    expr: Expr,
    arguments: SchemaRef,
}

impl Function {
    /// `expr`, with its outermost parts that are `is_argument` taken out. Those are returned too.
    fn split(
        expr: &Expr,
        schema: &Schema,
        is_argument: impl Fn(&Expr) -> bool,
    ) -> Result<(Function, Vec<Expr>)> {
        let (mut arguments, mut fields) = (Vec::<Expr>::new(), Vec::new());
        let rest = Arc::clone(expr).transform_down(|part| {
            if !is_argument(&part) {
                return Ok(Transformed::no(part));
            }
            let index = arguments.iter().position(|it| **it == *part).unwrap_or(arguments.len());
            if index == arguments.len() {
                fields.push(Field::new(index.to_string(), part.data_type(schema)?, true));
                arguments.push(part);
            }
            let argument: Expr = Arc::new(Column::new(fields[index].name(), index));
            Ok(Transformed::new(argument, true, TreeNodeRecursion::Jump))
        })?;
        let (mut expr, schema) = (rest.data, Arc::new(Schema::new(fields)));
        for rewrite in [in_microseconds, in_fewer_passes, with_eager_cases] {
            expr = rewrite(expr, &schema)?;
        }
        Ok((Function { expr, arguments: schema }, arguments))
    }

    /// `expr` as a function of its columns, and their numbers in `schema`.
    fn of_columns(expr: &Expr, schema: &Schema) -> Result<(Function, Vec<usize>)> {
        let (function, columns) = Function::split(expr, schema, |it| it.is::<Column>())?;
        Ok((
            function,
            columns.iter().filter_map(|it| it.downcast_ref().map(Column::index)).collect(),
        ))
    }

    fn is_identity(&self) -> bool {
        self.expr.is::<Column>()
    }

    fn batch(&self, arguments: Vec<ArrayRef>, rows: usize) -> Result<RecordBatch> {
        let rows = RecordBatchOptions::new().with_row_count(Some(rows));
        Ok(RecordBatch::try_new_with_options(Arc::clone(&self.arguments), arguments, &rows)?)
    }

    fn call(&self, arguments: Vec<ArrayRef>, rows: usize) -> Result<ArrayRef> {
        self.expr.evaluate(&self.batch(arguments, rows)?)?.into_array(rows)
    }
}

/// A function of one column.
pub(super) struct Term {
    pub(super) column: usize,
    pub(super) steps: Option<Steps>,
    function: Function,
    /// As some earlier row group left it.
    last_mapper: Mutex<Mapper>,
}

/// What is known of a [`Term`] in one row group.
#[derive(Clone)]
pub(super) struct TermState {
    pub(super) table: Option<Table>,
    /// The first and last time for which that holds, if it was not made for a whole row group.
    span: Option<(i64, i64)>,
    mapper: Mapper,
}

impl TermState {
    pub(super) fn new(table: Option<Table>) -> TermState {
        TermState { table, span: None, mapper: Mapper::default() }
    }
}

impl Term {
    pub(super) fn call(&self, values: ArrayRef) -> Result<ArrayRef> {
        let rows = values.len();
        self.function.call(vec![values], rows)
    }

    fn evaluate(&self, column: &Vector, rows: usize, state: &mut TermState) -> Result<Vector> {
        if self.function.is_identity() {
            return Ok(column.clone());
        }
        let from_table = |table: &Table| match table.constant() {
            Some(value) => Some(Vector::constant(value, rows)),
            None => table.look_up(column),
        };
        if let Some(vector) = state.table.as_ref().and_then(from_table) {
            return Ok(vector);
        }
        if !state.mapper.is_new(column) {
            return state.mapper.map(column, |values| self.call(values));
        }
        let mut last = self.last_mapper.lock();
        let vector = last.map(column, |values| self.call(values));
        state.mapper = last.clone();
        vector
    }
}

pub(super) struct Formula {
    /// The columns that it needs.
    pub(super) columns: Vec<usize>,
    as_written: Function,
    pub(super) terms: Vec<Term>,
    /// `None` if its values are of a type that is not worth keeping in a dictionary.
    of_terms: Option<Function>,
    /// If it chooses among constant texts by several columns: those, of which `of_terms` gives the keys.
    texts: Option<Arc<Dictionary>>,
}

impl Formula {
    pub(super) fn new(expr: &Expr, schema: &Schema, grain_of: GrainOf) -> Result<Formula> {
        let is_small = |it: &DataType| it.is_primitive() || *it == DataType::Boolean;
        let data_type = expr.data_type(schema)?;
        let is_text = matches!(data_type, DataType::Utf8 | DataType::Utf8View);
        let keys = (is_text && collect_columns(expr).len() > 1).then(|| as_keys(expr)).flatten();
        let (keys, texts) = keys.filter(|(_, it)| *it.values().data_type() == data_type).unzip();
        let is_term = |part: &Expr| {
            let suits =
                || Arc::ptr_eq(part, expr) || part.data_type(schema).is_ok_and(|it| is_small(&it));
            part.is::<Column>() || collect_columns(part).len() == 1 && suits()
        };
        let has_shortcut = is_small(&data_type) || is_text || expr.is::<Column>();
        let (of_terms, terms) = Function::split(keys.as_ref().unwrap_or(expr), schema, |it| {
            if has_shortcut { is_term(it) } else { it.is::<Column>() }
        })?;
        let term = |term: &Expr| {
            let (function, columns) = Function::of_columns(term, schema)?;
            Ok(Term {
                column: columns[0],
                steps: Steps::of(term, grain_of),
                function,
                last_mapper: Mutex::default(),
            })
        };
        let (as_written, columns) = Function::of_columns(expr, schema)?;
        Ok(Formula {
            columns,
            as_written,
            terms: terms.iter().map(term).collect::<Result<_>>()?,
            of_terms: has_shortcut.then_some(of_terms),
            texts,
        })
    }

    /// Its value in a row group, if it is one term, and the bounds show that to be constant.
    pub(super) fn constant<'a>(&self, states: &'a [TermState]) -> Option<&'a Arc<Dictionary>> {
        self.of_terms.as_ref().filter(|it| it.is_identity())?;
        states[0].table.as_ref()?.constant()
    }

    /// Gives each term that is a function of times a table that holds for all of those in `columns`.
    pub(super) fn tabulate_times(&self, columns: &[Vector], states: &mut [TermState]) {
        for (term, state) in self.terms.iter().zip(states) {
            let Some(steps) = &term.steps else { continue };
            let times = match self.column_of(term, columns) {
                Vector::Plain(it) if it.null_count() == 0 => {
                    it.as_primitive_opt::<TimestampMicrosecondType>()
                }
                _ => None,
            };
            let Some(times) = times.filter(|it| !it.is_empty()) else {
                (state.table, state.span) = (None, None);
                continue;
            };
            let span = (times.values().iter())
                .fold((i64::MAX, i64::MIN), |(first, last), &it| (first.min(it), last.max(it)));
            if state.span.is_some_and(|known| known.0 <= span.0 && span.1 <= known.1) {
                continue;
            }
            // The next batches are of other series at nearly the same times.
            let margin = (span.1.abs_diff(span.0) / 16) as i64;
            let span = (span.0.saturating_sub(margin), span.1.saturating_add(margin));
            let zone = times.timezone().map(Arc::from);
            let [least, greatest] = [span.0, span.1]
                .map(|time| ScalarValue::TimestampMicrosecond(Some(time), zone.clone()));
            state.table = steps.tabulate(&Bounds { least, greatest, nulls: 0 }, |it| term.call(it));
            state.span = state.table.as_ref().map(|_| span);
        }
    }

    fn column_of<'a>(&self, term: &Term, columns: &'a [Vector]) -> &'a Vector {
        let column = self.columns.iter().position(|&it| it == term.column);
        &columns[column.expect("a term is part of its formula")]
    }

    /// Its value for so many `rows` of its `columns`. An error here need not be the query's.
    pub(super) fn by_shortcut(
        &self,
        columns: &[Vector],
        rows: usize,
        states: &mut [TermState],
    ) -> Result<Vector> {
        let Some(of_terms) = &self.of_terms else { return self.as_written(columns, rows, None) };
        let term =
            |(term, state): (&Term, _)| term.evaluate(self.column_of(term, columns), rows, state);
        let mut terms = self.terms.iter().zip(states).map(term).collect::<Result<Vec<_>>>()?;
        let value = if of_terms.is_identity() {
            terms.swap_remove(0)
        } else if let Some(runs) = Vector::common_runs(&terms, rows) {
            let starts = runs.starts().into();
            let terms = terms.iter().map(|term| term.at(&starts)).collect::<Result<_>>()?;
            Vector::of_runs(of_terms.call(terms, runs.len())?, runs)?
        } else {
            let terms = terms.iter().map(Vector::to_array).collect::<Result<_>>()?;
            Vector::Plain(of_terms.call(terms, rows)?)
        };
        let value = match &self.texts {
            Some(texts) => {
                let keys = value.to_array()?;
                let keys = keys.as_primitive::<Int64Type>().values().iter();
                Vector::of_keys(texts, keys.map(|&key| key as u32).collect())
            }
            None => value,
        };
        // Functions limit the size of their own results, but cannot know that these will be repeated.
        if let Vector::Keys(dictionary, _) | Vector::Runs(dictionary, ..) = &value
            && let Some(texts) = dictionary.values().as_string_opt::<i32>()
            && texts.offsets().lengths().any(|bytes| bytes * rows > BATCH_TEXT_BYTES)
        {
            return exec_err!("a text is too long to be repeated");
        }
        Ok(value)
    }

    /// Likewise, but trying no other rows than the `wanted` ones, nor any part that SQL would not.
    pub(super) fn as_written(
        &self,
        columns: &[Vector],
        rows: usize,
        wanted: Option<&BooleanArray>,
    ) -> Result<Vector> {
        let columns = columns.iter().map(Vector::to_array).collect::<Result<_>>()?;
        let (expr, batch) = (&self.as_written.expr, self.as_written.batch(columns, rows)?);
        let values = match wanted {
            Some(wanted) => expr.evaluate_selection(&batch, wanted)?,
            None => expr.evaluate(&batch)?,
        };
        values.into_array(rows).map(Vector::Plain)
    }
}
