//! A last line that was loaded while it was being written, and has turned out longer.
//!
//! Another file can begin with the same bytes, as station 10's does with station 1's. So a row is taken back unasked only
//! for the same file: one at the same path of the same machine, with a whole row before that line.

use anyhow::{Context, Result, anyhow, ensure};
use arrow::array::RecordBatch;

use super::client::{Batch, Forbidden};
use super::load_history::{History, Known};
use super::load_unsent::{File, HalfLine, readable_rows};
use crate::load_record::{LoadRecord, places};

impl History {
    /// Takes back the row that was made of half of `line`, and gives the record from which `file` goes on.
    /// `None` if it is another file, or if the table no longer has that row as it was loaded, and has no key to tell what became of it.
    pub(super) async fn mend(
        &self,
        line: HalfLine,
        earlier: LoadRecord,
        file: &File,
        known: &mut Known,
    ) -> Result<Option<LoadRecord>> {
        if line.half == line.whole {
            return file.first_rows(earlier.rows, &earlier).await;
        } else if !self.repeats.replace_half_line {
            let is_at_same_place =
                earlier.found_at.as_ref().zip(file.place()).map(|it| *it.0 == it.1);
            if earlier.rows == 1 && is_at_same_place.map_or(self.repeats.keep_equal, |it| !it) {
                return Ok(None);
            }
            ensure!(
                earlier.rows > 1 && is_at_same_place == Some(true)
                    || self.keeps_its_key(&line, file)?,
                "its row {} begins with the last line of an earlier {}, which had no line ending, so nothing was sent. \
                 Give --replace-half-line if it is that file grown, to delete the row that was made of half of the line. \
                 If it is another file, --again adds all its rows",
                earlier.rows,
                earlier.file
            );
        }
        let (client, has_key) = (&self.client, self.has_primary_key());
        // Loads at once, or one after another that died here, take back one row between them.
        let id =
            format!("half-{}", places::named(&earlier.key_of(earlier.batches), &earlier.sent_hash));
        let rows = match client
            .write(&self.table, &id, &Batch::arrow(&line.half)?.taken_back())
            .await
        {
            Ok(ack) if ack.rows == 0 && !has_key => return Ok(None),
            Ok(_) => earlier.rows - 1,
            // It was taken back while the table had other columns.
            Err(error) if super::load::is_key_taken(&error) => earlier.rows - 1,
            Err(refusal) if has_key && refusal.is::<Forbidden>() => {
                // A token that may only add can still fill in what the row lacks. The lines after it wait for nobody.
                let whole = Batch::arrow(&line.whole)?;
                match client.write(&self.table, &client.fresh_id(), &whole).await {
                    Err(refusal) if refusal.is::<Forbidden>() => {
                        known.faults.push(refusal.context(format!(
                            "all its other rows are loaded, but row {} was loaded while it was half written. \
                             Load it with --again and a token that may replace values",
                            earlier.rows
                        )));
                    }
                    written => _ = written?,
                }
                earlier.rows
            }
            Err(error) => {
                return Err(error).context(
                    "half of a line was loaded as it was being written, and its row cannot be deleted",
                );
            }
        };
        if rows < earlier.rows
            && let Some(row) = self.displaced_by(&line, &earlier, file, known).await?
        {
            let (id, row) = (format!("{id}-displaced"), Batch::arrow(&row)?);
            match client.write(&self.table, &id, &row).await {
                Err(error) if super::load::is_key_taken(&error) => {}
                written => _ = written?,
            }
        }
        file.first_rows(rows, &earlier).await
    }

    /// Whether the whole of `line` has the key of its half, and so replaces that row whichever file it is of.
    fn keeps_its_key(&self, line: &HalfLine, file: &File) -> Result<bool> {
        let (key, table) = (self.key_columns(file)?, self.stored(&file.schema));
        let key_of = |row| anyhow::Ok(table.rounded(row)?.project(&key)?);
        Ok(!key.is_empty() && key_of(&line.half)? == key_of(&line.whole)?)
    }

    fn key_columns(&self, file: &File) -> Result<Vec<usize>> {
        self.facts.primary_key.iter().map(|it| Ok(file.schema.index_of(it)?)).collect()
    }

    /// The row that half of `line` has replaced, if it was cut within its key and the table now lacks that key.
    async fn displaced_by(
        &self,
        line: &HalfLine,
        earlier: &LoadRecord,
        file: &File,
        known: &mut Known,
    ) -> Result<Option<RecordBatch>> {
        let (key, mut table) = (self.key_columns(file)?, self.stored(&file.schema));
        let half = table.rounded(&line.half)?;
        if key.is_empty() || self.keeps_its_key(line, file)? {
            return Ok(None);
        }
        let LoadRecord { rows, earlier_rows, version, .. } = *earlier;
        let find = move |file: &File| {
            let names = table.facts.primary_key.clone();
            if table.has_like(&half, |it| names.contains(it.name()))?[0] {
                return Ok((None, true));
            }
            let (wanted, mut in_file) = (half.project(&key)?, None);
            let each = readable_rows(file.parts(), &file.schema)
                .flat_map(|it| (0..it.num_rows()).map(move |row| it.slice(row, 1)));
            for (position, row) in (0..rows - 1).zip(each) {
                if table.rounded(&row)?.project(&key)? == wanted {
                    in_file = Some((position, row));
                }
            }
            Ok(match in_file {
                // The table never saw it, since it was in the same batch.
                Some((position, row)) if position >= earlier_rows => (Some(row), true),
                _ => match table.row_as_of(version - 1, &wanted) {
                    Ok(stored) => (stored, true),
                    Err(_) => (in_file.map(|(_, row)| row), false),
                },
            })
        };
        let (row, is_sure) = file.run(find).await?;
        if !is_sure {
            known.faults.push(anyhow!(
                "all its rows are loaded, but row {rows} was first loaded with half of its key. If another \
                 file or a correction had a row of that key, send it again"
            ));
        }
        Ok(row)
    }
}
