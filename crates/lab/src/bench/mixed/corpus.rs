//! The corpus: questions that were written by people who knew only the schemas, each in a few
//! spellings. `corpus/README.md` has the format.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use rand::Rng;
use rand::seq::IndexedRandom;

use super::data::{KINDS, device};
use super::text;
use crate::bench::farm::{CROPS, DAY, Millis, SECOND, SENSORS, SHEDS, popular_field, sensor_name};
use crate::bench::questions::{Class, Query};

/// Which questions to ask.
#[derive(Clone, Debug, clap::Args)]
pub(super) struct CorpusArgs {
    /// Files of questions [default: corpus/tuning.sql, and for a farm also farm.sql and unseen.sql]
    #[arg(id = "corpus", long = "corpus", value_name = "FILE")]
    files: Vec<PathBuf>,
    /// Only the questions whose names contain this
    #[arg(long)]
    only: Option<String>,
}

/// One thing that somebody wants to know.
#[derive(Debug, Clone)]
pub(super) struct Entry {
    pub(super) name: &'static str,
    pub(super) class: Class,
    /// How long the time from `{from}` to `{to}` may be.
    period: Range<Millis>,
    pub(super) spellings: Vec<Spelling>,
}

#[derive(Debug, Clone)]
pub(super) struct Spelling {
    /// The question's, and its own number.
    pub(super) name: &'static str,
    sql: &'static str,
    for_duckdb: Option<&'static str>,
}

impl Entry {
    /// The same question about a period that is `factor` times as long.
    pub(super) fn with_period_times(self, factor: f64) -> Entry {
        let scale = |length: Millis| (length as f64 * factor) as Millis;
        Entry { period: scale(self.period.start)..scale(self.period.end), ..self }
    }
}

impl CorpusArgs {
    pub(super) fn read(&self) -> Result<Vec<Entry>> {
        self.read_or(&["tuning.sql"])
    }

    /// The same, with other files of `corpus/` as the default: those of these `names` that it has.
    pub(super) fn read_or(&self, names: &[&str]) -> Result<Vec<Entry>> {
        let folder = xtask::workspace_root().join("crates/lab/corpus");
        let defaults = names.iter().map(|name| folder.join(name));
        let defaults = Vec::from_iter(defaults.filter(|file| file.exists()));
        let mut entries = Vec::new();
        for file in if self.files.is_empty() { &defaults } else { &self.files } {
            let read = || parse(std::fs::read_to_string(file)?.leak());
            entries.extend(read().with_context(|| format!("reading {}", file.display()))?);
        }
        entries.retain(|entry| self.only.as_ref().is_none_or(|only| entry.name.contains(only)));
        ensure!(!entries.is_empty(), "there are no such questions");
        Ok(entries)
    }
}

pub(super) fn parse(corpus: &'static str) -> Result<Vec<Entry>> {
    let entry = |text: &'static str| {
        let (name, rest) = text.split_once('\n').unwrap_or((text, ""));
        parse_entry(name.trim(), rest).with_context(|| format!("in the question {name}"))
    };
    corpus.split("-- question:").skip(1).map(entry).collect()
}

fn parse_entry(name: &'static str, text: &'static str) -> Result<Entry> {
    let header = |key| text.lines().find_map(|line| line.strip_prefix(key)).map(str::trim);
    let classes = [Class::LookUp, Class::Routine, Class::Value, Class::Scan];
    let class = classes.into_iter().find(|it| header("-- class:") == Some(&it.to_string()));
    let period = header("-- period:").unwrap_or("1d..1d");
    let (least, most) = period.split_once("..").context("a period is written 1h..2d")?;
    let millis = |text| anyhow::Ok(humantime::parse_duration(text)?.as_millis() as Millis);

    let mut spellings = Vec::<Spelling>::new();
    for statement in text.split(";\n") {
        let comments = statement.split_inclusive('\n').take_while(|line| is_comment(line));
        let (comments, sql) = statement.split_at(comments.map(str::len).sum());
        if comments.lines().any(|line| line.trim() == "-- duckdb") {
            spellings.last_mut().context("it begins with DuckDB's")?.for_duckdb = Some(sql);
        } else if !sql.is_empty() {
            let name = format!("{name}/{}", spellings.len() + 1).leak();
            spellings.push(Spelling { name, sql, for_duckdb: None });
        }
    }
    ensure!(!spellings.is_empty(), "it has no SQL");
    let class = class.context("it has no class")?;
    Ok(Entry { name, class, period: millis(least)?..millis(most)?, spellings })
}

