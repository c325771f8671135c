//! `pg_cancel_backend`, which stops the statements that `pg_stat_activity` lists.
//!
//! A plan may compute a column for rows that a `LIMIT` then drops, and may be run twice. So the function does nothing
//! in the worker. It has to be a whole column of the answer, in which the worker gives the pids, and the node
//! then cancels exactly those.

use std::sync::Arc;

use apiary_exec::error::{Error, ErrorKind, Result};
use apiary_swarm::jobs::JobState;
use apiary_swarm::running::{Register, Statement as Running, Viewer};
use arrow::array::{AsArray, BooleanArray, RecordBatch};
use arrow::compute::concat_batches;
use arrow::datatypes::{DataType, Field, FieldRef, Int32Type, Schema, SchemaRef};
use datafusion::sql::sqlparser::ast::{
    self, Expr, FunctionArg, FunctionArgExpr, FunctionArguments, Ident, SelectItem, SetExpr,
    Statement,
};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};

use super::absences::last_part;
use crate::request::Answer;

pub(super) const TABLE: &str = "pg_stat_activity";
pub(super) const CANCEL: &str = "pg_cancel_backend";
/// Begins the name of a column of pids. No client can send this byte.
const MARK: char = '\0';
const MOST_PIDS: usize = 10_000;

/// Has each column of `statement` that is a call of [`CANCEL`] give the call's argument.
pub(super) fn defer_cancels(statement: &mut Statement) {
    let Statement::Query(query) = statement else { return };
    let SetExpr::Select(select) = &mut *query.body else { return };
    for item in &mut select.projection {
        let (call, name) = match &*item {
            SelectItem::UnnamedExpr(Expr::Function(call)) => (call, CANCEL.to_owned()),
            SelectItem::ExprWithAlias { expr: Expr::Function(call), alias } => {
                let Ident { value, quote_style, .. } = alias;
                (call, quote_style.map_or(value.to_lowercase(), |_| value.clone()))
            }
            _ => continue,
        };
        if last_part(&call.name).eq_ignore_ascii_case(CANCEL)
            && let FunctionArguments::List(list) = &call.args
            && let [FunctionArg::Unnamed(FunctionArgExpr::Expr(pid))] = &list.args[..]
        {
            let expr = Expr::Cast {
                kind: ast::CastKind::Cast,
                expr: Box::new(pid.clone()),
                data_type: ast::DataType::Int(None),
                array: false,
                format: None,
            };
            let alias = Ident::with_quote('"', format!("{MARK}{name}"));
            *item = SelectItem::ExprWithAlias { expr, alias };
        }
    }
}

/// The columns of an answer once its cancels have been [carried out](carry_out).
pub(super) fn with_outcomes(schema: &Schema) -> SchemaRef {
    let field = |it: &FieldRef| match it.name().strip_prefix(MARK) {
        Some(name) => Arc::new(Field::new(name, DataType::Boolean, true)),
        None => Arc::clone(it),
    };
    let fields = Vec::from_iter(schema.fields().iter().map(field));
    Arc::new(Schema::new_with_metadata(fields, schema.metadata().clone()))
}

/// Cancels what `answer` names, and has it say of each pid whether a statement was stopped. None is unless all may be.
pub(super) async fn carry_out(
    mut answer: Answer,
    register: &Register,
    (viewer, own_pid): (&Viewer, Option<i32>),
) -> Result<Answer> {
    let fields = answer.schema.fields();
    let marked =
        Vec::from_iter((0..fields.len()).filter(|&at| fields[at].name().starts_with(MARK)));
    if marked.is_empty() {
        return Ok(answer);
    }
    let (mut batches, mut count) = (Vec::new(), 0);
    while let Some(batch) = answer.stream.try_next().await? {
        count += batch.num_rows();
        if count > MOST_PIDS {
            return Err(Error::invalid(format!("{CANCEL} takes at most {MOST_PIDS} rows")));
        }
        batches.push(batch);
    }
    let mut columns = concat_batches(&answer.schema, &batches)?.columns().to_vec();
    let pids =
        Vec::from_iter(marked.iter().map(|&at| columns[at].as_primitive::<Int32Type>().clone()));

    let mut targets = register.all().await?;
    let brief = Vec::from_iter(register.here().into_iter().filter(|it| Some(it.pid) != own_pid));
    targets.retain(|it| brief.iter().all(|ours| ours.id != it.id));
    targets.extend(brief);
    targets.retain(|it| pids.iter().flatten().any(|pid| pid == Some(it.pid)));
    if !targets.iter().all(|it| viewer.owns(it)) {
        return Err(Error::new(ErrorKind::Forbidden, Running::NOT_YOURS));
    }
    let ended = try_join_all(targets.iter().map(|it| register.stop(it.id))).await?;
    let was_stopped =
        |pid| ended.iter().flatten().any(|it| it.pid == pid && it.state == JobState::Cancelled);
    for (at, pids) in marked.into_iter().zip(pids) {
        columns[at] = Arc::new(BooleanArray::from_unary(&pids, was_stopped));
    }
    let schema = with_outcomes(&answer.schema);
    let rows = RecordBatch::try_new(Arc::clone(&schema), columns)?;
    Ok(Answer { versions: answer.versions, schema, stream: stream::iter([Ok(rows)]).boxed() })
}
