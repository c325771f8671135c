//! Reads the files of verdicts, whose format is described in `README.md`.

use std::collections::BTreeMap;
use std::sync::Arc;

/// All the files of one folder.
#[derive(Default)]
pub(super) struct Script {
    /// Statements for all three databases, before any verdict is tried.
    pub(super) setup: Vec<String>,
    pub(super) lines: Vec<Line>,
}

pub(super) struct Line {
    /// The file and the line's number.
    pub(super) place: String,
    pub(super) verdict: Verdict,
    pub(super) sql: String,
    /// One for each choice among the `{a;b}` of its SQL.
    pub(super) claims: Vec<Claim>,
}

#[derive(Clone)]
pub(super) struct Verdict {
    pub(super) kind: Kind,
    pub(super) judge: Judge,
}

#[derive(Clone, PartialEq)]
pub(super) enum Kind {
    Same,
    Strict,
    Partly,
    Refused,
    /// With the words in which `docs/sql.md` says so.
    Differs(String),
    Disputed,
    Unshared,
}

/// Whose answer is the right one.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Judge {
    Both,
    Postgres,
    DuckDb,
}

/// An expression or a query with a hole for each `$name`.
#[derive(Clone)]
pub(super) struct Claim {
    pub(super) sql: String,
    /// The text before, between and after the holes.
    pieces: Vec<String>,
    pub(super) holes: Vec<Arc<Values>>,
}

pub(super) struct Values {
    /// Each as an expression.
    pub(super) all: Vec<String>,
    /// Whether they have a type, and so can be a column as well as constants.
    pub(super) is_typed: bool,
}

/// For each hole of a claim, the index of a value.
pub(super) type Case = Vec<usize>;

impl Script {
    pub(super) fn read(folder: &str) -> Script {
        let entries = entries(folder);
        let (mut values, mut groups) = (BTreeMap::new(), BTreeMap::new());
        for Entry { place, word, rest } in &entries {
            let definition = || rest.split_once(" = ").unwrap_or_else(|| panic!("{place}: no ="));
            match word.as_str() {
                "values" => {
                    let (head, list) = definition();
                    let (name, sql_type) = head.split_once(' ').unwrap_or((head, ""));
                    let known = values.insert(name, Arc::new(Values::of(sql_type.trim(), list)));
                    assert!(known.is_none(), "{place}: ${name} is defined twice");
                }
                "group" => {
                    let (name, list) = definition();
                    groups.insert(format!("@{name}"), list);
                }
                _ => {}
            }
        }

        let mut script = Script::default();
        for Entry { place, word, rest } in &entries {
            match word.as_str() {
                "values" | "group" => {}
                "setup" => script.setup.push(rest.clone()),
                _ => {
                    let (verdict, sql) = Verdict::parse(word, rest)
                        .unwrap_or_else(|| panic!("{place}: {word} is not a verdict"));
                    let choices = match verdict.kind {
                        Kind::Unshared => sql.split(' ').map(|it| format!("{it}()")).collect(),
                        _ => choices(sql, &groups),
                    };
                    let claims = choices.into_iter().map(|sql| Claim::of(sql, &values)).collect();
                    script.lines.push(Line {
                        place: place.clone(),
                        verdict,
                        sql: sql.into(),
                        claims,
                    });
                }
            }
        }
        script
    }
}

/// A line of a file, with the indented lines that follow it.
struct Entry {
    place: String,
    word: String,
    rest: String,
}

fn entries(folder: &str) -> Vec<Entry> {
    let mut paths: Vec<_> =
        std::fs::read_dir(folder).unwrap().map(|it| it.unwrap().path()).collect();
    paths.retain(|path| path.extension().is_some_and(|it| it == "txt"));
    paths.sort();
    let mut entries: Vec<Entry> = Vec::new();
    for path in paths {
        let name = path.file_name().unwrap().display();
        for (line, number) in std::fs::read_to_string(&path).unwrap().lines().zip(1..) {
            if line.trim().is_empty() || line.starts_with('#') {
                continue;
            }
            match line.split_once(' ').unwrap_or((line, "")) {
                ("", more) => entries.last_mut().unwrap().rest += &format!(" {}", more.trim()),
                (word, rest) => entries.push(Entry {
                    place: format!("{name}:{number}"),
                    word: word.into(),
                    rest: rest.trim().into(),
                }),
            }
        }
    }
    entries
}