fn is_comment(line: &str) -> bool {
    line.trim().is_empty() || line.starts_with("--")
}

/// What stands in the braces of one question, the same for each of its spellings.
#[derive(Clone)]
pub(super) struct Parameters {
    values: BTreeMap<&'static str, String>,
    /// Where each number lies in its range.
    fraction: f64,
    range: Range<Millis>,
    /// The start of `{day}`.
    day: Millis,
}

impl Parameters {
    /// Half of all periods end now, and the rest anywhere. None is longer than the history.
    pub(super) fn draw(entry: &Entry, since: Millis, now: Millis, rng: &mut impl Rng) -> Self {
        Self::draw_recent(entry, since, since, now, rng)
    }

    /// The same, but a period that fits after `recent` is put there, and so is its `{day}`.
    pub(super) fn draw_recent(
        entry: &Entry,
        since: Millis,
        recent: Millis,
        now: Millis,
        rng: &mut impl Rng,
    ) -> Self {
        let length = rng.random_range(entry.period.start..=entry.period.end).min(now - since);
        let since = if length <= now - recent { recent } else { since };
        let to = if rng.random() { now } else { rng.random_range(since + length..=now) };
        let shed = rng.random_range(0..SHEDS as usize);
        let day = rng.random_range(since..=now) / DAY * DAY;
        let mut values = BTreeMap::from([
            ("now", text(now / SECOND * SECOND)),
            ("day", date(day)),
            ("field", popular_field(rng).to_string()),
            ("other_field", popular_field(rng).to_string()),
            ("sensor", sensor_name(rng.random_range(0..SENSORS))),
            ("other_sensor", sensor_name(rng.random_range(0..SENSORS))),
            ("shed", shed.to_string()),
            ("crop", CROPS.choose(rng).expect("there are crops").to_string()),
        ]);
        values.extend(
            (0..).zip(KINDS).map(|(at, (kind, _))| (kind, device(shed * KINDS.len() + at))),
        );
        Parameters { values, fraction: rng.random(), range: 0..0, day }.over(to - length..to)
    }

    fn over(mut self, Range { start, end }: Range<Millis>) -> Parameters {
        let (from, to) = (start / SECOND * SECOND, end / SECOND * SECOND);
        self.values.extend([
            ("from", text(from)),
            ("to", text(to)),
            ("from_day", date(from)),
            ("to_day", date(to + DAY)),
        ]);
        Parameters { range: from..to, ..self }
    }

    /// These, with the times of `other`.
    pub(super) fn with_range_of(&self, other: &Parameters) -> Parameters {
        let mut these = self.clone().over(other.range.clone());
        these.values.insert("day", date(other.day));
        Parameters { day: other.day, ..these }
    }

    /// These, with the range a tenth of its length later, as when "the last ten days" is asked again
    /// the next day; or earlier, if it would then end after `now`.
    pub(super) fn moved(&self, now: Millis) -> Parameters {
        let Range { start, end } = self.range;
        let step = (end - start) / 10;
        let step = if end + step <= now { step } else { -step };
        self.clone().over(start + step..end + step)
    }

    fn fill(&self, template: &str) -> Result<String> {
        let mut pieces = template.trim().split('{');
        let mut sql = pieces.next().unwrap_or_default().to_owned();
        for piece in pieces {
            let (name, rest) = piece.split_once('}').context("a brace is not closed")?;
            sql += &match (self.values.get(name), name.split_once("..")) {
                (Some(value), _) => value.clone(),
                (None, Some((least, most))) => {
                    let decimals = least.split_once('.').map_or(0, |(_, digits)| digits.len());
                    let (least, most) = (least.parse::<f64>()?, most.parse::<f64>()?);
                    format!("{:.decimals$}", least + (most - least) * self.fraction)
                }
                (None, None) => bail!("there is no parameter {{{name}}}"),
            };
            sql += rest;
        }
        Ok(sql)
    }
}

