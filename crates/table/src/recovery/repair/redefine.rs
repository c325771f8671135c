//! Giving a table the definition that a version has [come back](super::take_back) with.

use std::collections::BTreeSet;
use std::sync::Arc;

use super::given_up::{Loss, Returned};
use crate::ledger::State;
use crate::recovery::check::effect::definition_in;
use crate::recovery::check::replay::Replay;
use crate::{Definition, Result, Version};

/// A definition that was lost, and that no readable one came after.
pub(super) struct LostDefinition<'a> {
    pub(super) version: Version,
    defined: &'a Definition,
}

impl LostDefinition<'_> {
    /// Whether `state` has its columns and options.
    pub(super) fn is_in(&self, state: &State) -> bool {
        state.definition.as_ref().is_none_or(|it| self.is_like(it))
    }

    fn is_like(&self, table: &Definition) -> bool {
        let (table, defined) = (table.shown(), self.defined.shown());
        let fields = defined.schema.fields();
        let has_more = table.has_had_id(defined.id) && table.schema.fields().starts_with(fields);
        (table.schema.fields() == fields || has_more) && table.options == defined.options
    }
}

fn last_definition<'a>(loss: &Loss, returned: &'a Returned) -> Option<LostDefinition<'a>> {
    let since = loss.undefined_since?;
    let mut later = returned.versions.iter().rev().filter(|entry| entry.version >= since);
    let (version, defined) = later.find_map(|it| Some((it.version, definition_in(it)?)))?;
    Some(LostDefinition { version, defined: defined.as_ref()? })
}

/// The last of the `returned` definitions, if it has other columns or options than its stand-in.
pub(super) fn alteration<'a>(loss: &Loss, returned: &'a Returned) -> Option<LostDefinition<'a>> {
    last_definition(loss, returned)
        .filter(|it| loss.stand_in.as_ref().is_some_and(|was| !it.is_like(was)))
}

/// Gives the table the last definition that it had, if a version with that is among those `returned`, nobody has
/// given it another since, and no row or value is lost by it. A longer retention comes back in any case, unless the
/// options have been changed. Returns whether the table's files are to be converted.
pub(super) fn redefine(
    loss: &mut Loss,
    returned: &Returned,
    replay: &mut Replay,
    may_convert: bool,
) -> Result<bool> {
    let Some(LostDefinition { version, defined }) = last_definition(loss, returned) else {
        return Ok(false);
    };
    let state = &mut replay.state;
    let has_no_files = |it: &Definition| it.view().is_some() && it.materialized().is_none();
    let fits = state.definition.as_ref().is_none_or(|now| {
        has_no_files(now) && has_no_files(defined)
            || (now.id, now.stored_schema(), now.row_key())
                == (defined.id, defined.stored_schema(), defined.row_key())
                && (now.view(), now.expiries()) == (defined.view(), defined.expiries())
    });
    let converts =
        may_convert && state.definition.as_ref().is_some_and(|now| renames_or_widens(defined, now));
    if (fits || converts) && state.definition == loss.stand_in {
        let mut definition = defined.after_an_absence()?;
        // An option that has been changed and changed back looks untouched.
        if let Some(now) = &state.definition {
            definition = definition.keeping_as_long_as(now)?;
        }
        let definition = Some(Arc::new(definition));
        let columns = if converts { &mut replay.columns } else { &mut loss.columns };
        columns.learn(&definition);
        (loss.undefined_since, loss.stand_in) = (Some(version.next()), definition.clone());
        state.definition = definition;
        return Ok(converts);
    }
    if let Some((now, stand_in)) = state.definition.as_mut().zip(loss.stand_in.as_mut())
        && now.first_id() == defined.first_id()
        && now.options == stand_in.options
    {
        *now = now.keeping_as_long_as(defined)?.into();
        *stand_in = stand_in.keeping_as_long_as(defined)?.into();
    }
    Ok(false)
}

/// Whether `table` is `now` after changes of columns that dropped none, and left its key and its views as they were.
fn renames_or_widens(table: &Definition, now: &Definition) -> bool {
    let numbers = |table: &Definition, only_key: bool| {
        let table = table.shown();
        let key = table.row_key();
        let is_key = |name: &String| key.iter().flat_map(|it| it.columns()).any(|it| it == name);
        let columns = table.numbered_columns().filter(|it| !only_key || is_key(it.1.name()));
        BTreeSet::from_iter(columns.map(|it| it.0))
    };
    table.id != now.id
        && table.has_had_id(now.id)
        && table.view().is_none()
        && table.expiries() == now.expiries()
        && table.options.primary_key.len() == now.options.primary_key.len()
        && numbers(table, true) == numbers(now, true)
        && numbers(table, false).is_superset(&numbers(now, false))
}