/// `sql` with each `{a;b}` replaced by one of its parts, in every way.
fn choices(sql: &str, groups: &BTreeMap<String, &str>) -> Vec<String> {
    for (close, _) in sql.match_indices('}') {
        let Some(open) = sql[..close].rfind('{') else { continue };
        let inside = &sql[open + 1..close];
        if inside.contains(';') || groups.contains_key(inside) {
            let parts = inside.split(';').map(|it| groups.get(it).copied().unwrap_or(it));
            let parts = parts.flat_map(|it| it.split(';')).map(str::trim);
            let chosen = parts.map(|part| [&sql[..open], part, &sql[close + 1..]].concat());
            return chosen.flat_map(|sql| choices(&sql, groups)).collect();
        }
    }
    vec![sql.to_owned()]
}

impl Verdict {
    fn parse<'a>(word: &str, mut sql: &'a str) -> Option<(Verdict, &'a str)> {
        let (word, judge) = match word.split_once(':') {
            None => (word, Judge::Both),
            Some((word, "postgres")) => (word, Judge::Postgres),
            Some((word, "duckdb")) => (word, Judge::DuckDb),
            Some(_) => return None,
        };
        let kind = match word {
            "same" => Kind::Same,
            "strict" => Kind::Strict,
            "partly" => Kind::Partly,
            "refused" => Kind::Refused,
            "disputed" => Kind::Disputed,
            "unshared" => Kind::Unshared,
            "differs" => {
                let (words, rest) = sql.strip_prefix('"')?.split_once('"')?;
                sql = rest.trim();
                Kind::Differs(words.into())
            }
            _ => return None,
        };
        Some((Verdict { kind, judge }, sql))
    }
}

impl Values {
    fn of(sql_type: &str, list: &str) -> Values {
        let values = list.split(';').map(str::trim);
        let all = match sql_type {
            "" => values.map(String::from).collect(),
            "typed" => values.map(|value| format!("({value})")).collect(),
            _ => values.map(|value| format!("CAST({value} AS {sql_type})")).collect(),
        };
        Values { all, is_typed: !sql_type.is_empty() }
    }
}

impl Claim {
    fn of(sql: String, values: &BTreeMap<&str, Arc<Values>>) -> Claim {
        let mut parts = sql.split('$');
        let (mut pieces, mut holes) = (vec![parts.next().unwrap().to_owned()], Vec::new());
        for part in parts {
            let rest = part.trim_start_matches(|it: char| it.is_ascii_lowercase() || it == '_');
            match &part[..part.len() - rest.len()] {
                "" => *pieces.last_mut().unwrap() += &format!("${rest}"),
                name => {
                    let known = values.get(name).unwrap_or_else(|| panic!("{sql}: no ${name}"));
                    holes.push(Arc::clone(known));
                    pieces.push(rest.to_owned());
                }
            }
        }
        Claim { sql, pieces, holes }
    }

    pub(super) fn is_query(&self) -> bool {
        ["SELECT ", "WITH ", "VALUES ", "(SELECT "].iter().any(|it| self.sql.starts_with(it))
    }

    /// Every way to fill the holes.
    pub(super) fn cases(&self) -> Vec<Case> {
        self.holes.iter().fold(vec![Vec::new()], |cases, hole| {
            let longer = |case: &Case, index| [&case[..], &[index]].concat();
            cases.iter().flat_map(|case| (0..hole.all.len()).map(|it| longer(case, it))).collect()
        })
    }

    /// The SQL of a case, with the column `cN` in each hole `N` that is among `columns`.
    pub(super) fn filled(&self, case: &Case, columns: &[usize]) -> String {
        let mut sql = self.pieces[0].clone();
        for (hole, piece) in self.pieces[1..].iter().enumerate() {
            match columns.contains(&hole) {
                true => sql += &format!("c{hole}"),
                false => sql += self.value(case, hole),
            }
            sql += piece;
        }
        sql
    }

    pub(super) fn value(&self, case: &Case, hole: usize) -> &str {
        &self.holes[hole].all[case[hole]]
    }
}
