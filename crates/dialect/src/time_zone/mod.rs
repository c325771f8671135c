//! The time zone of a session, and which times follow it.
//!
//! All instants have one type, which is in UTC. A session's zone is written into a statement's plan
//! as explicit conversions, before any other rule sees it:
//!
//! ```text
//! SET TIME ZONE 'Europe/Madrid'; SELECT CAST(at AS DATE) FROM t WHERE at >= '2026-07-01'
//!
//! Projection: CAST(timezone('Europe/Madrid', at) AS DATE)
//!   Filter: at >= cast_in_zone('2026-07-01', TIMESTAMPTZ, 'Europe/Madrid')
//! ```
//!
//! So pruning, summaries, kept partials and the swarm need know nothing of sessions. A column that
//! was declared `TIMESTAMP` does not follow the zone, and its type cannot show that. [`plans`]
//! therefore traces the [`Meaning`] of every value from the tables up, [`expressions`] and [`calls`]
//! rewrite what depends on it, and [`session_functions`](super::functions::session_functions) computes it.

mod assignment;
mod calls;
mod expressions;
mod frames;
mod meaning;
mod plans;
mod series;

use std::any::Any;

use arrow::datatypes::Field;
use datafusion::common::{Result, internal_err};
use datafusion::config::{ConfigEntry, ConfigExtension, ConfigOptions, ExtensionOptions};
use serde::{Deserialize, Serialize};

pub use self::assignment::{as_declared, for_columns};
pub use self::expressions::WRITTEN;
pub use self::frames::FindFramesInZone;
pub use self::meaning::{Meaning, with_zones};
pub use self::plans::localize;
pub use self::series::{TableCall, table_call};
use super::functions::time::HOUR_MICROS;
use super::functions::zone::Zone;
use super::functions::zone_names::{self, posix};
use super::text::{parse, print};

/// The key, in the metadata of an answer's column, of the zone in which a Postgres client is shown it.
const SHOWN_IN: &str = "apiary.time_zone";
/// The key that marks instead the values of a `TIMESTAMP` column, which such a client is shown without a zone.
const SHOWN_AS_DECLARED: &str = "apiary.without_time_zone";

/// A session's time zone, which is Postgres's setting `TimeZone`. The default is UTC.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeZone {
    name: Option<String>,
    /// The same zone as `AT TIME ZONE` takes it, unless it is UTC.
    argument: Option<String>,
}

impl TimeZone {
    /// Reads a value of the setting as Postgres does. A number of hours or an interval counts east
    /// of Greenwich, but the offsets of POSIX, such as `UTC+3` and `+03:00`, count west.
    pub fn parse(setting: &str) -> Option<TimeZone> {
        let setting = setting.trim();
        let upper = setting.to_uppercase();
        let (name, zone) = if let Some(east) = offset_of(&upper) {
            let (mut shown, mut west) = (String::new(), String::new());
            print::offset(east, &mut shown)?;
            print::offset(-east, &mut west)?;
            let west = if east == 0 { "-00" } else { &west };
            (format!("<{shown}>{west}"), Zone::Fixed(east))
        } else if let Some(named) = zone_names::named(setting) {
            (named.name().to_owned(), Zone::Named(named))
        } else {
            let zone = posix(&upper).or_else(|| zone_names::abbreviated(&upper))?;
            (upper, zone)
        };
        let argument = match zone {
            _ if zone.is_utc() => None,
            Zone::Named(named) => Some(named.name().to_owned()),
            Zone::Posix(_) => Some(name.clone()),
            Zone::Fixed(east) => {
                let mut offset = String::new();
                print::offset(east, &mut offset)?;
                Some(offset)
            }
        };
        Some(TimeZone { name: Some(name), argument })
    }

    /// What `SHOW TIME ZONE` answers. [`TimeZone::parse`] reads it back.
    pub fn name(&self) -> &str {
        self.name.as_deref().unwrap_or("UTC")
    }

    /// The rules of its clocks.
    pub fn zone(&self) -> Zone {
        self.argument
            .as_ref()
            .map_or(Zone::UTC, |it| Zone::parse(it).expect("it was made from a zone"))
    }

    /// Whether its clocks always show UTC.
    pub fn is_utc(&self) -> bool {
        self.argument.is_none()
    }

    /// Whether it has been set, as that of a Postgres connection always has, if only to UTC.
    fn is_set(&self) -> bool {
        self.name.is_some()
    }

    /// Whether an answer's `column` comes from one that was declared `TIMESTAMP`.
    pub fn is_left_out_of(column: &Field) -> bool {
        column.metadata().contains_key(SHOWN_AS_DECLARED)
    }

    /// Writes the instants of an answer's `column` as Postgres does, from microseconds since 1970,
    /// if they are to be shown in another zone than UTC.
    pub fn printer_for(column: &Field) -> Option<impl Fn(i64) -> Option<String> + use<>> {
        let zone = Zone::parse(column.metadata().get(SHOWN_IN)?).ok()?;
        Some(move |instant| {
            let mut text = String::new();
            print::instant(instant, zone, &mut text).map(|()| text)
        })
    }

    /// The zone of the session that has these `options`.
    pub fn of(options: &ConfigOptions) -> TimeZone {
        options.extensions.get().cloned().unwrap_or_default()
    }

    pub fn apply_to(&self, options: &mut ConfigOptions) {
        options.extensions.insert(self.clone());
    }
}

/// The microseconds of `-7`, `5.5` or `INTERVAL '+02:00'`, if that is less than a day.
fn offset_of(setting: &str) -> Option<i64> {
    let seconds = match setting.strip_prefix("INTERVAL") {
        Some(quoted) => {
            let span = parse::interval(quoted.trim().trim_matches('\''))?;
            (span.months == 0 && span.days == 0).then_some(span.nanoseconds / 1_000_000_000)?
        }
        None => (setting.parse::<f64>().ok().filter(|it| it.is_finite())? * 3600.0) as i64,
    };
    seconds.checked_mul(1_000_000).filter(|it| it.abs() < 24 * HOUR_MICROS)
}

impl ConfigExtension for TimeZone {
    const PREFIX: &str = "time_zone";
}

impl ExtensionOptions for TimeZone {
    fn as_any(&self) -> &dyn Any {
        self
    }

    fn as_any_mut(&mut self) -> &mut dyn Any {
        self
    }

    fn cloned(&self) -> Box<dyn ExtensionOptions> {
        Box::new(self.clone())
    }

    fn set(&mut self, key: &str, _: &str) -> Result<()> {
        internal_err!("{key} is not a setting")
    }

    fn entries(&self) -> Vec<ConfigEntry> {
        Vec::new()
    }
}
