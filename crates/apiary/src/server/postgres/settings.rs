//! What `SET` and `SHOW` reach. These belong to the connection, and never to the engine.

use std::collections::BTreeMap;
use std::panic::catch_unwind;
use std::time::Duration;

use apiary_query::TimeZone;

use super::error::{Error, Result, State};
use super::transaction::Step;

/// Drivers choose their SQL for `pg_catalog` by this.
const SERVER_VERSION: &str = "16.0";
const READ_ONLY: &str = "default_transaction_read_only";
const QUERY_ID: &str = "apiary.query_id";
const MAX_VALUE_BYTES: usize = 256;
const TIME_ZONE: &str = "TimeZone";

enum Rule {
    /// It cannot be changed, but a client may ask for it under any of these other spellings.
    Fixed(&'static [&'static str]),
    /// Any value will do.
    Free,
    Timeout,
    Zone,
}

struct Setting {
    name: &'static str,
    default: &'static str,
    rule: Rule,
    /// Whether a client is told of it unasked.
    is_reported: bool,
}

const fn setting(name: &'static str, default: &'static str, rule: Rule) -> Setting {
    Setting { name, default, rule, is_reported: false }
}

const fn reported(name: &'static str, default: &'static str, rule: Rule) -> Setting {
    Setting { name, default, rule, is_reported: true }
}

const SETTINGS: &[Setting] = {
    use Rule::{Fixed, Free, Timeout, Zone};
    &[
        reported("application_name", "", Free),
        reported("client_encoding", "UTF8", Fixed(&["UTF-8", "UNICODE"])),
        reported("DateStyle", "ISO, MDY", Fixed(&["ISO", "ISO, DMY", "ISO, YMD"])),
        reported("integer_datetimes", "on", Fixed(&[])),
        reported("IntervalStyle", "postgres", Fixed(&[])),
        reported("server_encoding", "UTF8", Fixed(&[])),
        reported("server_version", SERVER_VERSION, Fixed(&[])),
        reported("standard_conforming_strings", "on", Fixed(&["true"])),
        reported(TIME_ZONE, "UTC", Zone),
        setting(QUERY_ID, "", Free),
        setting("bytea_output", "hex", Fixed(&[])),
        setting("client_min_messages", "notice", Free),
        setting("default_table_access_method", "heap", Fixed(&[])),
        setting("default_transaction_isolation", "read committed", Fixed(&[])),
        setting(READ_ONLY, "off", Free),
        setting("extra_float_digits", "1", Free),
        setting("idle_in_transaction_session_timeout", "0", Free),
        setting("jit", "off", Free),
        setting("lock_timeout", "0", Free),
        setting("max_identifier_length", "63", Fixed(&[])),
        setting("max_index_keys", "32", Fixed(&[])),
        setting("search_path", "public", Fixed(&["$user, public", "public, pg_catalog"])),
        setting("server_version_num", "160000", Fixed(&[])),
        setting("statement_timeout", "0", Timeout),
        setting("transaction_isolation", "read committed", Fixed(&[])),
    ]
};

/// How long a value holds. Each hides those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Term {
    Connection,
    UntilReset,
    Transaction,
}

#[derive(Default)]
pub(super) struct Settings {
    values: BTreeMap<(&'static str, Term), String>,
    /// The zone that had been set when the open transaction began, and then at each of its savepoints.
    earlier_zones: Vec<(Option<String>, [Option<String>; 2])>,
    /// What the client was last told.
    told: BTreeMap<&'static str, String>,
}

impl Settings {
    /// Drivers send settings unasked. For one that cannot be had they are told ours, not turned away.
    /// As in Postgres, a parameter of its own overrides one among the `options`.
    pub(super) fn at_startup(parameters: &BTreeMap<String, String>) -> Settings {
        let options = parameters.get("options").into_iter().flat_map(|it| it.split_whitespace());
        let options = options.filter_map(|option| {
            option.trim_start_matches("-c").trim_start_matches("--").split_once('=')
        });
        let mut settings = Settings::default();
        for (name, value) in options.chain(parameters.iter().map(|(k, v)| (&**k, &**v))) {
            let name = name.replace('-', "_").to_lowercase();
            let name = if name == "transaction_read_only" { READ_ONLY } else { &name };
            let _ = settings.set(name, Some(value), Term::Connection);
        }
        settings
    }

    /// Sets a value, or with `None` puts it back to what it was at the start.
    pub(super) fn set(&mut self, name: &str, value: Option<&str>, term: Term) -> Result<()> {
        let Setting { name, default, rule, .. } = find(name)?;
        let at_start = self.values.get(&(*name, Term::Connection)).map_or(*default, String::as_str);
        let mut value = value.unwrap_or(at_start).to_owned();
        let is_sane = value.len() <= MAX_VALUE_BYTES && !value.contains('\0');
        match rule {
            Rule::Fixed(spellings) => {
                if spellings.iter().chain([default]).any(|it| it.eq_ignore_ascii_case(&value)) {
                    return Ok(());
                }
                return Err(Error::unsupported(format!("{name} is always {default:?} here")));
            }
            Rule::Timeout if parse_timeout(&value).is_some() => {}
            Rule::Free if is_sane => {}
            Rule::Zone if is_sane && let Some(zone) = TimeZone::parse(&value) => {
                value = zone.name().to_owned();
            }
            Rule::Timeout | Rule::Free | Rule::Zone => {
                let message = format!("{name} cannot be {value:?}");
                return Err(Error::new(State::INVALID_PARAMETER_VALUE, message));
            }
        }
        self.values.insert((name, term), value);
        self.values.retain(|(other, its_term), _| other != name || *its_term <= term);
        Ok(())
    }

