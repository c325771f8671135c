//! The farm's questions and its users. Each question has fresh parameters, and goes to a board that is drawn at random.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::script::{Act, Script};
use crate::bench::farm::{HISTORY, Millis, READINGS};
use crate::bench::mixed::PANELS;
use crate::bench::mixed::corpus::{Entry, Parameters, Spelling};
use crate::bench::mixed::data::Data;
use crate::bench::questions::{Class, Query, Question};
use crate::bench::users::{Habits, light_class};

/// The span of a look-up of the latest rows.
const LATEST: Range<Millis> = HISTORY.end..Millis::MAX;

/// The corpus by class, and what has been drawn from it.
pub(super) struct Questions {
    entries: BTreeMap<Class, Vec<Entry>>,
    /// The readings that no question may name.
    unkept: Vec<&'static str>,
    since: Millis,
    /// From when the history has its real density. A period that fits after this is put there.
    pub(super) dense_from: Millis,
    /// The spelling and the class of each query, which a dashboard does not keep.
    origins: Mutex<HashMap<String, (&'static str, Class)>>,
}

impl Questions {
    /// Those of the `script`'s corpus that `data` can answer. A short history stands for the six months, and each
    /// scan's period is shortened to match. So a board has the same part of its share to read.
    pub(super) fn read(script: &Script, data: &Data, dense_from: Millis) -> Result<Arc<Questions>> {
        let usual = ["tuning.sql", "farm.sql", "unseen.sql"];
        let files = if script.held_out { &["farm-held-out.sql"][..] } else { &usual };
        let (since, unkept) = (data.history.start, data.unkept.clone());
        let (entries, origins) = Default::default();
        let mut questions = Questions { entries, unkept, since, dense_from, origins };
        let part = (HISTORY.end - since) as f64 / (HISTORY.end - HISTORY.start) as f64;
        let mut rng = ChaCha8Rng::seed_from_u64(0);
        for mut entry in script.corpus.read_or(files)? {
            let parameters = Parameters::draw(&entry, since, HISTORY.end, &mut rng);
            entry.spellings.iter().try_for_each(|it| it.query(&parameters).map(drop))?;
            entry.spellings.retain(|it| {
                questions.can_ask(it) && (!script.is_padded || it.has_an_end_for(READINGS))
            });
            let entry =
                if entry.class == Class::Scan { entry.with_period_times(part) } else { entry };
            if !entry.spellings.is_empty() {
                questions.entries.entry(entry.class).or_default().push(entry);
            }
        }
        if script.acts.iter().any(|&act| act.has_users() || act == Act::Bill) {
            for class in [Class::LookUp, Class::Routine, Class::Value, Class::Scan] {
                let has_some = questions.entries.contains_key(&class);
                ensure!(has_some, "the corpus has no question of the class {class}");
            }
        }
        Ok(Arc::new(questions))
    }

    pub(super) fn can_ask(&self, spelling: &Spelling) -> bool {
        !self.unkept.iter().any(|name| spelling.mentions(name))
    }

    pub(super) fn of_class(&self, class: Class) -> &[Entry] {
        self.entries.get(&class).map_or(&[], Vec::as_slice)
    }

    /// The name of the spelling from which `query` was drawn, and its class.
    pub(super) fn origin(&self, query: &Query) -> (&'static str, Class) {
        self.origins.lock()[&query.sql]
    }

    pub(super) fn draw(&self, class: Class, rng: &mut ChaCha8Rng, now: Millis) -> Question {
        let mut draw_one = |_| {
            let panel = if rng.random() { Class::LookUp } else { Class::Routine };
            let entries = self.of_class(if class == Class::Dashboard { panel } else { class });
            entries.choose(rng).expect("each class has questions")
        };
        let entries = (0..if class == Class::Dashboard { PANELS } else { 1 }).map(&mut draw_one);
        self.question(&Vec::from_iter(entries), rng, now)
    }

    /// One question in any of its spellings, or a dashboard of several.
    pub(super) fn question(
        &self,
        entries: &[&Entry],
        rng: &mut ChaCha8Rng,
        now: Millis,
    ) -> Question {
        let mut question =
            Question { class: Class::Dashboard, shape: "dashboard", queries: vec![] };
        for entry in entries {
            let spelling = entry.spellings.choose(rng).expect("each question has a spelling");
            question.queries.push(self.fill(entry, spelling, rng, now));
            if entries.len() == 1 {
                (question.class, question.shape) = (entry.class, spelling.name);
            }
        }
        question
    }

    /// A spelling with fresh parameters that end by `now`.
    pub(super) fn fill(
        &self,
        entry: &Entry,
        spelling: &Spelling,
        rng: &mut ChaCha8Rng,
        now: Millis,
    ) -> Query {
        let parameters = Parameters::draw_recent(entry, self.since, self.dense_from, now, rng);
        let query = spelling.query(&parameters).expect("each spelling has been filled in before");
        self.origins.lock().insert(query.sql.clone(), (spelling.name, entry.class));
        let is_latest = entry.class == Class::LookUp && spelling.is_about_now();
        let span = if is_latest { Some(LATEST) } else { spelling.span(&parameters) };
        Query { span: span.unwrap_or(query.span), ..query }
    }
}

pub(super) struct User {
    pub(super) questions: Arc<Questions>,
    pub(super) boards: usize,
    /// A user who does not think runs scans back to back.
    pub(super) think: Option<Duration>,
}

impl Habits for User {
    fn think(&self) -> Option<Duration> {
        self.think
    }

    fn next(&mut self, rng: &mut ChaCha8Rng, now: Millis) -> Question {
        let class = match self.think {
            None => Class::Scan,
            Some(_) if rng.random_ratio(1, 4) => Class::Value,
            Some(_) => light_class(rng),
        };
        self.questions.draw(class, rng, now)
    }

    fn seat(&self, _own: usize, rng: &mut ChaCha8Rng) -> usize {
        rng.random_range(0..self.boards)
    }
}
