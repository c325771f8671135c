//! Where the time of the typical light question went, and that of the slowest.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use super::super::samples::median;
use super::{cell, seconds};
use crate::bench::engine::Exchange;
use crate::bench::questions::Class;
use crate::bench::users::Visit;

/// Of `Server-Timing`.
const PARTS: [&str; 9] =
    ["queue", "ledger", "plan", "swarm", "preempted", "disk", "fetch", "core", "cpu"];
/// Each begins and ends at these percentiles of the waits.
const GROUPS: [(&str, usize, usize); 3] =
    [("the middle fifth", 40, 60), ("the slowest twentieth", 95, 100), ("the slowest 1%", 99, 100)];

#[derive(Serialize)]
pub(super) struct Light(Vec<Group>);

/// Medians of some questions that were answered, in seconds.
#[derive(Serialize)]
struct Group {
    class: Class,
    name: &'static str,
    count: usize,
    wait_s: f64,
    parts_s: BTreeMap<&'static str, f64>,
}

impl Light {
    pub(super) fn of(visits: &[Visit]) -> Light {
        let mut groups = Vec::new();
        for class in [Class::LookUp, Class::Routine, Class::Value, Class::Dashboard] {
            let answered = visits.iter().filter(|it| it.class == class && it.wait().is_some());
            // A dashboard waits for its slowest panel.
            let slowest = answered.filter_map(|it| it.exchanges.iter().max_by_key(|it| it.wait));
            let mut all = Vec::from_iter(slowest);
            all.sort_by_key(|it| it.wait);
            for (name, from, to) in GROUPS.into_iter().filter(|_| !all.is_empty()) {
                let some = &all[all.len() * from / 100..(all.len() * to).div_ceil(100)];
                groups.push(Group::of(class, name, some));
            }
        }
        Light(groups)
    }
}

impl Group {
    fn of(class: Class, name: &'static str, answers: &[&Exchange]) -> Group {
        // A part that took no time may be left out of the header.
        let is_known = |part: &&str| answers.iter().any(|it| seconds(it, part).is_some());
        let typical = |part| median(answers.iter().map(|it| seconds(it, part).unwrap_or(0.0)));
        Group {
            class,
            name,
            count: answers.len(),
            wait_s: median(answers.iter().map(|it| it.wait.as_secs_f64())),
            parts_s: PARTS.into_iter().filter(is_known).map(|part| (part, typical(part))).collect(),
        }
    }
}

impl fmt::Display for Light {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        if !self.0.is_empty() {
            let parts = PARTS.map(|it| format!("{it:>10}")).concat();
            writeln!(out, "\n{:38}   n    wait{parts}", "where a light question's time went, s")?;
        }
        for Group { class, name, count, wait_s, parts_s } in &self.0 {
            let parts = PARTS.map(|it| cell(parts_s.get(it).copied(), 10, 2)).concat();
            writeln!(out, "  {class:9} {name:26}{count:4} {wait_s:7.2}{}", parts.trim_end())?;
        }
        Ok(())
    }
}