    /// Forgets the values that hold for `term` or less long.
    pub(super) fn end(&mut self, term: Term) {
        self.values.retain(|(_, its_term), _| *its_term < term);
    }

    /// Outside a block, the statements of one message are a transaction too. It is ended by [`Settings::end_implicit`].
    pub(super) fn begin_implicit(&mut self) {
        self.follow(&Step::Begin { is_read_only: false }, true);
    }

    pub(super) fn end_implicit(&mut self, is_kept: bool) {
        self.follow(&Step::Commit, is_kept);
    }

    /// Notes that `step` was taken. A transaction that ends and is not `is_kept` undoes its `SET TIME ZONE`.
    pub(super) fn follow(&mut self, step: &Step, is_kept: bool) {
        let keys = [Term::UntilReset, Term::Transaction].map(|term| (TIME_ZONE, term));
        let present = keys.map(|key| self.values.get(&key).cloned());
        let zones = &mut self.earlier_zones;
        let find = |name: &String| zones.iter().rposition(|(it, _)| it.as_ref() == Some(name));
        let restored = match step {
            Step::Begin { .. } if zones.is_empty() => return zones.push((None, present)),
            Step::Begin { .. } => return,
            Step::Savepoint(_) if zones.is_empty() => return,
            Step::Savepoint(name) => return zones.push((Some(name.clone()), present)),
            Step::Release(name) => return zones.truncate(find(name).unwrap_or(zones.len())),
            Step::RollbackTo(name) => {
                zones.truncate(find(name).map_or(0, |at| at + 1));
                zones.last().map(|(_, it)| it.clone())
            }
            Step::Commit | Step::Rollback => {
                let first = std::mem::take(zones).into_iter().next();
                first.filter(|_| !is_kept).map(|(_, [until_reset, _])| [until_reset, None])
            }
        };
        for (key, zone) in keys.into_iter().zip(restored.into_iter().flatten()) {
            self.values.remove(&key);
            self.values.extend(zone.map(|zone| (key, zone)));
        }
    }

    /// A setting's proper name, and its value.
    pub(super) fn get(&self, name: &str) -> Result<(&'static str, &str)> {
        find(name).map(|setting| self.entry(setting))
    }

    pub(super) fn all(&self) -> impl Iterator<Item = (&'static str, &str)> {
        SETTINGS.iter().map(|setting| self.entry(setting))
    }

    /// The settings of which the client is now to be told: all that are reported, and later those that change.
    pub(super) fn take_news(&mut self) -> Vec<(&'static str, String)> {
        let reported = SETTINGS.iter().filter(|it| it.is_reported).map(|it| self.entry(it));
        let changed =
            reported.filter(|(name, value)| self.told.get(name).is_none_or(|it| it != value));
        let news = Vec::from_iter(changed.map(|(name, value)| (name, value.to_owned())));
        self.told.extend(news.clone());
        news
    }

    /// Whoever sets this wants a guard, so whatever does not mean "off" is taken for "on".
    pub(super) fn is_read_only(&self) -> bool {
        let is_off = |value: &str| {
            ["off", "false", "f", "no", "n", "0"].iter().any(|it| it.eq_ignore_ascii_case(value))
        };
        !self.get(READ_ONLY).is_ok_and(|(_, value)| is_off(value))
    }

    pub(super) fn time_zone(&self) -> TimeZone {
        self.get(TIME_ZONE).ok().and_then(|(_, name)| TimeZone::parse(name)).unwrap_or_default()
    }

    /// The id under which writes are committed, if one has been set.
    pub(super) fn query_id(&self) -> Option<&str> {
        Some(self.get(QUERY_ID).ok()?.1).filter(|id| !id.is_empty())
    }

    pub(super) fn statement_timeout(&self) -> Option<Duration> {
        parse_timeout(self.get("statement_timeout").ok()?.1).filter(|limit| !limit.is_zero())
    }

    fn entry(&self, setting: &Setting) -> (&'static str, &str) {
        let value = self.values.iter().rfind(|((name, _), _)| *name == setting.name);
        (setting.name, value.map_or(setting.default, |(_, value)| value))
    }
}

fn find(name: &str) -> Result<&'static Setting> {
    let unknown = || Error::new(State::UNDEFINED_OBJECT, format!("there is no setting {name:?}"));
    SETTINGS.iter().find(|setting| setting.name.eq_ignore_ascii_case(name)).ok_or_else(unknown)
}

/// A bare number is milliseconds. As in Postgres, they must fit 31 bits.
fn parse_timeout(text: &str) -> Option<Duration> {
    let bare = text.parse().ok().map(Duration::from_millis);
    // The parser panics on some sums that overflow.
    let limit = bare.or_else(|| catch_unwind(|| humantime::parse_duration(text)).ok()?.ok())?;
    i32::try_from(limit.as_millis()).is_ok().then_some(limit)
}