fn date(time: Millis) -> String {
    text(time)[..10].to_owned()
}

impl Spelling {
    pub(super) fn query(&self, parameters: &Parameters) -> Result<Query> {
        let fill = |template| parameters.fill(template).context(self.name);
        let for_duckdb = self.for_duckdb.map(fill).transpose()?;
        Ok(Query { for_duckdb, ..Query::plain(fill(self.sql)?) })
    }

    /// Whether its braces name an end of time for each mention of `table`, as far as counting tells.
    pub(super) fn has_an_end_for(&self, table: &str) -> bool {
        let count = |text: &str| self.sql.matches(text).count();
        let ends: usize = ["{now}", "{to}", "{to_day}", "{day}"].map(count).iter().sum();
        ends >= count(&format!("FROM {table}")) + count(&format!("JOIN {table}"))
    }

    /// Whether it has `name` as a word.
    pub(super) fn mentions(&self, name: &str) -> bool {
        self.sql.split(|it: char| !it.is_alphanumeric() && it != '_').any(|word| word == name)
    }

    /// Whether the only time in its braces is the present.
    pub(super) fn is_about_now(&self) -> bool {
        self.sql.contains("{now}")
            && !["{from", "{to", "{day}"].iter().any(|it| self.sql.contains(it))
    }

    /// The times between its braces, if they name a start. Its SQL may reach further.
    pub(super) fn span(&self, Parameters { range, day, .. }: &Parameters) -> Option<Range<Millis>> {
        let named = |times: [(&'static str, Millis); 3]| {
            times.into_iter().filter(|(brace, _)| self.sql.contains(brace)).map(|(_, time)| time)
        };
        let (from_day, to_day) = (range.start / DAY * DAY, range.end / DAY * DAY + DAY);
        let start = named([("{from}", range.start), ("{from_day}", from_day), ("{day}", *day)]);
        let end = named([("{to}", range.end), ("{to_day}", to_day), ("{day}", day + DAY)]);
        Some(start.min()?..end.max().filter(|_| !self.sql.contains("{now}"))?)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;
    use crate::bench::farm::HISTORY;

    #[test]
    fn the_spellings_of_a_question_share_its_parameters() {
        let corpus = "-- Anything.\n-- question: dry\n-- class: value\n-- period: 1h..2h\n\
                      SELECT {field}, {10.0..20.0}\n-- Why.\n, '{from}';\n\n\
                      SELECT 2;\n-- duckdb\nSELECT {field}, {10.0..20.0}\n-- Why.\n, '{from}';\n";
        let [entry] = &parse(corpus).unwrap()[..] else { panic!("there is one question") };
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let parameters = Parameters::draw(entry, HISTORY.start, HISTORY.end, &mut rng);
        let [first, second] = [0, 1].map(|at| entry.spellings[at].query(&parameters).unwrap());
        assert_eq!((entry.class, entry.spellings[1].name), (Class::Value, "dry/2"));
        assert_eq!((&*second.sql, second.for_duckdb), ("SELECT 2", Some(first.sql.clone())));
        assert!(!first.sql.contains('{') && first.sql.contains("'2026-"), "{}", first.sql);
    }

    #[test]
    fn each_mention_of_a_table_needs_an_end_of_its_own() {
        let has_an_end = |sql| Spelling { name: "", sql, for_duckdb: None }.has_an_end_for("t");
        assert!(has_an_end("FROM t WHERE ts < '{to}'") && has_an_end("FROM other"));
        assert!(!has_an_end("FROM t WHERE ts > '{from}'"));
        assert!(!has_an_end("FROM t JOIN (FROM t WHERE ts <= '{now}') USING (ts)"));
    }
}
