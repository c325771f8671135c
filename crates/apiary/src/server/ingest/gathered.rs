//! Many batches in one request, as a forwarder sends them. They share a commit, and come to the same as if each had
//! been sent in turn: the table remembers each by its own key, or lines by their text.
//!
//! Nearly always all are new, so that is tried first. If the ledger says otherwise, those that it has had are looked
//! up and left out. Where only a commit for each would be right, all are refused, and their sender parts them.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use apiary_query::Scope;
use apiary_table::{
    Ack, Append, Definition, Error as TableError, IdempotencyKey, TableName, Version,
};
use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::Mutex;

use super::points::resend_keys;
use super::{Error, Held, Ingest, ONE_GO_LIMITS};
use crate::formats::decode::lines::{Points, Rejected};
use crate::formats::decode::{self, CsvOptions, Format, Gathering, Limits, Source};
use crate::server::memory::Reservation;

/// Lines that have come again and differ from the table are judged for each version that first had some.
const MOST_VERSIONS_JUDGED: usize = 16;

/// What an append answers: the commit, and whether it was an earlier one.
type Appended = Result<(Ack, bool), Error>;
type Prepare<'a> = &'a (dyn Fn(&mut Append) + Sync);

impl Ingest {
    /// Commits the batches of rows in `body`, which begins with their manifest.
    pub(super) async fn write_gathered(
        &self,
        table: &TableName,
        (format, csv, mut body): (Format, Arc<CsvOptions>, Bytes),
        (key, scope): (Option<IdempotencyKey>, Scope),
        reservation: &Mutex<Reservation>,
    ) -> Result<Ack, Error> {
        let Gathering { header_bytes, batches } = Gathering::take_from(&mut body)?;
        if header_bytes > 0 {
            let copies_bytes = body.len() + header_bytes * batches.len();
            decode::check_total(copies_bytes, decode::MAX_BODY_BYTES)?;
            let mut reservation = reservation.lock();
            let bytes = reservation.bytes() + copies_bytes;
            reservation.resize(bytes)?;
        }
        let split = move || {
            let (mut sources, mut keys, mut named) = (Vec::new(), Vec::new(), HashMap::new());
            for (range, batch) in batches {
                let rows = match header_bytes {
                    0 => body.slice(range),
                    _ => [&body[..header_bytes], &body[range]].concat().into(),
                };
                let key = batch.key.as_ref().map(|it| IdempotencyKey::for_rows(it, &rows));
                match batch.key.and_then(|name| named.insert(name, key)) {
                    Some(earlier) if earlier == key => continue,
                    Some(_) => return Err(TableError::NotTogether),
                    None => {}
                }
                sources.push(Source::Body(format, csv.clone(), rows));
                keys.push(key);
            }
            Ok((sources, keys))
        };
        let (sources, keys) = &self.run(split).await?;
        let append = |places: Vec<usize>| -> BoxFuture<'_, Appended> {
            Box::pin(async move {
                let (held, places) = (&Mutex::new(Held { reservation, workspace: None }), &places);
                let sources: Arc<[_]> = places.iter().map(|&it| sources[it].clone()).collect();
                let (all, sources) = (&Source::InTurn(sources.clone()), &sources);
                let fill = |mut append: Append| async move {
                    let table = append.definition().clone();
                    let counts = self.count_rows(sources.clone(), table).await?;
                    append.consists_of(&Vec::from_iter(
                        places.iter().map(|&it| keys[it]).zip(counts),
                    ));
                    scope.limit(&mut append);
                    self.fill(append, all, held).await
                };
                self.tables.ingest_noting_repeats(table, key, fill).await
            })
        };
        let appended = self.append_new(table, keys, &mut vec![None; keys.len()], &append).await;
        self.acknowledge(table, key, appended).await
    }

    async fn count_rows(
        &self,
        sources: Arc<[Source]>,
        table: Arc<Definition>,
    ) -> Result<Vec<u64>, Error> {
        let count = move || {
            let all = Source::InTurn(sources.clone());
            let mut limits =
                Limits { total_bytes: decode::most_decoded_bytes(all.bytes()), ..ONE_GO_LIMITS };
            let count = |source: &Source| {
                let mut rows = 0;
                for batch in source.clone().decoder(&table, limits)? {
                    let batch = batch?;
                    rows += batch.num_rows() as u64;
                    let bytes = batch.get_array_memory_size().max(8 * batch.num_rows());
                    limits.total_bytes = limits.total_bytes.saturating_sub(bytes);
                }
                Ok(rows)
            };
            sources.iter().map(count).collect()
        };
        self.run(count).await
    }

    /// Has the batches appended that have no answer among the `earlier` ones, which it fills in by their `keys`.
    async fn append_new<'a>(
        &self,
        table: &TableName,
        keys: &[Option<IdempotencyKey>],
        earlier: &mut [Option<Ack>],
        append: &(dyn Fn(Vec<usize>) -> BoxFuture<'a, Appended> + Sync),
    ) -> Appended {
        self.tables.check_gathering(table, keys.iter().flatten().count()).await?;
        loop {
            let new = Vec::from_iter((0..keys.len()).filter(|&it| earlier[it].is_none()));
            if new.is_empty() {
                let latest = earlier.iter().flatten().max_by_key(|it| it.version);
                return Ok((Ack { rows: 0, ..*latest.expect("there is a batch") }, false));
            }
            match append(new.clone()).await {
                Err(Error::Table(TableError::KeyReused)) => {}
                appended => return appended,
            }
            self.look_up(table, keys, earlier).await?;
            if new.iter().all(|&it| earlier[it].is_none()) {
                return Err(TableError::KeyReused.into());
            }
        }
    }

    async fn look_up(
        &self,
        table: &TableName,
        keys: &[Option<IdempotencyKey>],
        earlier: &mut [Option<Ack>],
    ) -> Result<(), Error> {
        let (given, places): (Vec<_>, Vec<_>) =
            keys.iter().zip(earlier).filter_map(|(key, ack)| Some(((*key)?, ack))).unzip();
        if !given.is_empty() {
            let acks = self.tables.earlier_acks(table, &given).await?;
            places.into_iter().zip(acks).for_each(|(place, ack)| *place = place.or(ack));
        }
        Ok(())
    }

    /// [`Ingest::append`] for gathered `points`, which are among those that were `sent`. The batches that have come
    /// before are [written with care](super::resent), and their lines that are not applied join the `unapplied`.
    pub(super) async fn append_gathered_lines(
        &self,
        table: &TableName,
        (points, sent): (&Points, &Points),
        (prepare, key): (Prepare<'_>, Option<IdempotencyKey>),
        (reservation, unapplied): (&Mutex<Reservation>, &Mutex<Rejected>),
    ) -> Appended {
        let (good, all) = (points.clone(), sent.clone());
        let batches = &self.run(move || LineBatches::of(&good, &all)).await;
        let mut earlier = vec![None; batches.keys.len()];
        self.look_up(table, &batches.keys_of_good_lines, &mut earlier).await?;
        let append = |places: Vec<usize>| -> BoxFuture<'_, Appended> {
            Box::pin(async move {
                let counts = batches.keys_and_counts(&places);
                let is_new = |at| {
                    let (place, is_first) = batches.place_of(points, at);
                    is_first && places.binary_search(&place).is_ok()
                };
                let prepare = |append: &mut Append| {
                    prepare(append);
                    append.consists_of(&counts);
                };
                self.append(
                    table,
                    &Source::Points(points.filter(is_new)),
                    prepare,
                    key,
                    reservation,
                )
                .await
            })
        };
        let (ack, is_repeat) = self.append_new(table, &batches.keys, &mut earlier, &append).await?;
        let first_version = |points: &Points, at| {
            let (place, is_first) = batches.place_of(points, at);
            earlier[place].or((!is_first).then_some(ack)).map(|it| it.version)
        };
        let again = points.filter(|at| !is_repeat && first_version(points, at).is_some());
        if again.count() == 0 {
            return Ok((ack, is_repeat));
        }
        let (timed, _) = self.run(move || again.split_by_timing()).await;
        let unstored = self.unstored(table, &timed).await?;
        let mut versions =
            Vec::<Version>::from_iter(unstored.filter_map(|at| first_version(&timed, at)));
        versions.sort_unstable();
        versions.dedup();
        // What has been committed will be known by its keys.
        if versions.len() > MOST_VERSIONS_JUDGED {
            return Err(TableError::NotTogether.into());
        }
        for version in versions {
            let lines = timed.filter(|at| first_version(&timed, at) == Some(version));
            let (mut left_out, expired) =
                self.write_again(table, (&lines, version), reservation).await?;
            left_out.merge(expired);
            unapplied.lock().merge(left_out);
        }
        Ok((ack, false))
    }
}

