//! Bodies that are files or parts of files, and are committed with their [records](crate::load_record).

use std::sync::Arc;

use apiary_table::{Ack, Definition, TableName, Version};
use arrow::array::RecordBatch;
use futures::future::try_join_all;
use parking_lot::Mutex;

use super::{Error, Ingest, Prepared};
use crate::formats::decode::{self, Source};
use crate::load_record::{LoadRecord, Step, USUAL_BATCH_BYTES, Values, places};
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

    /// Commits a whole file called `name`, unless the table has had it or its beginning and it is not to be added `again`.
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
        for place in &bookmarks {
            let standing = loaded.claim(place, &start).await?;
            if again {
                if standing.last.key_prefix != key && !standing.last.is_bulk {
                    start = start.based_on(standing.last);
                }
                continue;
            }
            for earlier in [&standing.last, &standing.marked] {
                if !self.begins_with(&body.source, definition, earlier).await? {
                    continue;
                } else if earlier.key_prefix == key && earlier.rows == values.rows {
                    return Ok(Ack { version: Version(earlier.version), rows: earlier.rows });
                }
                return Err(Error::LoadedBefore { rows: earlier.rows, file: earlier.file.clone() });
            }
            start = standing.shared_with(start);
        }
        bookmarks.push(places::of_name(&name));
        try_join_all(bookmarks.iter().map(|place| loaded.note(place, &start))).await?;

        let (batches, rows, sent_hash) = (start.batches + 1, values.rows, start.contents.clone());
        let record = values.noted_in(LoadRecord { batches, rows, sent_bytes, sent_hash, ..start });
        let step = Step::new(&loaded.loads.place(""), &record);
        let ack = self.write_step(table, &step, body, reservation).await?;
        let record = LoadRecord { version: ack.version.0, ..record }.completed();
        bookmarks.push(places::of_ending(&record.last_row));
        // The earlier bookmarks lead to it as well.
        let _ = try_join_all(bookmarks.iter().map(|place| loaded.note(place, &record))).await;
        Ok(ack)
    }

    async fn begins_with(
        &self,
        source: &Source,
        table: &Arc<Definition>,
        earlier: &LoadRecord,
    ) -> Result<bool, Error> {
        if earlier.rows == 0 {
            return Ok(false);
        }
        // Under a primary key no row is doubled, and an equal one may be there to undo a correction.
        Ok(self.hash_of_first(earlier.sent_bytes, source).await == earlier.sent_hash
            || table.options.primary_key.is_empty()
                && self.survey(source, table, earlier.rows).await?.values.hash()
                    == earlier.values_hash)
    }

    async fn hash_of_first(&self, bytes: u64, source: &Source) -> String {
        let Source::Body(.., body) = source else { unreachable!("lines are no file") };
        let first = body.slice(..body.len().min(bytes as usize));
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

impl Survey {
    fn add(&mut self, rows: &RecordBatch, most_rows: u64) {
        if self.values.rows == 0 {
            self.first_row = Values::of_row(rows, 0);
        }
        let count = (most_rows - self.values.rows).min(rows.num_rows() as u64);
        self.values.add(&rows.slice(0, count as usize));
    }
}
