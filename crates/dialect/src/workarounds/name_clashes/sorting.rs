//! Takes `ORDER BY` out of a `SELECT`, so that DataFusion has no keys to look for among its outputs.
//!
//! ```sql
//! SELECT CAST(sum(k) AS VARCHAR) FROM (VALUES (9), (10)) t(k) GROUP BY k ORDER BY sum(k)
//! ----
//! 9
//! 10
//! ```
//!
//! DataFusion 55 looks for them by name, and names have neither casts nor brackets, so it sorts this
//! by the text. It does not find a formula of aggregates by its position.
//!
//! ```sql
//! SELECT k, sum(k) * -1 FROM (VALUES (1), (2)) t(k) GROUP BY k ORDER BY 2
//! ----
//! 2 -2
//! 1 -1
//! ```
//!
//! Nor does it look for the columns that a subquery or a window in a key names, unless they are outputs.
//!
//! ```sql
//! SELECT -k AS k FROM (VALUES (1), (2)) t(k) ORDER BY (SELECT max(v) FROM (VALUES (1), (2)) u(v) WHERE v = t.k)
//! ----
//! -1
//! -2
//! ```
//!
//! Each key that is not an output becomes one more, and an outer query sorts by those and drops them.

use std::ops::ControlFlow;

use datafusion::common::DFSchema;
use datafusion::sql::sqlparser::ast::{
    Distinct, ExcludeSelectItem, Expr, GroupByExpr, Ident, OrderByExpr, OrderByKind, Query, Select,
    SelectItem, Statement, Value, Visitor, WildcardAdditionalOptions,
};

use super::outputs::{bare_name, expr_of, folded, name_of, quoted};
use crate::walk::{Visit, visit_expressions};
use crate::workarounds::query_syntax::keys::{position, without_brackets};
use crate::workarounds::query_syntax::names::{loose_name_of, unqualified};
use crate::workarounds::using::may_name_merged;

/// Every part of a key is given a name, which takes time as the square of its length.
const MOST_BYTES_COMPARED: usize = 2048;

/// Whether a part of some key has the name of an output that it is not, or may name what is no output.
pub(super) fn has_lookalikes(statement: &Statement) -> bool {
    statement.visit(&mut Lookalikes).is_break()
}

struct Lookalikes;

impl Visitor for Lookalikes {
    type Break = ();

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        let (Some(select), Some(OrderByKind::Expressions(keys))) =
            (query.body.as_select(), query.order_by.as_ref().map(|it| &it.kind))
        else {
            return ControlFlow::Continue(());
        };
        let is_formula = |it: &&Expr| !is_column(it) && position(it).is_none();
        let keys = Vec::from_iter(keys.iter().map(|it| &it.expr).filter(is_formula));
        if keys.is_empty() {
            return ControlFlow::Continue(());
        }
        if keys.iter().map(|it| it.to_string().len()).sum::<usize>() > MOST_BYTES_COMPARED {
            return ControlFlow::Break(());
        }
        let has_own_scope = |part: &Expr| match part {
            Expr::Subquery(_) | Expr::Exists { .. } | Expr::InSubquery { .. } => {
                ControlFlow::Break(())
            }
            Expr::Function(call) if call.over.is_some() && may_name_alias(part, select, None) => {
                ControlFlow::Break(())
            }
            _ => ControlFlow::Continue(()),
        };
        keys.iter().try_for_each(|key| visit_expressions(*key, has_own_scope))?;
        // A bare name would be taken for one side's column, if that is an output.
        let is_of_a_table = |item: &SelectItem| {
            matches!(item, SelectItem::QualifiedWildcard(..))
                || expr_of(item).is_some_and(|it| is_column(it) && bare_name(it).is_none())
        };
        if select.projection.iter().any(is_of_a_table)
            && keys.iter().any(|it| may_name_merged(it, select))
        {
            return ControlFlow::Break(());
        }
        let outputs = select.projection.iter().filter_map(|item| {
            let expr = expr_of(item).filter(is_formula)?;
            // An alias keeps the outermost cast from being taken for what is cast.
            let plain = if name_of(item).is_some() { uncast(expr) } else { expr };
            Some((loose_name_of(expr), [expr, plain].map(|it| unqualified(without_brackets(it)))))
        });
        let outputs: Vec<_> = outputs.collect();
        let compare = |part: &Expr| {
            let name = loose_name_of(part);
            let ours = [part, uncast(part)].map(|it| unqualified(without_brackets(it)));
            let differs = |theirs: &[String; 2]| !ours.iter().any(|it| theirs.contains(it));
            match outputs.iter().any(|(it, theirs)| *it == name && differs(theirs)) {
                true => ControlFlow::Break(()),
                false => ControlFlow::Continue(()),
            }
        };
        keys.into_iter().try_for_each(|key| visit_expressions(key, compare))
    }
}

