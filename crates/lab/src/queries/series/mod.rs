//! Random tables of time series, and the questions that people put to such tables.
//!
//! A seed makes a [`Table`]: its columns, how densely it is sampled, and at what time of which year.
//! Most of the [questions](question) about it can be answered from summaries, and some only look as
//! if they could.

mod expressions;
mod over_time;
mod questions;
mod table;

pub(super) use self::questions::question;
pub(super) use self::table::Table;
