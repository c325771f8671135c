//! Rules that steer round the places where DataFusion gives a wrong answer.
//!
//! Each module describes one bug, and can go when a later DataFusion passes its tests without it.
//! [`session`](crate::session) puts the rules in their order.

mod casts;
mod intervals;
mod membership;
mod multisets;
mod padding;
mod recursion;
mod unknowns;
mod values;
mod zeros;

pub(crate) use casts::KeepLossyCasts;
pub(crate) use intervals::CompareByLength;
pub(crate) use membership::SpellOutUnknowns;
pub(crate) use multisets::MatchCopies;
pub(crate) use padding::{ForgetBeforePadding, ForgetExec};
pub(crate) use recursion::KeepFirstSightings;
pub(crate) use unknowns::{KeepUnknowns, keep_unknowns};
pub(crate) use values::statement_to_plan;
pub(crate) use zeros::{OneZero, with_one_zero};