/// The different batches that have lines for one table. The lines that a forwarder has stamped cannot be a repeat,
/// so they count as a batch of their own, after the rest of theirs.
#[derive(Default)]
struct LineBatches {
    keys: Vec<Option<IdempotencyKey>>,
    /// Of those that have bad lines, since the others may have come by themselves.
    keys_of_good_lines: Vec<Option<IdempotencyKey>>,
    /// The number of each in the request, and its count of lines.
    counts: Vec<(usize, u64)>,
    /// For the lines of each batch of the request that are stamped or not, their place among these, and whether they
    /// are the first of their kind.
    places: BTreeMap<(usize, bool), (usize, bool)>,
}

impl LineBatches {
    fn of(points: &Points, sent: &Points) -> LineBatches {
        let (mut batches, mut seen) = (LineBatches::default(), HashMap::new());
        let gathering = points.gathering().expect("they have been gathered");
        let numbered = gathering.batches.iter().enumerate();
        for ((number, (range, batch)), is_stamped) in
            numbered.flat_map(|it| [(it, false), (it, true)])
        {
            let part_of = |points: &Points| {
                let lines = points.within(range);
                lines.filter(|at| lines.is_stamped(at) == is_stamped)
            };
            if is_stamped && batch.stamped.is_empty() {
                continue;
            }
            let (good, all) = (part_of(points), part_of(sent));
            if good.count() == 0 {
                continue;
            }
            let is_known_again = !is_stamped && (batch.key.is_some() || all.untimed() == 0);
            let key_of =
                |lines| is_known_again.then(|| resend_keys(lines, batch.key.as_deref()).0)?;
            let next = batches.keys.len();
            let place = match is_known_again {
                true => *seen.entry((&batch.key, all.digest())).or_insert(next),
                false => next,
            };
            batches.places.insert((number, is_stamped), (place, place == next));
            if place == next {
                batches.keys.push(key_of(&all));
                batches
                    .keys_of_good_lines
                    .push((good.count() < all.count()).then(|| key_of(&good)).flatten());
                batches.counts.push((number, good.count() as u64));
            }
        }
        batches
    }

    /// Of those at `places`, with the stamped lines back in their batches.
    fn keys_and_counts(&self, places: &[usize]) -> Vec<(Option<IdempotencyKey>, u64)> {
        let batches = places.chunk_by(|&a, &b| self.counts[a].0 == self.counts[b].0);
        batches.map(|it| (self.keys[it[0]], it.iter().map(|&at| self.counts[at].1).sum())).collect()
    }

    fn place_of(&self, points: &Points, at: usize) -> (usize, bool) {
        self.places[&(points.batch_of(at), points.is_stamped(at))]
    }
}
