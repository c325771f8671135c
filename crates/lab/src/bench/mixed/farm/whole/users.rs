//! The farm's users. Each question has fresh parameters, and goes to a board that is drawn at random.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::bench::farm::{HISTORY, Millis};
use crate::bench::mixed::PANELS;
use crate::bench::mixed::corpus::{Entry, Parameters};
use crate::bench::questions::{Class, Query, Question};
use crate::bench::users::{Habits, light_class};

/// The corpus by class, and what has been drawn from it.
pub(super) struct Questions {
    entries: BTreeMap<Class, Vec<Entry>>,
    since: Millis,
    /// The spelling and the class of each query, which a dashboard does not keep.
    origins: Mutex<HashMap<String, (&'static str, Class)>>,
}

impl Questions {
    /// They will be about the times from `since` on.
    pub(super) fn of(corpus: Vec<Entry>, since: Millis) -> Result<Arc<Questions>> {
        let (mut entries, mut rng) = (BTreeMap::<_, Vec<_>>::new(), ChaCha8Rng::seed_from_u64(0));
        for entry in corpus {
            let parameters = Parameters::draw(&entry, since, HISTORY.end, &mut rng);
            entry.spellings.iter().try_for_each(|it| it.query(&parameters).map(drop))?;
            entries.entry(entry.class).or_default().push(entry);
        }
        for class in [Class::LookUp, Class::Routine, Class::Value, Class::Scan] {
            ensure!(
                entries.contains_key(&class),
                "the corpus has no question of the class {class}"
            );
        }
        Ok(Arc::new(Questions { entries, since, origins: Mutex::default() }))
    }

    /// The name of the spelling from which `query` was drawn, and its class.
    pub(super) fn origin(&self, query: &Query) -> (&'static str, Class) {
        self.origins.lock()[&query.sql]
    }

    pub(super) fn draw(&self, class: Class, rng: &mut ChaCha8Rng, now: Millis) -> Question {
        if class == Class::Dashboard {
            let panels = (0..PANELS).flat_map(|_| {
                self.draw(if rng.random() { Class::LookUp } else { Class::Routine }, rng, now)
                    .queries
            });
            return Question { class, shape: "dashboard", queries: panels.collect() };
        }
        let entry = self.entries[&class].choose(rng).expect("each class has questions");
        let spelling = entry.spellings.choose(rng).expect("each question has a spelling");
        let query = spelling.query(&Parameters::draw(entry, self.since, now, rng));
        let query = query.expect("each spelling has been filled in once before");
        self.origins.lock().insert(query.sql.clone(), (spelling.name, class));
        Question { class, shape: spelling.name, queries: vec![query] }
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
