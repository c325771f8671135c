//! ```sql
//! WITH draw AS (SELECT random() AS r) SELECT a.r = b.r FROM draw a, draw b
//! ----
//! error
//! ```
//!
//! DataFusion 55 answers false. It runs a `WITH` query again wherever it is named, so a random sample
//! that is used twice is two different samples. Such a statement is refused.

use std::collections::HashSet;
use std::ops::ControlFlow;
use std::sync::LazyLock;

use apiary_exec::error::{Error, Result};
use datafusion::logical_expr::Volatility;
use datafusion::sql::sqlparser::ast::{Expr, ObjectName, Query};

use super::with_names::as_written;
use crate::functions;
use crate::walk::{Visit, visit_expressions, visit_relations};

static VOLATILE_FUNCTIONS: LazyLock<HashSet<String>> = LazyLock::new(|| {
    let all = functions::all();
    let volatile = all.iter().filter(|it| it.signature().volatility == Volatility::Volatile);
    volatile.flat_map(|it| [it.aliases(), &[it.name().to_owned()]].concat()).collect()
});

pub(super) fn check(query: &Query) -> Result<()> {
    let mut volatile_queries = Vec::new();
    for with in query.with.iter().flat_map(|it| &it.cte_tables) {
        let is_volatile = calls_volatile_function(&with.query)
            || volatile_queries.iter().any(|it: &String| mentions(&with.query, it) > 0);
        if !is_volatile {
            continue;
        }
        let name = with.alias.name.value.to_lowercase();
        if mentions(query, &name) - mentions(&with.query, &name) > 1 {
            let name = as_written(&name);
            let message = format!(
                "the WITH query {name} has random values, and so can be used only once; \
                 INSERT its rows into a table first"
            );
            return Err(Error::unsupported(message).at(with.alias.name.span.start));
        }
        volatile_queries.push(name);
    }
    Ok(())
}

pub(crate) fn calls_volatile_function(part: &impl Visit) -> bool {
    let found = visit_expressions(part, |expr| match expr {
        Expr::Function(call) if VOLATILE_FUNCTIONS.contains(&folded(&call.name)) => {
            ControlFlow::Break(())
        }
        _ => ControlFlow::Continue(()),
    });
    found.is_break()
}

fn mentions(query: &Query, table: &str) -> usize {
    let mut count = 0;
    let _ = visit_relations(query, |name| {
        count += usize::from(folded(name) == table);
        ControlFlow::<()>::Continue(())
    });
    count
}

fn folded(name: &ObjectName) -> String {
    name.to_string().trim_matches('"').to_lowercase()
}
