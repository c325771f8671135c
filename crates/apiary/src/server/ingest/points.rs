//! Takes a body of line protocol to its commits, one for each table that it names.
//!
//! 1. **Plan.** For each table, leave out the lines that do not fit it, and find the columns that the others
//!    need. A body that is refused has so far changed nothing.
//! 2. **Prepare.** Create the table or add the columns. Any number of nodes may be doing the same, so
//!    whoever loses a race plans again from what the winner made.
//! 3. **Commit** the table's good lines, all or none. Each replaces the fields of the point that it names.
//! 4. **Keep** the bad lines in [their table](super::rejected).
//!
//! There are no transactions across tables. If one commit fails and another does not, the client is told
//! to send the body again, which is harmless.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use apiary_query::Scope;
use apiary_table::{
    Alteration, Append, Definition, IdempotencyKey, LineNames, OlderTable, OnMatch, Snapshot,
    TableKind, TableName, TableTurn,
};
use arrow::datatypes::Schema;
use bytes::Bytes;
use chrono::{DateTime, Utc};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;

use super::{Error, Ingest, ONE_GO_LIMITS, most_decoded_bytes};
use crate::formats::decode::lines::{self, Envelope, Measurement, Points, Rejected};
use crate::formats::decode::{self, Source};
use crate::server::memory::Reservation;

type TableError = apiary_table::Error;

const TABLES_AT_ONCE: usize = 32;
/// A round is lost only to a node that changed the table, so few are needed.
const MOST_ROUNDS: usize = 8;
const MAY_NOT_REPLACE: &str =
    "its point has another value, and this token was made without --may-replace";

/// What must be done to a table before it can take its lines.
enum Change {
    Nothing,
    Create(Schema, BTreeMap<String, String>, LineNames),
    /// With the table's id. The snapshots of all the wide tables that a body may name would fill a node.
    Alter(u128, Alteration),
}

struct Plan {
    measurement: Measurement,
    /// Those of its lines that are to be stored, if there are any.
    good: Option<Points>,
    rejected: Rejected,
    /// The [`digest`] of the table against which each of the good lines has been checked, unless they are
    /// just assumed to fit.
    sifted_for: Option<blake3::Hash>,
    change: Change,
    decoded_bytes: usize,
}

/// One request on its way.
struct Request<'a> {
    key: Option<&'a str>,
    scope: Scope,
    /// Whether its sender would drop its good lines if it were refused as too large.
    is_v1: bool,
    reservation: Mutex<Reservation>,
    /// What that covers apart from decoded rows.
    held_bytes: usize,
    /// The bad lines of the tables that are done with, and those of no table.
    rejected: Mutex<Rejected>,
    /// Their good lines that have [come again](super::resent), and would undo a correction.
    unapplied: Mutex<Rejected>,
}

impl Ingest {
    /// Commits the good lines of `body`, which `reservation` covers, and keeps the bad ones. Returns how
    /// many were bad and how many others were not applied, or fails if all were bad.
    /// Lines that have no timestamp count once by `key`.
    pub(in crate::server) async fn write_lines(
        &self,
        body: Bytes,
        (envelope, is_v1): (Envelope, bool),
        (key, first_sent): (Option<&str>, Option<DateTime<Utc>>),
        scope: Scope,
        mut reservation: Reservation,
    ) -> Result<(usize, usize), Error> {
        let (survey_bytes, body) = self.run(move || (lines::survey_bytes(&body), body)).await;
        let held_bytes = reservation.bytes() + survey_bytes;
        reservation.resize(held_bytes)?;
        let survey = move || (lines::survey(body.clone(), &envelope, is_v1), body, envelope);
        let (surveyed, body, envelope) = self.run(survey).await;
        let (tables, rejected) = surveyed?;
        let scope = Box::pin(self.scope_of_late_lines(&tables, first_sent, scope)).await?;
        let lines = rejected.count() + tables.iter().map(|it| it.points.count()).sum::<usize>();

        let (reservation, rejected) = (Mutex::new(reservation), Mutex::new(rejected));
        let request = Request {
            key,
            scope,
            is_v1,
            reservation,
            held_bytes,
            rejected,
            unapplied: Mutex::default(),
        };
        // Too many bad lines for one table must show before another is written.
        let may_assume = tables.len() == 1 || Rejected::has_room_for(lines, body.len());
        self.write_tables(tables, &request, may_assume).await?;

        let (mut rejected, unapplied) =
            (request.rejected.into_inner(), request.unapplied.into_inner());
        let counts = (rejected.count(), unapplied.count());
        rejected.merge(unapplied);
        let left_out = rejected.count();
        self.rows_acknowledged.fetch_add((lines - left_out) as u64, Relaxed);
        if left_out == 0 {
            return Ok(counts);
        }
        let kept = self.keep_rejected(rejected, body, envelope, &request.reservation).await;
        let (mut first_flaw, are_all_kept) = kept.map_err(|error| error.unfinished_if(true))?;
        if !are_all_kept {
            first_flaw.problem += &format!(
                "; {left_out} lines were left out, and could not all be kept; the other {} are stored",
                lines - left_out
            );
        } else if counts.0 < lines {
            return Ok(counts);
        }
        Err(decode::Error::Invalid(first_flaw).into())
    }

