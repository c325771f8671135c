//! Rules that steer round the places where DataFusion gives a wrong answer.
//!
//! Each module opens with the SQL that fails without it, in a block marked `sql`: statements that end
//! in `;`, a line of `----`, and the right rows of the last statement, or `error`. A test runs every
//! such block under `dialect/` on Apiary's session and on a plain one. It fails if a workaround has
//! no block, if Apiary is wrong, or if DataFusion has become right, and then the workaround can go.
//!
//! [`passes`](crate::passes) puts the rules in their order.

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
mod frame_exclusion;
pub(crate) mod frame_offsets;
mod guards;
mod identities;
mod inner_nulls;
mod intervals;
pub(crate) mod literals;
mod membership;
mod microseconds;
mod multisets;
pub(crate) mod name_clashes;
pub(crate) mod named_draws;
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
pub mod query_syntax;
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

pub use casts::{KeepLossyCasts, as_cast};
pub(crate) use coercion::choose_types;
pub use coercion::{common_type, compared_type};
pub use constants::with_safe_constants;
pub use conversions::{CAST_LIKE, convert, convert_with};
pub use dependencies::{ForgetDependencies, HideDependencies, draws_values};
pub use draws::DrawForEachRow;
pub use filtered_totals::SkipFilteredTotals;
pub use frame_offsets::offsets_of;
pub use guards::KeepGuards;
pub(crate) use guards::{can_fail, is_partial};
pub use intervals::{CompareByLength, by_length};
pub use membership::SpellOutUnknowns;
pub use microseconds::{Microseconds, taking_microseconds};
pub use multisets::{MatchCopies, is_set_operation};
pub use name_clashes::PlanNamedCasts;
pub use namesakes::{leave_group_keys_in_order, sound_physical_rules};
pub use nested_unions::NameBranches;
pub use null_keys::KeepNullKeys;
pub use nullability::allow_nullable_inputs;
pub use number_times::NumbersAreNoTimes;
pub use offsets::SkipBeforeChoosing;
pub use operators::Operators;
pub(crate) use overflow::with_checked_arithmetic;
pub use overflow::{CheckConstants, with_checks};
pub use padding::{ForgetBeforePadding, ForgetExec};
pub use peers::WaitForPeers;
pub use precedence::Grammar;
pub use projections::ScreenFromProjections;
pub use recursion::KeepFirstSightings;
pub(crate) use short_circuits::with_guarded_operands;
pub use short_circuits::with_short_circuits;
pub use shortcuts::ForbidShortcuts;
pub(crate) use sort_formulas::with_plain_keys;
pub use sort_keys::RemoveRepeatedKeys;
pub use sorts::{SortAfresh, leave_limits_above_windows};
pub use struct_fields::leave_fields_in_place;
pub use subquery_order::KeepSubqueryOrder;
pub use syntax::{cast as cast_as, respell};
pub use table_calls::NameTableCalls;
pub use tokens::respell_tokens;
pub use totals::PushFiltersAboveTotals;
pub use unknowns::{KeepListsApart, KeepUnknowns, keep_unknowns};
pub use using::{PlanUsing, RemoveUsingMarks};
pub(crate) use values::Insertion;
pub(crate) use varying_lists::lists_a_formula;
pub use varying_lists::with_varying_lists;
pub use windows::MendWindows;
pub use zeros::{OneZero, with_one_zero};
