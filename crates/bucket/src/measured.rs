//! How much time has passed between two of the store's dates, by clocks other than the store's.
//!
//! A clock that was set forward gives the same dates as time that has gone by. So an age counts only
//! the *spans* of the store's clock during which some node saw it keep pace with its own monotonic
//! clock. Between two spans lies a *gap*: a leap, or a time in which no node ran.
//!
//! No node can tell a night with all nodes off from all clocks having been set forward. So one day of
//! such a gap counts, if the wall clocks of the nodes before and after it agreed with the store's. The
//! rest counts only once an administrator has [confirmed](Bucket::confirm_gap) it.
//!
//! A clock that is behind gives dates that lie in spans which were measured long ago. When it is put
//! right, a *correction* says that what has those dates did not live through the time that it leapt over.
//!
//! The nodes pool their spans in one hint. Spans are only ever united, so a hint that is lost, stale or
//! overwritten makes things look younger and no older, and running nodes put back what they know.
//!
//! A bucket may have dates from before anybody measured: those of an earlier build, or of its backups.
//! They have no second witness and count as they stand, or an upgrade would begin every retention anew.
//! A slot says where they end, so that the loss of the hint cannot pass a later leap off as such time.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use chrono::{DateTime, Utc};
use serde::{Deserialize, Serialize};

use crate::{Bucket, Claim, Moment, Result, checksum};

const KEY: &str = "hints/_swarm/measured";
const SINCE_KEY: &str = "measured/since";
/// Earlier builds overwrite this every few minutes, so its date says when they last ran.
const SWEPT_KEY: &str = "hints/_swarm/swept";
/// Before any date, and far from an overflow.
const EARLIEST_MS: i64 = i64::MIN / 4;
/// A silence of up to this long before a node started is taken on trust, so restarts cost no age.
/// The hint is no further behind than this.
const SLACK_MS: i64 = 10 * 60 * 1_000;
/// How much of a silence counts though nobody has confirmed it. A swarm that runs briefly each day then
/// loses no time.
const MOST_UNCONFIRMED_MS: i64 = 24 * 60 * 60 * 1_000;
/// Enough for a stop every night for ten years. Beyond that the shortest spans are forgotten.
const MOST_SPANS: usize = 4_096;
const MOST_CORRECTIONS: usize = 256;
/// What other nodes have measured is read again after this long.
const READ_EVERY: Duration = Duration::from_secs(60);

/// The first and the last time of a span, in milliseconds of the store's clock.
pub(crate) type Span = (i64, i64);

/// The time that is known to have really passed.
#[derive(Debug, Clone, Default)]
pub struct MeasuredTime {
    /// In order and apart from each other, each with the sum of the lengths of those before it.
    spans: Vec<(Span, i64)>,
    corrections: Vec<Correction>,
}

/// The clock was behind for a while, and then leapt over time that had been measured before.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Correction {
    /// What is dated while it was `behind` has no age for the time from then until this.
    to_ms: i64,
    behind: Span,
}

/// The hint.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
struct Record {
    spans: Vec<Span>,
    corrections: Vec<Correction>,
    /// Where the clock was when this was written, and since when it had not leapt.
    latest: Option<Span>,
    /// Whether the writer's own wall clock agreed.
    #[serde(default)]
    is_vouched_for: bool,
}

/// All that a bucket records of its measured time, for a backup to keep.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Measurements {
    since_ms: i64,
    record: Record,
}

impl Measurements {
    /// All time since 1970 is one gap.
    pub const NONE: Measurements = Measurements {
        since_ms: 0,
        record: Record {
            spans: Vec::new(),
            corrections: Vec::new(),
            latest: None,
            is_vouched_for: false,
        },
    };
}

/// What a node has made of the hint and of its own spans, as of when it last read the hint.
#[derive(Debug, Default)]
pub(crate) struct Pooled {
    time: MeasuredTime,
    read_at: Option<Moment>,
    /// When the measuring began.
    since_ms: Option<i64>,
    /// Where this node's newest span began.
    own_start_ms: Option<i64>,
    /// The same span, with those that it carries on from after restarts.
    latest: Option<Span>,
    /// The last day before this node started, of a silence whose beginning was vouched for. It counts once this node's
    /// wall clock agrees with the store's too, which a board's may do only after a while.
    silence: Option<Span>,
}

