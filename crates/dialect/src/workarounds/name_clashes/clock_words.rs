//! `localtime` and `localtimestamp` read the clock only where no column has their name, as in DuckDB.
//!
//! Postgres reserves the two words. Here a line or a file's header can give them to a column, and a `DELETE` that
//! compared the clock instead would take every row.
//!
//! ```sql
//! SELECT localtime, (SELECT localtime + 1), localtimestamp > '2020-01-01' FROM (VALUES (6)) t(localtime)
//! ----
//! 6 7 true
//! ```
//!
//! ```sql
//! SELECT localtime IS NULL FROM (SELECT NULL AS localtime) UNION SELECT localtime IS NULL ORDER BY 1
//! ----
//! false
//! true
//! ```

use std::ops::ControlFlow;

use datafusion::common::{DataFusionError, Result, SchemaError, plan_err};
use datafusion::execution::SessionState;
use datafusion::sql::parser::Statement as Tree;
use datafusion::sql::sqlparser::ast::{Expr, FunctionArguments, Ident};

use super::{plan_renamed, statement_of};
use crate::time_series::synonyms::{CLOCK_WORDS, written_out};
use crate::walk::visit_expressions_mut;
use crate::workarounds::syntax::respell_expression;

/// A statement that means both is planned once for each use of the word.
const MOST_TRIALS: usize = 12;

pub(super) async fn settle(state: &SessionState, tree: &mut Tree) -> Result<()> {
    for (word, meaning) in CLOCK_WORDS {
        let uses = replace(tree, word, |_| None);
        if uses > 0 {
            let mut clock = written_out(meaning, &[])?;
            respell_expression(&mut clock)?;
            let meanings = [clock, Expr::Identifier(Ident::with_quote('"', word))];
            let is_column = Box::pin(find_columns(state, tree, (word, uses), &meanings)).await?;
            replace(tree, word, |at| Some(&meanings[usize::from(is_column[at])]));
        }
    }
    Ok(())
}

/// For each of the `uses` of `word`, whether a column of that name is in scope there.
async fn find_columns(
    state: &SessionState,
    tree: &Tree,
    (word, uses): (&str, usize),
    [clock, column]: &[Expr; 2],
) -> Result<Vec<bool>> {
    if !may_name_a_column(state, tree, word, uses).await? {
        return Ok(vec![false; uses]);
    }
    let with_columns_at = |only: Option<usize>| {
        let mut trial = tree.clone();
        replace(&mut trial, word, |at| {
            Some(if only.is_none_or(|it| it == at) { column } else { clock })
        });
        trial
    };
    if !lacks_column(state, with_columns_at(None), word).await {
        return Ok(vec![true; uses]);
    } else if uses > MOST_TRIALS {
        return plan_err!("write \"{word}\" for the column, and {word}() for the clock");
    }
    let mut is_column = Vec::new();
    for at in 0..uses {
        is_column.push(!lacks_column(state, with_columns_at(Some(at)), word).await);
    }
    Ok(is_column)
}

async fn may_name_a_column(
    state: &SessionState,
    tree: &Tree,
    word: &str,
    uses: usize,
) -> Result<bool> {
    for name in state.resolve_table_references(tree)? {
        if let Ok(schema) = state.schema_for_ref(name.clone())
            && let Ok(Some(table)) = schema.table(name.table()).await
            && table.schema().index_of(word).is_ok()
        {
            return Ok(true);
        }
    }
    let text = tree.to_string().to_lowercase();
    Ok(text.split(|it: char| !it.is_alphanumeric()).filter(|it| *it == word).count() > uses)
}

async fn lacks_column(state: &SessionState, mut trial: Tree, word: &str) -> bool {
    let is_of_word = |error: &DataFusionError| {
        matches!(error.find_root(), DataFusionError::SchemaError(error, _)
            if matches!(&**error, SchemaError::FieldNotFound { field, .. } if field.name == word))
    };
    // Otherwise planning could stop at the other word.
    Box::pin(settle(state, &mut trial)).await.is_ok()
        && plan_renamed(state, trial).await.is_err_and(|error| error.iter().any(is_of_word))
}

/// Gives each bare `word` the meaning that is chosen for its number, if any is. Returns how many there were.
fn replace<'a>(tree: &mut Tree, word: &str, choose: impl Fn(usize) -> Option<&'a Expr>) -> usize {
    let (Some(statement), mut uses) = (statement_of(tree), 0) else { return 0 };
    _ = visit_expressions_mut(statement, |expr| {
        if let Expr::Function(call) = expr
            && call.args == FunctionArguments::None
            && call.name.to_string().eq_ignore_ascii_case(word)
        {
            choose(uses).into_iter().for_each(|meaning| *expr = meaning.clone());
            uses += 1;
        }
        ControlFlow::<()>::Continue(())
    });
    uses
}
