//! Bodies that are files or parts of files, and are committed with their [records](crate::load_record).

use std::sync::Arc;

use apiary_table::{Ack, Definition, TableName, Version};
use arrow::array::RecordBatch;
use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;

use super::{Error, Ingest, Prepared};
use crate::formats::decode::{self, Source};
use crate::load_record::{LoadRecord, Standing, Step, USUAL_BATCH_BYTES, Values, places};
use crate::server::loaded::{Admission, Loaded};
use crate::server::memory::Reservation;

/// What is known of a file once it has been read through.
#[derive(Default)]
struct Survey {
    first_row: String,
    values: Values,
}

impl Ingest {
    /// Commits a batch of `apiary load`.
    pub(super) async fn write_step(
        &self,
        table: &TableName,
        step: &Step,
        body: &Prepared,
        reservation: &Mutex<Reservation>,
    ) -> Result<Ack, Error> {
        let loaded = Loaded::read(&self.tables, table).await?;
        let ack = match loaded.admit(step).await? {
            Admission::New(key) => self.write_rows(table, body, Some(key), reservation).await?,
            Admission::Repeated(ack) => ack,
        };
        match loaded.has_lost(ack.version.0) {
            true => Err(apiary_table::Error::KeyReused.into()),
            false => Ok(ack),
        }
    }

    /// Commits the rows of a whole file called `name` that the table has not had, or all of them `again`.
    /// Each sending of one upload has the same `key`.
    pub(super) async fn write_file(
        &self,
        table: &TableName,
        (name, again, key): (String, bool, String),
        body: &Prepared,
        reservation: &Mutex<Reservation>,
    ) -> Result<Ack, Error> {
        let (mut loaded, snapshot) =
            (Loaded::read(&self.tables, table).await?, self.tables.snapshot(table).await?);
        if snapshot.rows() == 0 {
            loaded.note_empty(snapshot.version().0).await?;
        }
        let (definition, sent_bytes) = (loaded.loads.definition(), body.source.bytes() as u64);
        let Survey { first_row, values } = self.survey(&body.source, definition, u64::MAX).await?;
        let contents = self.hash_of_first(sent_bytes, &body.source).await;
        let named = places::named(&first_row, &name);
        let mut bookmarks = vec![contents.clone(), first_row, named];
        let mut start = LoadRecord {
            file: name.clone(),
            key_prefix: key.clone(),
            batch_bytes: USUAL_BATCH_BYTES,
            contents,
            ..LoadRecord::default()
        }
        .tracked();
        let mut standings = Vec::new();
        for place in &bookmarks {
            let standing = loaded.claim(place, &start).await?;
            if !again {
                start = standing.shared_with(start);
                standings.push(standing);
            } else if standing.last.key_prefix != key && !standing.last.is_bulk {
                start = start.based_on(standing.last);
            }
        }
        // Of the bookmarks of earlier releases, only that of its name leads to a file that has grown.
        if let Some(namesake) = loaded.bookmark(&places::of_name(&name)).await? {
            standings.push(loaded.standing(namesake).await?);
        }
        if let Some(earlier) = self.beginning((&name, &body.source), definition, &standings).await?
        {
            if earlier.rows >= values.rows && earlier.key_prefix == key {
                return Ok(Ack { version: Version(earlier.version), rows: earlier.rows });
            } else if earlier.rows >= values.rows {
                return Err(match loaded.may_lack_rows_of(&earlier).await? {
                    true => Error::MayLack(earlier.file),
                    false => Error::LoadedBefore(earlier.file),
                });
            }
            start = earlier.continued_by(start, &standings);
        }
        bookmarks.push(places::of_name(&name));
        try_join_all(bookmarks.iter().map(|place| loaded.note(place, &start))).await?;

        let earlier_rows = start.rows;
        let (batches, rows, sent_hash) = (start.batches + 1, values.rows, start.contents.clone());
        let record = values.noted_in(LoadRecord { batches, rows, sent_bytes, sent_hash, ..start });
        let step = Step::new(&loaded.loads.place(""), &record);
        let source = Source::Rest(body.source.clone().into(), earlier_rows as usize);
        let rest = Prepared { source, scope: body.scope, title_lines: 0.into() };
        let body = if earlier_rows > 0 { &rest } else { body };
        let ack = self.write_step(table, &step, body, reservation).await?;
        let record = LoadRecord { version: ack.version.0, ..record }.completed();
        bookmarks.push(places::of_ending(&record.last_row));
        // The earlier bookmarks lead to it as well.
        let _ = try_join_all(bookmarks.iter().map(|place| loaded.note(place, &record))).await;
        Ok(ack)
    }

