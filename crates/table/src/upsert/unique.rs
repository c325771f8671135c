//! Making sure that rows which are stored already have unique keys, and so giving a table a primary key.
//!
//! The node that was asked examines the table, and then the files that have come meanwhile. Under steady
//! ingest there are always more, so the committer examines the last few itself, in the state on which it
//! builds the version that adds the key. From that version on it refuses writes that ignore the key.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use arrow::compute::concat_batches;

use super::OnMatch;
use super::check::KeyCheck;
use super::merge::collapse;
use super::ranges::KeyRanges;
use super::search::{Searcher, Sought};
use crate::commit::commit_request::Operation;
use crate::ledger::{Files, Outcome};
use crate::rewrite::Party;
use crate::table::Table;
use crate::transaction::Intent;
use crate::{
    Alteration, DataFile, Error, IdempotencyKey, NewKey, Result, Snapshot, Tables, Version,
};

/// Keys are looked for this part of a writer's memory at a time.
const CHUNKS_PER_WRITER: usize = 8;
/// What is written during a round that is no longer can be left to the committer.
const SHORT_ROUND: Duration = Duration::from_secs(2);
const MOST_ROUNDS: usize = 30;

impl Searcher {
    /// Fails with [`Error::DuplicateKey`] if a row of `some` has the key of another row of `all`, which
    /// must include them. Returns the ranges of their keys.
    pub(crate) async fn check_unique(
        &self,
        some: &[Arc<DataFile>],
        all: &[Arc<DataFile>],
    ) -> Result<KeyRanges> {
        let (env, schema) = (self.ledger.bucket.env(), self.key.schema(&self.definition));
        let chunk_bytes = self.common.memory().writer_bytes() / CHUNKS_PER_WRITER;
        let (mut chunks, mut ranges) =
            (self.chunks(some, &schema, chunk_bytes), KeyRanges::default());
        while let Some(rows) = chunks.next().await? {
            let key = self.key.clone();
            let prepare = move || {
                let sought = Sought::new(collapse(&key, &OnMatch::Fail, rows)?.1);
                ranges.extend(&sought.ranges);
                Result::Ok((Arc::new(sought), ranges))
            };
            let sought;
            (sought, ranges) = env.compute(prepare).await?;
            // Each row finds itself, and nothing else should have its key.
            let (hits, key, schema) =
                (self.find(all, &sought, &schema).await?, self.key.clone(), schema.clone());
            let compare = move || {
                let found = concat_batches(&schema, hits.iter().map(|it| &it.rows));
                collapse(&key, &OnMatch::Fail, found.map_err(Error::internal)?).map(drop)
            };
            env.compute(compare).await?;
        }
        Ok(ranges)
    }
}

impl Tables {
    /// Gives the table of which `snapshot` is a version a primary key, while writes go on. No row changes:
    /// it fails with [`Error::DuplicateKey`] if two have the same key, and [`Error::InvalidRows`] for a NULL.
    pub async fn add_primary_key(
        &self,
        snapshot: &Snapshot,
        new_key: &NewKey,
        key: Option<IdempotencyKey>,
    ) -> Result<Version> {
        self.offer_primary_key(snapshot, (new_key, &Files::default()), Intent::Apply(key)).await
    }

    /// No two rows of the `examined` files have one key.
    pub(crate) async fn offer_primary_key(
        &self,
        snapshot: &Snapshot,
        (new_key, examined): (&NewKey, &Files),
        intent: Intent<'_>,
    ) -> Result<Version> {
        let table = self.table(snapshot.name());
        let mut conversion = Conversion {
            table: &table,
            first: snapshot,
            alteration: Alteration::default().add_primary_key(new_key.clone()),
            intent,
            examined: examined.keys().map(ToString::to_string).collect(),
        };
        if let Some(version) = conversion.round().await? {
            return Ok(version);
        }
        // The output of a compaction has to be examined afresh, so compaction is asked to wait.
        let persist = async {
            for _ in 1..MOST_ROUNDS {
                if let Some(version) = conversion.round().await? {
                    return Ok(version);
                }
            }
            Err(Error::Conflicted(snapshot.name().clone()))
        };
        let outcome = tokio::select! {
            biased;
            outcome = persist => outcome,
            never = table.claim_right_of_way(Party::Delete, || true) => never,
        };
        table.release_right_of_way(Party::Delete).await;
        outcome
    }
}

struct Conversion<'a> {
    table: &'a Arc<Table>,
    first: &'a Snapshot,
    alteration: Alteration,
    intent: Intent<'a>,
    /// The paths of files that are known to share no key.
    examined: BTreeSet<String>,
}

impl Conversion<'_> {
    /// Examines the files that are new, and asks for the key if that was quick. `None` if it must go on.
    async fn round(&mut self) -> Result<Option<Version>> {
        let Conversion { table, first, .. } = *self;
        let (env, id) = (table.ledger.bucket.env(), first.definition().id);
        let first_id = first.definition().first_id();
        let (began, snapshot) = (env.now(), Snapshot::new(table.latest().await?)?);
        if snapshot.definition().id != id {
            return Err(snapshot.state().why_not(first_id));
        }
        let operation = Operation::Alter { table: id, alteration: self.alteration.clone() };
        let mut request = self.intent.request(first.name(), first_id, operation)?;

        let keyed = match snapshot.definition().altered(&self.alteration) {
            Ok(keyed) => Arc::new(keyed),
            // With a key, this may be the very request that did it; only the ledger knows.
            Err(refusal) if request.key.is_some() => {
                return match table.writer().await?.submit(request).await?.outcome {
                    Outcome::Repeated { version, .. } => Ok(Some(version)),
                    Outcome::KeyReused => Err(Error::KeyReused),
                    _ => Err(refusal),
                };
            }
            Err(refusal) => return Err(refusal),
        };
        let row_key =
            keyed.row_key().ok_or_else(|| Error::internal("a primary key has no columns"))?;
        let _pin = crate::Pin::soon(&table.member, snapshot.name(), snapshot.version());
        let all = Vec::from_iter(snapshot.files().cloned());
        let new =
            Vec::from_iter(all.iter().filter(|it| !self.examined.contains(it.path())).cloned());
        match Searcher::new(table, keyed, row_key.clone()).check_unique(&new, &all).await {
            Err(Error::Conflicted(_)) => return Ok(None),
            checked => drop(checked?),
        }
        self.examined = all.iter().map(|file| file.path().to_owned()).collect();
        if !new.is_empty() && env.since(began) > SHORT_ROUND + table.ledger.bucket.round_trip() * 10
        {
            return Ok(None);
        }

        let mut check = KeyCheck::new(row_key, KeyRanges::default());
        check.examined = self.examined.clone();
        request.key_check = Some(Arc::new(check));
        let decision = table.writer().await?.submit(request).await?;
        match decision.outcome {
            Outcome::Overlaps | Outcome::Conflicted => Ok(None),
            _ => Ok(Some(table.acknowledge(first_id, &decision, 0).await?.version)),
        }
    }
}
