//! What planning must know of the views in a statement.
//!
//! By then each is a subquery. Its [alias](alias_of) marks it as a view, and says which time zone it is in.
//! [`missing`] fails one that needs a column which has gone, and [`figures`] gives a materialized one the
//! figures of its expired rows.

pub mod figures;
pub mod missing;

use apiary_exec::tree::PlanWalk;
use datafusion::common::Result;
use datafusion::common::tree_node::TreeNodeRecursion;
use datafusion::logical_expr::LogicalPlan;

use crate::time_zone::TimeZone;

const MARK: &str = "{view";

/// The alias for the query of the view `name`. Without a `zone` it follows that of whatever reads it.
pub fn alias_of(name: &str, zone: Option<&str>) -> String {
    zone.map_or(format!("{name}{MARK}}}"), |zone| format!("{name}{MARK} in {zone}}}"))
}

/// The zone that `alias` names, if it is from [`alias_of`].
pub(crate) fn zone_in(alias: &str) -> Option<TimeZone> {
    TimeZone::parse(alias.rsplit_once(MARK)?.1.strip_prefix(" in ")?.strip_suffix('}')?)
}

/// The zone of `node`, if it is a view that has its own.
pub(crate) fn zone_of(node: &LogicalPlan) -> Option<TimeZone> {
    zone_in(name_of(node)?)
}

fn name_of(node: &LogicalPlan) -> Option<&str> {
    let LogicalPlan::SubqueryAlias(named) = node else { return None };
    Some(named.alias.table())
}

fn any_node(plan: &LogicalPlan, test: impl Fn(&LogicalPlan) -> bool) -> Result<bool> {
    let search = plan.apply_deep(|node| {
        Ok(if test(node) { TreeNodeRecursion::Stop } else { TreeNodeRecursion::Continue })
    });
    Ok(search? == TreeNodeRecursion::Stop)
}