    async fn write_tables(
        &self,
        mut waiting: Vec<Measurement>,
        request: &Request<'_>,
        may_assume: bool,
    ) -> Result<(), Error> {
        let tables = waiting.len();
        for round in 0..MOST_ROUNDS {
            let may_have_written = waiting.len() < tables;
            let round = self.round(waiting, request, may_assume && round == 0).await;
            waiting = round.map_err(|error| error.unfinished_if(may_have_written))?;
            if waiting.is_empty() {
                return Ok(());
            }
        }
        Err(Error::Unfinished("other writers keep changing its tables".to_owned()))
    }

    /// Returns the measurements that are still to be written, because a table was not as planned.
    async fn round(
        &self,
        measurements: Vec<Measurement>,
        request: &Request<'_>,
        is_first: bool,
    ) -> Result<Vec<Measurement>, Error> {
        let plans = stream::iter(measurements).map(|it| self.plan(it, request.scope, is_first));
        let (mut plans, mut planned) = (plans.buffered(TABLES_AT_ONCE), Vec::new());
        while let Some(mut plan) = plans.try_next().await? {
            let bad = planned.iter().chain([&plan]).map(|it: &Plan| &it.rejected);
            let room = Rejected::check_room(bad.chain([&*request.rejected.lock()]));
            match room {
                Err(_) if request.is_v1 => plan.rejected.keep_only_first(),
                room => room?,
            }
            planned.push(plan);
        }
        let in_one_go = planned.iter().map(|it| it.decoded_bytes.min(ONE_GO_LIMITS.total_bytes));
        request.reservation.lock().grow_to(request.held_bytes + in_one_go.sum::<usize>())?;

        let is_one_of_several = planned.len() > 1;
        let writes = stream::iter(planned).map(|plan| self.carry_out(plan, request));
        let outcomes: Vec<_> = writes.buffered(TABLES_AT_ONCE).collect().await;
        let waiting = outcomes.into_iter().filter_map(Result::transpose);
        waiting.collect::<Result<_, _>>().map_err(|error| error.unfinished_if(is_one_of_several))
    }

    pub(super) async fn open_for(
        &self,
        measurement: &Measurement,
    ) -> Result<Arc<TableTurn>, Error> {
        self.opener.open(&measurement.table, measurement.columns_bytes).await
    }

    /// Most bodies fit the table as this node last saw it. So on the first try that is assumed, which costs
    /// no reading of the ledger and has the lines decoded only once.
    async fn plan(
        &self,
        mut measurement: Measurement,
        scope: Scope,
        is_first: bool,
    ) -> Result<Plan, Error> {
        let _turn = self.open_for(&measurement).await?;
        let points = measurement.points.clone();
        let most_bytes = most_decoded_bytes(points.bytes());
        if is_first
            && let Some(table) = self.tables.last_seen(&measurement.table).await?
            && let decoded_bytes = points.decoded_bytes(&table.schema)
            && decoded_bytes <= most_bytes
        {
            let (good, rejected) = (Some(points), Rejected::default());
            return Ok(Plan {
                measurement,
                good,
                rejected,
                sifted_for: None,
                change: Change::Nothing,
                decoded_bytes,
            });
        }

        let snapshot = self.table_for(&measurement.table).await?;
        if let Some(snapshot) = &snapshot {
            measurement.table = snapshot.name().clone();
        }
        let (mut points, mut refused) = (points, Rejected::default());
        let mut rounds = 0..MOST_ROUNDS;
        loop {
            let (all, left, table) = (measurement.clone(), points.clone(), snapshot.clone());
            let mut plan = self.run(move || Plan::new(all, &left, table)).await?;
            decode::check_total(plan.decoded_bytes, most_bytes)?;
            // A line that the commit would turn down must add no column either.
            if let (Change::Alter(_, alteration), Some(good), Some(now)) =
                (&plan.change, &plan.good, &snapshot)
                && let Ok(table) = now.definition().altered(alteration)
                && rounds.next().is_some()
                && let (allowed, rejected) = self.allowed(good, (now, &table.into()), scope).await?
                && allowed.count() < good.count()
            {
                refused.merge(rejected);
                points = points.filter(|at| {
                    allowed.has_line_of(&points, at) || !good.has_line_of(&points, at)
                });
                continue;
            }
            plan.rejected.merge(refused);
            return Ok(plan);
        }
    }