impl MeasuredTime {
    /// As if every date could be believed, which gives the greatest age that anything can have.
    pub fn all() -> MeasuredTime {
        MeasuredTime { spans: vec![((EARLIEST_MS, -EARLIEST_MS), 0)], corrections: Vec::new() }
    }

    /// The age at one date of something that has an earlier one. Both are in milliseconds.
    pub fn between(&self, earlier_ms: i64, later_ms: i64) -> Duration {
        let leapt_over_ms = self.corrections.iter().map(|&Correction { to_ms, behind }| {
            let dates_ms = behind.0.saturating_sub(SLACK_MS)..=behind.1.saturating_add(SLACK_MS);
            match dates_ms.contains(&earlier_ms) {
                true => self.length_ms((behind.1.max(earlier_ms), to_ms.min(later_ms))),
                false => 0,
            }
        });
        let age_ms = self.length_ms((earlier_ms, later_ms)) - leapt_over_ms.max().unwrap_or(0);
        Duration::from_millis(age_ms.max(0) as u64)
    }

    /// No later date than this has `age` by `now`. Most earlier ones do, but only
    /// [`MeasuredTime::between`] knows of the dates that a clock gave while it was behind.
    pub fn before(&self, now: DateTime<Utc>, age: Duration) -> DateTime<Utc> {
        let find = || {
            let age_ms = i64::try_from(age.as_millis()).ok()?;
            let sum_ms = self.until_ms(now.timestamp_millis()).checked_sub(age_ms)?;
            let ((start, _), before_ms) = self.spans.iter().rfind(|(_, it)| *it <= sum_ms)?;
            DateTime::from_timestamp_millis(start.checked_add(sum_ms - before_ms)?)
        };
        find().map_or(DateTime::<Utc>::MIN_UTC, |date| date.min(now))
    }

    /// How much of a span has been measured.
    fn length_ms(&self, (start, end): Span) -> i64 {
        (self.until_ms(end) - self.until_ms(start)).max(0)
    }

    fn until_ms(&self, date_ms: i64) -> i64 {
        let begun = &self.spans[..self.spans.partition_point(|((start, _), _)| *start <= date_ms)];
        begun.last().map_or(0, |&((start, end), before_ms)| {
            before_ms.saturating_add(end.min(date_ms).saturating_sub(start))
        })
    }

    fn spans(&self) -> impl Iterator<Item = Span> {
        self.spans.iter().map(|&(span, _)| span)
    }

    fn unite(&mut self, more: impl IntoIterator<Item = Span>) {
        let mut given = Vec::from_iter(self.spans().chain(more));
        given.sort_unstable();
        let mut united: Vec<Span> = Vec::new();
        for (start, end) in given.into_iter().filter(|(start, end)| start <= end) {
            match united.last_mut() {
                Some(last) if start <= last.1 => last.1 = last.1.max(end),
                _ => united.push((start, end)),
            }
        }
        if united.len() > MOST_SPANS {
            // The newest stays, since it may still be growing.
            let older = united.len() - 1;
            united[..older].sort_unstable_by_key(|(start, end)| end.saturating_sub(*start));
            united.drain(..united.len() - MOST_SPANS);
            united.sort_unstable();
        }
        let mut sum_ms = 0_i64;
        let with_sum = |(start, end): Span| {
            let before_ms = sum_ms;
            sum_ms = sum_ms.saturating_add(end.saturating_sub(start));
            ((start, end), before_ms)
        };
        self.spans = united.into_iter().map(with_sum).collect();
    }

    fn correct(&mut self, more: impl IntoIterator<Item = Correction>) {
        self.corrections.extend(more);
        self.corrections.sort_unstable();
        self.corrections.dedup();
        self.corrections.drain(..self.corrections.len().saturating_sub(MOST_CORRECTIONS));
    }

    /// Takes note that the clock went from the end of one span straight to `next_ms`.
    fn note_leap(&mut self, behind: Span, next_ms: i64) {
        if self.length_ms((behind.1, next_ms)) > SLACK_MS {
            let ends = self.spans().filter(|&(start, _)| start < next_ms).map(|(_, end)| end);
            let to_ms = ends.max().map_or(next_ms, |end| end.min(next_ms));
            self.correct([Correction { to_ms, behind }]);
        }
    }
}

