//! ```sql
//! SELECT a, count(*) FROM (VALUES (1, 2)) t(a, b) GROUP BY ROLLUP ((a, b)) ORDER BY a
//! ----
//! 1 1
//! NULL 1
//! ```
//!
//! DataFusion 55 takes `ROLLUP` and `CUBE` only of single keys that all differ, and neither of them
//! within `GROUPING SETS`. The others are written out as the sets that they stand for.

use std::collections::HashSet;

use apiary_exec::error::{Error, Result};
use datafusion::sql::sqlparser::ast::{Expr, FunctionArg, FunctionArgExpr, FunctionArguments};

use super::keys::listed;
use super::rows::MOST_BYTES_COPIED;
use crate::workarounds::sort_keys::remove_repeats;

type Sets = Vec<Vec<Expr>>;

pub(super) fn write_out(group: &mut Expr) -> Result<()> {
    let is_plain = |units: &Sets| {
        let mut seen = HashSet::new();
        units.iter().all(|unit| matches!(&unit[..], [key] if seen.insert(key)))
    };
    let mut room = MOST_BYTES_COPIED;
    let sets = match &*group {
        Expr::Rollup(units) if !is_plain(units) => sets_of("rollup", units, &mut room)?,
        Expr::Cube(units) if !is_plain(units) => sets_of("cube", units, &mut room)?,
        Expr::GroupingSets(sets) => {
            let within = sets.iter().map(|set| match nested(set) {
                Some((kind, units)) => sets_of(&kind, &units, &mut room),
                None => Ok(vec![set.clone()]),
            });
            within.collect::<Result<Vec<_>>>()?.concat()
        }
        _ => return Ok(()),
    };
    *group = Expr::GroupingSets(sets);
    Ok(())
}

/// The kind and the units of `set`, if it is a `ROLLUP` or a `CUBE`, which are parsed as calls there.
fn nested(set: &[Expr]) -> Option<(String, Sets)> {
    let [Expr::Function(call)] = set else { return None };
    let kind = call.name.to_string().to_lowercase();
    let ("rollup" | "cube", FunctionArguments::List(list)) = (&*kind, &call.args) else {
        return None;
    };
    let units = list.args.iter().map(|unit| match unit {
        FunctionArg::Unnamed(FunctionArgExpr::Expr(unit)) => Some(listed(unit.clone())),
        _ => None,
    });
    Some((kind, units.collect::<Option<_>>()?))
}

/// `room` is how many more bytes of keys may be written.
fn sets_of(kind: &str, units: &[Vec<Expr>], room: &mut usize) -> Result<Sets> {
    let mut sets = vec![Vec::new()];
    for unit in units {
        let extended = if kind == "cube" { 0 } else { sets.len() - 1 };
        for at in extended..sets.len() {
            let mut set = [&sets[at][..], unit].concat();
            remove_repeats(&mut set, |key| key);
            let bytes = 1 + set.iter().map(|key| key.to_string().len()).sum::<usize>();
            let too_many = || Error::invalid("these grouping sets are too many");
            *room = room.checked_sub(bytes).ok_or_else(too_many)?;
            sets.push(set);
        }
    }
    sets.reverse();
    Ok(sets)
}
