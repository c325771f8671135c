//! What a query learnt while it was planned, noted so that another node can plan it the same way.
//!
//! Given the snapshots, planning is a pure function but for the steps that run a part of the query
//! or ask the store: those may time out, or find something else a moment later. Each such step has a
//! key. The node that takes the query runs it and notes the outcome, and a task reads the note.
//!
//! It also notes which rewrites changed nothing. Finding that out can take a look at every file of a scan.

use std::collections::BTreeMap;

use datafusion::common::{DataFusionError, Result, internal_datafusion_err};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// The outcome of each step, by the hash of its key. `None` is for one that found nothing.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Notes(BTreeMap<[u8; 16], Option<Vec<u8>>>);

#[derive(Debug)]
pub enum Facts {
    /// Steps are run.
    Learning(Mutex<Notes>),
    /// No step is run. One that has no note finds nothing.
    Recalling(Notes),
}

impl Default for Facts {
    fn default() -> Facts {
        Facts::Learning(Mutex::default())
    }
}

impl Facts {
    pub(super) async fn learn<T: Serialize + DeserializeOwned>(
        &self,
        key: &str,
        step: impl Future<Output = Result<Option<T>>>,
    ) -> Result<Option<T>> {
        match self {
            Facts::Recalling(_) => self.recall(key),
            Facts::Learning(_) => {
                let outcome = step.await?;
                self.note(key, outcome.as_ref())?;
                Ok(outcome)
            }
        }
    }

    /// The outcome of `rewrite`, which is pure but may be slow. A task skips it if it is known to change nothing.
    pub(super) async fn unless_fruitless<T>(
        &self,
        key: &str,
        rewrite: impl Future<Output = Result<Option<T>>>,
    ) -> Result<Option<T>> {
        if self.recall::<()>(key)?.is_some() {
            return Ok(None);
        }
        let outcome = rewrite.await?;
        self.note(key, outcome.is_none().then_some(&()))?;
        Ok(outcome)
    }

    fn recall<T: DeserializeOwned>(&self, key: &str) -> Result<Option<T>> {
        let Facts::Recalling(Notes(notes)) = self else { return Ok(None) };
        let note = notes.get(&hash(key)).and_then(Option::as_deref);
        note.map(postcard::from_bytes).transpose().map_err(unfit)
    }

    fn note(&self, key: &str, outcome: Option<&impl Serialize>) -> Result<()> {
        let Facts::Learning(notes) = self else { return Ok(()) };
        let (key, note) = (hash(key), outcome.map(postcard::to_stdvec).transpose().map_err(unfit)?);
        // Different steps may print alike. Then a task must take neither for the other.
        let Notes(notes) = &mut *notes.lock();
        let is_ambiguous = notes.get(&key).is_some_and(|earlier| *earlier != note);
        notes.insert(key, note.filter(|_| !is_ambiguous));
        Ok(())
    }

    pub fn notes(&self) -> Notes {
        match self {
            Facts::Learning(notes) => notes.lock().clone(),
            Facts::Recalling(notes) => notes.clone(),
        }
    }
}

fn hash(key: &str) -> [u8; 16] {
    *blake3::hash(key.as_bytes()).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

fn unfit(error: postcard::Error) -> DataFusionError {
    internal_datafusion_err!("a fact of planning cannot travel: {error}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_task_recalls_what_was_learnt_unless_two_steps_of_one_key_disagreed() {
        let facts = Facts::default();
        for (key, value) in [("a", 1), ("a", 1), ("b", 2), ("b", 3), ("b", 2)] {
            assert_eq!(facts.learn(key, async { Ok(Some(value)) }).await.unwrap(), Some(value));
        }
        let facts = Facts::Recalling(facts.notes());
        for (key, expected) in [("a", Some(1)), ("b", None), ("c", None)] {
            assert_eq!(facts.learn(key, async { unreachable!() }).await.unwrap(), expected);
        }
    }

    #[tokio::test]
    async fn a_task_skips_only_a_rewrite_that_never_changed_anything() {
        let facts = Facts::default();
        for (key, outcome) in
            [("a", None), ("b", Some(1)), ("c", None), ("c", Some(1)), ("c", None)]
        {
            assert_eq!(facts.unless_fruitless(key, async { Ok(outcome) }).await.unwrap(), outcome);
        }
        let facts = Facts::Recalling(facts.notes());
        for (key, expected) in [("a", None), ("b", Some(2)), ("c", Some(2)), ("d", Some(2))] {
            assert_eq!(facts.unless_fruitless(key, async { Ok(Some(2)) }).await.unwrap(), expected);
        }
    }
}
