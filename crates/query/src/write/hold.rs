//! Adding a write to a [`Transaction`], unless an earlier attempt under the same id has settled it.

use apiary_exec::error::{Error, ErrorKind, Result};
use apiary_table::{AttemptError, Reply, TableName, Transaction};
use arrow::datatypes::SchemaRef;
use arrow::ipc::reader::StreamReader;
use arrow::ipc::writer::StreamWriter;
use base64::prelude::{BASE64_STANDARD, Engine as _};

use super::Report;
use crate::engine::Engine;
use crate::request::Request;

impl Engine {
    /// The columns that the `RETURNING` of `request` had for a committed attempt at its transaction.
    pub async fn columns_returned_before(request: &Request) -> Result<Option<SchemaRef>> {
        let Some(transaction) = &request.transaction else { return Ok(None) };
        match transaction.foresee(&request.identity()).await? {
            Some(reply @ Reply::Rows(..)) => Ok(outcome_of(reply)?.returned.map(|it| it.schema())),
            _ => Ok(None),
        }
    }

    /// Adds a write that needs no plan, for which `text` stands, to `transaction`. `insert` holds it and counts its rows.
    pub async fn hold_unplanned(
        transaction: &Transaction,
        table: &TableName,
        text: &str,
        insert: impl Future<Output = apiary_table::Result<u64>>,
    ) -> Result<u64> {
        let write = async { Ok(Report { count: insert.await?, ..Report::default() }) };
        Ok(hold(transaction, table, &[text], false, write).await?.count)
    }
}

/// Adds `write`, which changes `table`, to `transaction`: wholly, or if it fails not at all.
pub(super) async fn hold(
    transaction: &Transaction,
    table: &TableName,
    texts: &[&str],
    returns_rows: bool,
    write: impl Future<Output = Result<Report>>,
) -> Result<Report> {
    let recalled = transaction.recall(table, texts).await?;
    let is_scratch = transaction.is_scratch(table);
    let outcome = match recalled {
        Some(reply @ Reply::Failure(..)) => outcome_of(reply),
        // Its rows were not kept, so it is run for their sake alone.
        Some(reply @ Reply::Count(_)) if returns_rows && !is_scratch => {
            let before = transaction.savepoint();
            let outcome = write.await;
            transaction.roll_back_to(before);
            outcome.or_else(|error| if error.is_refusal() { outcome_of(reply) } else { Err(error) })
        }
        Some(reply) if !is_scratch => outcome_of(reply),
        _ => {
            let before = transaction.savepoint();
            match write.await.inspect_err(|_| transaction.roll_back_to(before)) {
                // The rollback has taken the new columns with it.
                Err(error) if error == Error::new_columns() => {
                    transaction.follow_columns().await?;
                    Err(error)
                }
                Err(error) if error.denies_applying() => {
                    transaction.ask_again();
                    match transaction.recall(table, texts).await? {
                        Some(reply) => outcome_of(reply),
                        None => Err(error),
                    }
                }
                outcome => outcome,
            }
        }
    };
    // A call to try again must not be given to every later attempt too.
    if outcome.as_ref().is_err_and(|error| !error.is_refusal()) {
        return outcome;
    }
    transaction.note(table, texts, reply_to(&outcome)?).await?;
    outcome
}

fn reply_to(outcome: &Result<Report>) -> Result<Reply> {
    Ok(match outcome {
        Ok(Report { count, returned: None, .. }) => Reply::Count(*count),
        Ok(Report { count, returned: Some(rows), .. }) => {
            let mut stream = StreamWriter::try_new(Vec::new(), rows.schema_ref())?;
            stream.write(rows)?;
            Reply::Rows(*count, BASE64_STANDARD.encode(stream.into_inner()?))
        }
        Err(error) => Reply::Failure(error.code(), error.to_string()),
    })
}

fn outcome_of(reply: Reply) -> Result<Report> {
    let (count, returned) = match reply {
        Reply::Count(count) => (count, None),
        Reply::Rows(count, rows) => {
            let unreadable = |_| Error::new(ErrorKind::Damaged, "the kept rows cannot be read");
            let stream = BASE64_STANDARD.decode(rows).map_err(unreadable)?;
            (count, StreamReader::try_new(&stream[..], None)?.next().transpose()?)
        }
        Reply::Failure(code, message) => return Err(Error::from_code(&code, &message)),
    };
    Ok(Report { count, returned, ..Report::default() })
}