impl Pooled {
    /// Adds the hint, and this node's `own` spans in the order in which it measured them.
    fn learn(&mut self, began_ms: i64, record: Record, own: &[Span], is_vouched_for: bool) {
        self.since_ms = Some(began_ms);
        self.time.unite(record.spans.into_iter().chain([(EARLIEST_MS, began_ms)]));
        self.time.correct(record.corrections);
        let known = own.iter().rposition(|&(start, _)| Some(start) == self.own_start_ms);
        for (index, &(start, end)) in own.iter().enumerate().skip(known.unwrap_or(0)) {
            let since_ms = match self.latest {
                Some((since_ms, _)) if Some(index) == known => since_ms,
                Some(earlier) => {
                    self.time.note_leap(earlier, start);
                    self.silence = None;
                    start
                }
                None => {
                    let last = record.latest.unwrap_or((began_ms, began_ms));
                    let trusted = (last.1.max(start.saturating_sub(MOST_UNCONFIRMED_MS)), start);
                    self.silence = record.is_vouched_for.then_some(trusted);
                    self.begin(last, start)
                }
            };
            self.time.unite([(start, end)]);
            (self.own_start_ms, self.latest) = (Some(start), Some((since_ms, end)));
        }
        self.time.unite(self.silence.take_if(|_| is_vouched_for));
    }

    /// Deals with the silence between the span that was recorded `last` and this node's start.
    /// Returns since when the clock has not leapt.
    fn begin(&mut self, last: Span, start_ms: i64) -> i64 {
        let silence_ms = start_ms.saturating_sub(last.1);
        if silence_ms <= SLACK_MS {
            self.time.unite([(last.1, start_ms)]);
            return if silence_ms >= -SLACK_MS { last.0.min(start_ms) } else { start_ms };
        }
        tracing::info!(
            "no node has measured the time before this one started, so at most a day of it counts \
             towards retention, history and keys; see `apiary gaps`"
        );
        self.time.note_leap(last, start_ms);
        start_ms
    }
}

impl Bucket {
    /// The time that this node and others have measured. Whatever ends at an age must go by this.
    /// It takes one GET a minute, and one after a leap.
    pub async fn measured_time(&self) -> Result<MeasuredTime> {
        loop {
            let current = self.clock().spans().pop();
            let (mut time, is_fresh) = {
                let pooled = self.pooled().lock();
                let is_recent = pooled.read_at.is_some_and(|at| self.env().since(at) < READ_EVERY);
                (pooled.time.clone(), is_recent && pooled.own_start_ms == current.map(|it| it.0))
            };
            if is_fresh {
                time.unite(current);
                return Ok(time);
            }
            self.read_measured_time().await?;
        }
    }

    /// Leaves what this node knows of that time for the nodes that come after it.
    pub async fn record_measured_time(&self) -> Result<()> {
        let record = self.read_measured_time().await?;
        self.put_hint(KEY, &record).await
    }

    /// The gaps that nodes have recorded, oldest first. They count towards no age. This only reads.
    pub async fn gaps(&self) -> Result<Vec<Range<DateTime<Utc>>>> {
        let record: Record = self.get_hint(KEY).await?.unwrap_or_default();
        let since_ms = self.get_hint(SINCE_KEY).await?.unwrap_or(EARLIEST_MS);
        let mut time = MeasuredTime::default();
        time.unite(record.spans.into_iter().chain([(EARLIEST_MS, since_ms)]));
        let (now_ms, date) =
            (self.store_time().timestamp_millis(), DateTime::from_timestamp_millis);
        let gaps =
            time.spans().zip(time.spans().skip(1)).map(|(before, after)| (before.1, after.0));
        let gaps = gaps.filter(|&(start, _)| start < now_ms);
        Ok(gaps.filter_map(|(start, end)| Some(date(start)?..date(end)?)).collect())
    }

    /// Has one of the [gaps](Bucket::gaps) count, on a person's word that this time really passed.
    pub async fn confirm_gap(&self, gap: Range<DateTime<Utc>>) -> Result<()> {
        let mut record: Record = self.get_hint(KEY).await?.unwrap_or_default();
        record.spans.push((gap.start.timestamp_millis(), gap.end.timestamp_millis()));
        self.put_hint(KEY, &record).await
    }

