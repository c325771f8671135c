//! Rules that steer round the places where DataFusion gives a wrong answer.
//!
//! Each module opens with the SQL that fails without it, in a block marked `sql`: statements that end
//! in `;`, a line of `----`, and the right rows of the last statement, or `error`. A test runs every
//! such block under `dialect/` on Apiary's session and on a plain one. It fails if a workaround has
//! no block, if Apiary is wrong, or if DataFusion has become right, and then the workaround can go.
//!
//! [`session`](crate::dialect::session) puts the rules in their order.

mod aggregate_orders;
mod assignment;
mod bits;
mod casts;
mod coercion;
mod column_types;
mod constants;
mod conversions;
mod dependencies;
mod draws;
mod filtered_totals;
mod frame_offsets;
mod guards;
mod identities;
mod inner_nulls;
mod intervals;
mod literals;
mod membership;
mod microseconds;
mod multisets;
mod name_clashes;
mod namesakes;
mod nested_unions;
mod null_keys;
mod nullability;
mod number_times;
mod offsets;
mod operators;
mod outer_names;
mod overflow;
mod padding;
mod peers;
mod precedence;
mod projections;
pub(crate) mod query_syntax;
mod quotients;
mod recursion;
mod short_circuits;
mod shortcuts;
mod sort_formulas;
mod sort_keys;
mod sorts;
mod struct_fields;
mod subquery_order;
mod substrings;
mod syntax;
mod table_calls;
#[cfg(test)]
mod tests;
mod tokens;
mod totals;
mod unknowns;
mod untyped;
mod using;
mod values;
mod varying_lists;
mod windows;
mod zeros;

pub(crate) use casts::{KeepLossyCasts, as_cast};
pub(crate) use coercion::{common_type, compared_type};
pub(crate) use constants::with_safe_constants;
pub(crate) use conversions::{CAST_LIKE, convert, convert_with};
pub(crate) use dependencies::{ForgetDependencies, HideDependencies, draws_values};
pub(crate) use draws::DrawForEachRow;
pub(crate) use filtered_totals::SkipFilteredTotals;
pub(crate) use frame_offsets::offsets_of;
pub(crate) use guards::KeepGuards;
pub(crate) use intervals::{CompareByLength, by_length};
pub(crate) use membership::SpellOutUnknowns;
pub(crate) use microseconds::{Microseconds, taking_microseconds};
pub(crate) use multisets::{MatchCopies, is_set_operation};
pub(crate) use name_clashes::PlanNamedCasts;
pub(crate) use namesakes::{leave_group_keys_in_order, sound_physical_rules};
pub(crate) use nested_unions::NameBranches;
pub(crate) use null_keys::KeepNullKeys;
pub(crate) use nullability::allow_nullable_inputs;
pub(crate) use number_times::NumbersAreNoTimes;
pub(crate) use offsets::SkipBeforeChoosing;
pub(crate) use operators::Operators;
pub(crate) use overflow::{CheckArithmetic, CheckConstants, with_checks};
pub(crate) use padding::{ForgetBeforePadding, ForgetExec};
pub(crate) use peers::WaitForPeers;
pub(crate) use precedence::Grammar;
pub(crate) use projections::ScreenFromProjections;
pub(crate) use recursion::KeepFirstSightings;
pub(crate) use short_circuits::with_short_circuits;
pub(crate) use shortcuts::ForbidShortcuts;
pub(crate) use sort_keys::RemoveRepeatedKeys;
pub(crate) use sorts::{SortAfresh, leave_limits_above_windows};
pub(crate) use struct_fields::leave_fields_in_place;
pub(crate) use subquery_order::KeepSubqueryOrder;
pub(crate) use syntax::{cast as cast_as, respell};
pub(crate) use table_calls::NameTableCalls;
pub(crate) use tokens::respell_tokens;
pub(crate) use totals::PushFiltersAboveTotals;
pub(crate) use unknowns::{KeepListsApart, KeepUnknowns, keep_unknowns};
pub(crate) use using::{PlanUsing, RemoveUsingMarks};
pub(crate) use values::{plan_with_meanings, statement_to_plan};
pub(crate) use varying_lists::with_varying_lists;
pub(crate) use windows::MendWindows;
pub(crate) use zeros::{OneZero, with_one_zero};