    /// Those of `points` that are still to be committed if `now` became `table`, and those that would be refused.
    async fn allowed(
        &self,
        points: &Points,
        (now, table): (&Snapshot, &Arc<Definition>),
        scope: Scope,
    ) -> Result<(Points, Rejected), Error> {
        let (points, mut rejected) = self.split_by_expiry(points, now.name(), table).await?;
        if scope >= Scope::Replace {
            return Ok((points, rejected));
        }
        let (adding, replacing) = self.split_by_replacing(&points, (now, table)).await?;
        rejected.merge(replacing.reject(MAY_NOT_REPLACE));
        Ok((adding, rejected))
    }

    /// The table of that very name, or else the one that `CREATE TABLE` made of it: SQL folds a name
    /// that is not quoted. A table that other lines made is another measurement's, and a view is nobody's.
    pub(super) async fn table_for(
        &self,
        measurement: &TableName,
    ) -> Result<Option<Snapshot>, Error> {
        let folded = TableName::parse(&measurement.as_str().to_ascii_lowercase())?;
        match self.tables.snapshot_for_definition(measurement).await {
            Err(TableError::NotFound(_)) if folded != *measurement => {}
            Err(TableError::NotFound(_)) => return Ok(None),
            snapshot => return Ok(Some(snapshot?)),
        }
        match self.tables.snapshot_for_definition(&folded).await {
            Err(TableError::NotFound(_)) => Ok(None),
            snapshot => Ok(Some(snapshot?).filter(|it| {
                it.definition().view().is_none() && !it.definition().has_inferred_series()
            })),
        }
    }

    /// Returns the measurement if it has to be planned again.
    async fn carry_out(
        &self,
        plan: Plan,
        request: &Request<'_>,
    ) -> Result<Option<Measurement>, Error> {
        let Plan { measurement, good, mut rejected, sifted_for, change, .. } = plan;
        if let Some(good) = good {
            let _turn = self.open_for(&measurement).await?;
            let write = async {
                self.prepare(&measurement.table, change).await?;
                self.commit_allowed(&measurement.table, (&good, &measurement.points), request).await
            };
            match write.await {
                Ok(()) => {}
                // The lines are bad if the table that refuses them is the one they were planned for: there is
                // no room for another table, say, or a point would be too long with its stored fields.
                Err(
                    refusal @ (Error::Table(
                        TableError::InvalidDefinition(_) | TableError::InvalidRows(_),
                    )
                    | Error::Rows(_)),
                ) => {
                    if sifted_for.is_none()
                        || sifted_for
                            != Some(digest(self.table_for(&measurement.table).await?.as_ref()))
                    {
                        return Ok(Some(measurement));
                    }
                    rejected.merge(self.run(move || good.reject(&refusal.to_string())).await);
                }
                // Another writer has changed the table.
                Err(Error::Table(
                    TableError::AlreadyExists(_)
                    | TableError::NotFound(_)
                    | TableError::Dropped(_)
                    | TableError::ColumnsChanged(_)
                    | TableError::Conflicted(_),
                )) => return Ok(Some(measurement)),
                Err(error) => return Err(error),
            }
        }
        request.rejected.lock().merge(rejected);
        Ok(None)
    }

