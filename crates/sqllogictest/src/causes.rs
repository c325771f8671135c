//! The causes that no experiment can show, which were found by reading. They are in `causes.txt`.

use anyhow::{Context, Result};
use regex::{Regex, RegexBuilder};

pub(crate) struct Causes(Vec<Rule>);

struct Rule {
    cause: &'static str,
    outcome: Regex,
    sql: Regex,
}

impl Causes {
    pub(crate) fn load() -> Result<Causes> {
        let pattern = |text: &str| {
            RegexBuilder::new(text.trim()).case_insensitive(true).dot_matches_new_line(true).build()
        };
        let (mut rules, mut cause) = (Vec::new(), None);
        for line in include_str!("../causes.txt").lines() {
            if line.is_empty() || line.starts_with('#') {
                continue;
            }
            let Some(patterns) = line.strip_prefix("    ") else {
                cause = Some(line);
                continue;
            };
            let (outcome, sql) = patterns.split_once(" FOR ").unwrap_or((patterns, ""));
            let cause = cause.context("a pattern comes before any cause")?;
            rules.push(Rule {
                cause,
                outcome: pattern(&format!("^(?:{outcome})"))?,
                sql: pattern(sql)?,
            });
        }
        Ok(Causes(rules))
    }

    /// The first cause that is known for a query and its `outcome`, as a report prints that.
    pub(crate) fn of(&self, sql: &str, outcome: &str) -> Option<&'static str> {
        let applies = |rule: &&Rule| rule.outcome.is_match(outcome) && rule.sql.is_match(sql);
        self.0.iter().find(applies).map(|rule| rule.cause)
    }
}