    /// The longest record that a file begins with, given the `standings` of its contents, its opening and its name.
    async fn beginning(
        &self,
        (name, source): (&str, &Source),
        table: &Arc<Definition>,
        standings: &[Standing],
    ) -> Result<Option<LoadRecord>, Error> {
        let [same, alike, named, others @ ..] = standings else { return Ok(None) };
        // Under a primary key no row is doubled, and an equal one may be there to undo a correction.
        let (own, has_key) = (named.own(name), !table.options.primary_key.is_empty());
        let mut records = vec![own, &same.marked, &same.last, &alike.last];
        records.extend(others.iter().map(|it| &it.last));
        records.sort_by_key(|it| std::cmp::Reverse(it.rows));
        for earlier in records.into_iter().filter(|it| it.rows > 0) {
            let around_its_end =
                text_of(source).get((earlier.sent_bytes as usize).saturating_sub(1)..);
            let is_within_a_line = |it: &[u8; 2]| !it.iter().any(|byte| b"\r\n".contains(byte));
            if !around_its_end.and_then(<[u8]>::first_chunk).is_some_and(is_within_a_line)
                && self.hash_of_first(earlier.sent_bytes, source).await == earlier.sent_hash
            {
                return Ok(Some(earlier.clone()));
            } else if !has_key {
                let values = self.survey(source, table, earlier.rows).await?.values;
                match (values.hash() == earlier.values_hash, earlier == own) {
                    (true, true) => return Ok(Some(earlier.clone())),
                    (false, false) => {}
                    _ => return Err(Error::Overlaps(earlier.file.clone())),
                }
            }
        }
        Ok(None)
    }

    async fn hash_of_first(&self, bytes: u64, source: &Source) -> String {
        let first = text_of(source).slice(..source.bytes().min(bytes as usize));
        self.run(move || blake3::hash(&first).to_string()).await
    }

    /// Reads up to `most_rows` of `source`.
    async fn survey(
        &self,
        source: &Source,
        table: &Arc<Definition>,
        most_rows: u64,
    ) -> Result<Survey, decode::Error> {
        let (limits, source, table) = (self.limits_for(source), source.clone(), table.clone());
        let (needed_bytes, source) =
            self.run(move || (source.clone().memory_needed(limits), source)).await;
        let _workspace = self.tables.memory().workspace(&self.env, 2 * needed_bytes).await;
        let mut decoder = self.run(move || source.decoder(&table, limits)).await?;
        let mut survey = Survey::default();
        while survey.values.rows < most_rows {
            let read = move || {
                let outcome = decoder.next().map(|rows| rows.map(|it| survey.add(&it, most_rows)));
                (outcome, decoder, survey)
            };
            let outcome;
            (outcome, decoder, survey) = self.run(read).await;
            if outcome.transpose()?.is_none() {
                break;
            }
        }
        Ok(survey)
    }
}

fn text_of(source: &Source) -> &Bytes {
    let Source::Body(.., body) = source else { unreachable!("a file is a whole body") };
    body
}

impl Survey {
    fn add(&mut self, rows: &RecordBatch, most_rows: u64) {
        if self.values.rows == 0 {
            self.first_row = Values::of_row(rows, 0);
        }
        let count = (most_rows - self.values.rows).min(rows.num_rows() as u64);
        self.values.add(&rows.slice(0, count as usize));
    }
}