    async fn prepare(&self, table: &TableName, change: Change) -> Result<(), TableError> {
        match change {
            Change::Nothing => Ok(()),
            Change::Create(schema, options, names) => {
                self.tables.create_inferred(table, &schema, &options, names).await.map(drop)
            }
            Change::Alter(id, alteration) => {
                let snapshot = self.tables.snapshot(table).await?;
                if snapshot.definition().id.as_u128() != id {
                    return Err(TableError::Dropped(table.clone()));
                }
                self.tables.alter(&snapshot, alteration, None).await.map(drop)
            }
        }
    }

    /// Commits those of `points` that their sender may, and rejects the others.
    async fn commit_allowed(
        &self,
        table: &TableName,
        (points, sent): (&Points, &Points),
        request: &Request<'_>,
    ) -> Result<(), Error> {
        let refusal = match self.commit(table, (points, sent), request).await {
            Err(Error::Table(refusal @ TableError::WouldReplace(_))) => refusal,
            Err(Error::Table(TableError::Expired(_) | TableError::MayHaveExpired(_))) => {
                let now = self.tables.snapshot_for_definition(table).await?;
                let (rest, rejected) =
                    self.split_by_expiry(points, table, now.definition()).await?;
                if rest.count() == points.count() {
                    return Err(TableError::Conflicted(table.clone()).into());
                } else if rest.count() > 0 {
                    Box::pin(self.commit_allowed(table, (&rest, sent), request)).await?;
                }
                request.rejected.lock().merge(rejected);
                return Ok(());
            }
            outcome => return outcome,
        };
        let now = self.tables.snapshot_for_definition(table).await?;
        let (adding, replacing) = self.split_by_replacing(points, (&now, now.definition())).await?;
        if replacing.count() == 0 {
            return Err(TableError::InvalidRows(refusal.to_string()).into());
        }
        if adding.count() > 0 {
            let added = self.commit(table, (&adding, sent), request).await;
            added.map_err(|error| error.or_conflict(table))?;
        }
        request.rejected.lock().merge(replacing.reject(MAY_NOT_REPLACE));
        Ok(())
    }

    /// Merges `points`, which are among the lines that were `sent` for the table. If the very same ones have been
    /// sent before, a later line may have corrected them, so they are [written with care](super::resent).
    async fn commit(
        &self,
        table: &TableName,
        (points, sent): (&Points, &Points),
        request: &Request<'_>,
    ) -> Result<(), Error> {
        let keys_of = |lines: &Points| {
            let (clients_key, lines) = (request.key.map(str::to_owned), lines.clone());
            self.run(move || resend_keys(&lines, clients_key.as_deref()))
        };
        let (mut key, format_1_key) = keys_of(sent).await;
        // The good lines may have come by themselves. Format 2 also knew a request only by those.
        if points.count() < sent.count()
            && points.gathering().is_none()
            && let (Some(theirs), _) = keys_of(points).await
            && self.tables.earlier_ack(table, theirs).await?.is_some()
        {
            key = Some(theirs);
        }
        let reservation = &request.reservation;
        let prepare = |append: &mut Append| {
            append.on_match(OnMatch::MergeFields);
            request.scope.limit(append);
            if let Some(key) = format_1_key
                && may_have_format_1_keys(append.definition(), points.received_micros() / 1_000)
            {
                append.also_repeats(key);
            }
        };
        let points = &Box::pin(self.without_parted(table, points)).await?;
        if points.count() == 0 {
            return Ok(());
        }
        let appended = if points.gathering().is_some() {
            let held = (reservation, &request.unapplied);
            Box::pin(self.append_gathered_lines(table, (points, sent), (&prepare, key), held)).await
        } else {
            self.append(table, &Source::Points(points.clone()), prepare, key, reservation).await
        };
        let (first, is_repeat) = match (appended, key) {
            (Err(refusal @ Error::Table(TableError::WouldReplace(_))), Some(key)) => {
                (self.tables.earlier_ack(table, key).await?.ok_or(refusal)?, true)
            }
            (outcome, _) => outcome?,
        };
        if !is_repeat || self.may_be_stored_otherwise(table, points).await? {
            return Ok(());
        }
        let again = points.clone();
        let (timed, untimed) = self.run(move || again.split_by_timing()).await;
        let (unapplied, expired) =
            self.write_again(table, (&timed, first.version), reservation).await?;
        if request.key.is_none() && untimed.count() > 0 {
            Box::pin(self.commit_allowed(table, (&untimed, &untimed), request)).await?;
        }
        request.unapplied.lock().merge(unapplied);
        // Some of them were applied once, so the request must not be refused as having only bad lines.
        let are_all = expired.count() == points.count();
        if are_all { &request.unapplied } else { &request.rejected }.lock().merge(expired);
        Ok(())
    }