    /// Returns the hint as it should now be.
    async fn read_measured_time(&self) -> Result<Record> {
        let theirs: Record = self.get_hint(KEY).await?.unwrap_or_default();
        let known_ms = self.pooled().lock().since_ms;
        let since_ms = match known_ms {
            Some(since_ms) => since_ms,
            None => self.measured_since_ms(&theirs).await?,
        };
        let mut pooled = self.pooled().lock();
        let is_vouched_for = self.clock().is_vouched_for();
        pooled.learn(since_ms, theirs, &self.clock().spans(), is_vouched_for);
        pooled.read_at = Some(self.env().now());
        let Pooled { time, latest, .. } = &*pooled;
        // The time before the measuring is left to the slot, for which the first span can then stand in.
        let spans = time.spans().map(|(start, end)| (start.max(since_ms), end));
        let spans = spans.filter(|&(start, _)| start > EARLIEST_MS).collect();
        Ok(Record { spans, corrections: time.corrections.clone(), latest: *latest, is_vouched_for })
    }

    /// `None` if no node has measured anything. This only reads.
    pub async fn measurements(&self) -> Result<Option<Measurements>> {
        let record: Record = self.get_hint(KEY).await?.unwrap_or_default();
        let first_ms = record.spans.iter().map(|span| span.0).min();
        let since_ms = self.get_hint(SINCE_KEY).await?.or(first_ms);
        Ok(since_ms.map(|since_ms| Measurements { since_ms, record }))
    }

    /// Gives a bucket that no node has run on the time that had been `measured` by `time`, at which its backup was
    /// taken. Without that, its dates up to then count as they stand. What follows is a gap.
    pub async fn begin_measuring_at(
        &self,
        time: DateTime<Utc>,
        measured: Option<Measurements>,
    ) -> Result<()> {
        let time_ms = time.timestamp_millis();
        let Some(Measurements { since_ms, mut record }) = measured else {
            return self.claim_since(time_ms).await.map(drop);
        };
        let unrecorded = record.latest.map(|(_, end_ms)| (end_ms, time_ms));
        record.spans.extend(unrecorded.filter(|(start, end)| end - start <= SLACK_MS));
        (record.latest, record.is_vouched_for) = (Some((time_ms, time_ms)), false);
        self.put_hint(KEY, &record).await?;
        self.claim_since(since_ms.min(time_ms)).await.map(drop)
    }

    /// Returns what is in the slot afterwards.
    async fn claim_since(&self, time_ms: i64) -> Result<Bytes> {
        let ours = checksum::encode(SINCE_KEY, &time_ms.min(self.store_time().timestamp_millis()));
        Ok(match self.claim(SINCE_KEY, ours.clone()).await? {
            Claim::Won => ours,
            Claim::Lost(slot) => slot.bytes,
        })
    }

    /// When the measuring began, which the first node to ask decides. If that is damaged, no earlier
    /// time counts.
    async fn measured_since_ms(&self, record: &Record) -> Result<i64> {
        let bytes = match self.get(SINCE_KEY).await? {
            Some(slot) => slot.bytes,
            None => {
                let swept = self.get_range(SWEPT_KEY, 0..0).await?;
                let starts =
                    record.spans.iter().copied().chain(self.clock().spans()).map(|it| it.0);
                let signs_ms = starts.chain(swept.map(|it| it.last_modified.timestamp_millis()));
                self.claim_since(signs_ms.min().unwrap_or(i64::MAX)).await?
            }
        };
        let since_ms = checksum::decode(SINCE_KEY, &bytes).ok();
        Ok(since_ms.filter(|_| checksum::is_present(&bytes)).unwrap_or(EARLIEST_MS))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_that_two_nodes_measured_counts_once_and_the_time_between_spans_not_at_all() {
        let mut time = MeasuredTime::default();
        time.unite([(100, 130), (0, 10), (5, 20), (50, 40)]);
        let date = |ms| DateTime::from_timestamp_millis(ms).unwrap();
        assert_eq!(time.between(-50, 500), Duration::from_millis(50));
        assert_eq!(time.between(15, 110), Duration::from_millis(15));
        assert_eq!(time.between(110, 15), Duration::ZERO);
        assert_eq!(time.before(date(110), Duration::from_millis(15)), date(15));
        assert_eq!(time.before(date(60), Duration::from_millis(5)), date(15));
        assert_eq!(time.before(date(500), Duration::from_millis(51)), DateTime::<Utc>::MIN_UTC);
    }
}
