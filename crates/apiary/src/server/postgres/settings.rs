//! What `SET` and `SHOW` reach. These belong to the connection, and never to the engine.

use std::collections::BTreeMap;
use std::panic::catch_unwind;
use std::time::Duration;

use apiary_query::TimeZone;

use super::error::{Error, Result, State};
use super::savepoints::Savepoints;
use super::transaction::Step;

/// Drivers choose their SQL for `pg_catalog` by this.
const SERVER_VERSION: &str = "16.0";
const READ_ONLY: &str = "default_transaction_read_only";
pub(super) const QUERY_ID: &str = "apiary.query_id";
const MAX_VALUE_BYTES: usize = 256;
const TIME_ZONE: &str = "TimeZone";

enum Rule {
    /// It cannot be changed, but a client may ask for it under any of these other spellings.
    Fixed(&'static [&'static str]),
    /// Any value will do.
    Free,
    /// It cannot be changed, but any list of schemas that has the only one means the same.
    Path,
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
    use Rule::{Fixed, Free, Path, Timeout, Zone};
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
        setting("default_transaction_isolation", "read committed", Fixed(&["read uncommitted"])),
        setting(READ_ONLY, "off", Free),
        setting("extra_float_digits", "1", Free),
        setting("idle_in_transaction_session_timeout", "0", Free),
        setting("jit", "off", Free),
        setting("lock_timeout", "0", Free),
        setting("max_identifier_length", "63", Fixed(&[])),
        setting("max_index_keys", "32", Fixed(&[])),
        setting("search_path", "public", Path),
        setting("server_version_num", "160000", Fixed(&[])),
        setting("statement_timeout", "0", Timeout),
        setting("synchronous_commit", "on", Free),
        setting("transaction_isolation", "read committed", Fixed(&["read uncommitted"])),
        setting("work_mem", "4MB", Free),
        // These concern things that Apiary lacks, and tools set them unasked.
        setting("check_function_bodies", "on", Free),
        setting("default_transaction_deferrable", "off", Free),
        setting("geqo", "on", Free),
        setting("idle_session_timeout", "0", Free),
        setting("lc_messages", "C", Free),
        setting("lc_monetary", "C", Free),
        setting("plan_cache_mode", "auto", Free),
        setting("row_security", "on", Free),
        setting("tcp_keepalives_count", "0", Free),
        setting("tcp_keepalives_idle", "0", Free),
        setting("tcp_keepalives_interval", "0", Free),
        setting("tcp_user_timeout", "0", Free),
    ]
};

/// How long a value holds. Each hides those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Term {
    Connection,
    UntilReset,
    Transaction,
}

/// The zone that holds until it is reset, and that which holds for the transaction.
type Zones = [Option<String>; 2];

#[derive(Default)]
pub(super) struct Settings {
    values: BTreeMap<(&'static str, Term), String>,
    /// The zone that had been set when the open transaction began, and then at each of its savepoints.
    earlier_zones: Option<(Zones, Savepoints<Zones>)>,
    /// What the client was last told.
    told: BTreeMap<&'static str, String>,
}

impl Settings {
    /// Refuses what `SET` would. As in Postgres, a parameter of its own overrides one among the `options`.
    pub(super) fn at_startup(parameters: &BTreeMap<String, String>) -> Result<Settings> {
        let options = words_of(parameters.get("options").map_or("", String::as_str));
        let options = options.iter().filter(|it| *it != "-c").map(|option| {
            let setting = option.strip_prefix("-c").or(option.strip_prefix("--")).unwrap_or(option);
            let malformed = || format!("expected -c name=value among the options, not {option:?}");
            setting.split_once('=').ok_or_else(|| Error::new(State::SYNTAX_ERROR, malformed()))
        });
        let is_setting = |name: &str| {
            !matches!(name, "user" | "database" | "options" | "replication")
                && !name.starts_with("_pq_.")
        };
        let own = parameters.iter().filter(|(name, _)| is_setting(name));
        let mut settings = Settings::default();
        for setting in options.chain(own.map(|(name, value)| Ok((&**name, &**value)))) {
            let (name, value) = setting?;
            match &*name.replace('-', "_").to_lowercase() {
                // psql offers that of its terminal unasked. It is told ours, and goes by that.
                "client_encoding" => {}
                "transaction_read_only" => {
                    settings.set(READ_ONLY, Some(value), Term::Connection)?
                }
                name => settings.set(name, Some(value), Term::Connection)?,
            }
        }
        Ok(settings)
    }

    /// Sets a value, or with `None` puts it back to what it was at the start.
    pub(super) fn set(&mut self, name: &str, value: Option<&str>, term: Term) -> Result<()> {
        let Setting { name, default, rule, .. } = find(name)?;
        let at_start = self.values.get(&(*name, Term::Connection)).map_or(*default, String::as_str);
        let mut value = value.unwrap_or(at_start).to_owned();
        let is_sane = value.len() <= MAX_VALUE_BYTES && !value.contains('\0');
        let is_value =
            |it: &&str| it.replace(", ", ",").eq_ignore_ascii_case(&value.replace(", ", ","));
        match rule {
            Rule::Fixed(spellings) if spellings.iter().chain([default]).any(is_value) => {
                return Ok(());
            }
            Rule::Path
                if value
                    .split(',')
                    .any(|it| it.trim_matches([' ', '"']).eq_ignore_ascii_case(default)) =>
            {
                return Ok(());
            }
            Rule::Fixed(_) | Rule::Path => {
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
        let restored = match (step, &mut self.earlier_zones) {
            (Step::Begin { .. }, zones) => {
                zones.get_or_insert((present, Savepoints::default()));
                None
            }
            (_, None) => return,
            // The transaction has taken the same step, so these cannot fail.
            (Step::Savepoint(name), Some((_, later))) => return drop(later.add(name, present)),
            (Step::Release(name), Some((_, later))) => return drop(later.release(name)),
            (Step::RollbackTo(name), Some((_, later))) => later.return_to(name).ok().cloned(),
            (Step::Commit | Step::Rollback, zones) => {
                zones.take().filter(|_| !is_kept).map(|([until_reset, _], _)| [until_reset, None])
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

/// The words of a connection's `options`, in which a backslash keeps a space from ending one.
fn words_of(options: &str) -> Vec<String> {
    let (mut words, mut word, mut letters) = (Vec::new(), String::new(), options.chars());
    while let Some(letter) = letters.next() {
        match letter {
            '\\' => word.extend(letters.next()),
            _ if letter.is_whitespace() => words.push(std::mem::take(&mut word)),
            _ => word.push(letter),
        }
    }
    words.into_iter().chain([word]).filter(|it| !it.is_empty()).collect()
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