    /// Whether format 1 may have put `points` into other columns, so that the table would only seem to lack them.
    async fn may_be_stored_otherwise(
        &self,
        table: &TableName,
        points: &Points,
    ) -> Result<bool, Error> {
        let Some(table) = self.tables.last_seen(table).await? else { return Ok(false) };
        Ok(may_have_format_1_keys(&table, points.received_micros() / 1_000)
            && !lines::Layout::parted_columns(&table).is_empty())
    }
}

/// Tells one definition of a table from another, and from there being no table.
fn digest(table: Option<&Snapshot>) -> blake3::Hash {
    let mut hasher = blake3::Hasher::new();
    serde_json::to_writer(&mut hasher, &table.map(Snapshot::definition)).expect("it is plain data");
    hasher.finalize()
}

/// What marks an exact resend of `points`. Also the key that format 1 gave them.
pub(super) fn resend_keys(
    points: &Points,
    clients_key: Option<&str>,
) -> (Option<IdempotencyKey>, Option<IdempotencyKey>) {
    if clients_key.is_none() && points.untimed() == points.count() {
        return (None, None);
    }
    // An agent drops a batch that is refused, so a client's key that comes with other lines is another key.
    // No client can send this name as a key of its own, since a header has no line breaks.
    let digest = points.digest();
    let name = serde_json::json!([points.bucket(), clients_key, digest.to_string()]);
    let key = IdempotencyKey::for_rows(&format!("lines\n{name}"), &[]);

    let format_1_key = match points.untimed() {
        0 => {
            let name = format!("1 lines {}", points.digest_of_first(1));
            Some(IdempotencyKey::for_rows(&name, digest.as_bytes()))
        }
        _ => clients_key.map(|key| IdempotencyKey::for_rows(&format!("{key}\n{digest}"), &[])),
    };
    (Some(key), format_1_key)
}

fn may_have_format_1_keys(table: &Definition, now_ms: i64) -> bool {
    table.line_names().and_then(|names| names.older).is_some_and(|older| {
        now_ms.saturating_sub(older.at_ms).max(0) as u128 <= table.options.key_retention.as_millis()
    })
}

impl Plan {
    /// For those `points` of `measurement` that have not been turned down yet.
    fn new(
        measurement: Measurement,
        points: &Points,
        table: Option<Snapshot>,
    ) -> Result<Plan, TableError> {
        let definition = table.as_ref().map(|it| &**it.definition());
        let (good, rejected) =
            match definition.map(|it| it.require(TableKind::Table, &measurement.table)) {
                Some(Err(refusal)) => (None, points.reject(&refusal.to_string())),
                _ => lines::sift(points, definition),
            };
        let mut plan = Plan {
            measurement,
            good: None,
            rejected,
            sifted_for: Some(digest(table.as_ref())),
            change: Change::Nothing,
            decoded_bytes: 0,
        };
        let Some((good, layout)) = good else { return Ok(plan) };
        let schema = layout.schema();
        plan.decoded_bytes = good.decoded_bytes(&schema);
        plan.good = Some(good);
        plan.change = match table {
            None => Change::Create(schema, layout.options(), layout.new_names()),
            Some(_) if layout.needs_no_change() => Change::Nothing,
            Some(table) => {
                let at_ms = plan.measurement.points.received_micros() / 1_000;
                let older = OlderTable::of(&table, at_ms);
                Change::Alter(table.definition().id.as_u128(), layout.alteration(older)?)
            }
        };
        Ok(plan)
    }
}

impl Error {
    /// For lines that replaced nothing when they were compared with `table`: if they do now, it has changed.
    pub(super) fn or_conflict(self, table: &TableName) -> Error {
        match self {
            Error::Table(TableError::WouldReplace(_)) => {
                TableError::Conflicted(table.clone()).into()
            }
            other => other,
        }
    }

    /// A refusal says that nothing was applied, which is untrue once another table has its lines.
    /// But gathered batches would never get further, and count once when they come apart.
    fn unfinished_if(self, may_have_written: bool) -> Error {
        if may_have_written && !matches!(self, Error::Table(TableError::NotTogether)) {
            Error::Unfinished(self.to_string())
        } else {
            self
        }
    }
}