fn is_column(expr: &Expr) -> bool {
    matches!(without_brackets(expr), Expr::Identifier(_) | Expr::CompoundIdentifier(_))
}

fn uncast(expr: &Expr) -> &Expr {
    match without_brackets(expr) {
        Expr::Cast { expr, .. } => expr,
        other => other,
    }
}

/// Makes `keys` name only outputs of `select`, if that can be done, and returns the `*` that leaves
/// out those which had to be added. `input` has the columns of its `FROM`, if they are known.
pub(super) fn as_outputs(
    select: &mut Select,
    keys: &mut [OrderByExpr],
    input: Option<&DFSchema>,
) -> Option<SelectItem> {
    let is_plain = |item: &SelectItem| match item {
        SelectItem::Wildcard(it) | SelectItem::QualifiedWildcard(_, it) => {
            *it == Default::default()
        }
        _ => true,
    };
    if matches!(select.distinct, Some(Distinct::On(_))) || !select.projection.iter().all(is_plain) {
        return None;
    }
    let (mut added, mut named) = (Vec::<(Expr, Ident)>::new(), Vec::new());
    for OrderByExpr { expr: key, .. } in &*keys {
        let has_name =
            |it: &&SelectItem| bare_name(key).is_some_and(|key| name_of(it) == Some(key));
        let mut before_stars = select.projection.iter().map_while(expr_of);
        named.push(match select.projection.iter().filter(has_name).count() {
            2.. => return None,
            1 => key.clone(),
            0 if position(key).is_some() => key.clone(),
            0 if let Some(at) =
                before_stars.position(|it| without_brackets(it) == without_brackets(key)) =>
            {
                Expr::value(Value::Number((at + 1).to_string(), false))
            }
            0 if may_name_alias(key, select, input) => return None,
            0 => {
                let name = quoted(&format!("sort key{{{}}}", added.len()));
                added.push((key.clone(), name.clone()));
                Expr::Identifier(name)
            }
        });
    }
    // There one more output would make other groups.
    let groups_by_outputs = select.distinct == Some(Distinct::Distinct)
        || matches!(select.group_by, GroupByExpr::All(_));
    if groups_by_outputs && !added.is_empty() {
        return None;
    }
    keys.iter_mut().zip(named).for_each(|(key, name)| key.expr = name);
    let names = Vec::from_iter(added.iter().map(|(_, name)| name.clone().into()));
    let opt_exclude = (!names.is_empty()).then_some(ExcludeSelectItem::Multiple(names));
    select
        .projection
        .extend(added.into_iter().map(|(expr, alias)| SelectItem::ExprWithAlias { expr, alias }));
    Some(SelectItem::Wildcard(WildcardAdditionalOptions { opt_exclude, ..Default::default() }))
}

/// Such a key could not be an output, since those cannot name each other.
fn may_name_alias(key: &Expr, select: &Select, input: Option<&DFSchema>) -> bool {
    let is_alias = |name: &str| {
        !input.is_some_and(|it| it.has_column_with_unqualified_name(name))
            && select.projection.iter().any(|item| {
                matches!(item, SelectItem::ExprWithAlias { alias, .. } if folded(alias) == name)
            })
    };
    let found =
        visit_expressions(key, |part| match bare_name(part).is_some_and(|it| is_alias(&it)) {
            true => ControlFlow::Break(()),
            false => ControlFlow::Continue(()),
        });
    found.is_break()
}
