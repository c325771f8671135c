//! The id of a transaction, under which it can be sent again without being applied twice.
//!
//! Each table's commit is a [statement](crate::idempotency::statement) of its own. The first table has the
//! transaction's id, and each other has one that is made from the id and its name. So a second attempt
//! completes a commit that was interrupted between tables. The "text" of each is a hash of all the
//! transaction's writes, so that the id is refused for any other transaction.

use super::Transaction;
use super::held::Held;
use crate::{Error, IdempotencyKey, Result, Standing, TableName};

impl Transaction {
    /// Gives it an id, or takes its id away. The last that is given before the commit counts.
    pub fn set_id(&self, id: Option<&str>) {
        *self.0.id.lock() = id.map(str::to_owned);
    }

    /// Records that a statement with this `text` has written to `table`, even if it changed nothing.
    /// Every attempt then has the same tables in the same order.
    pub async fn note_statement(&self, table: &TableName, text: &str) -> Result<()> {
        if self.held(table).is_none() {
            self.keep(Held::of(&*self.latest(table).await?))?;
        }
        let mut held = self.0.held.lock();
        // A single statement keeps its own text, so its id means what it does outside a transaction.
        held.text = Some(match &held.text {
            None => text.into(),
            Some(earlier) => {
                let mut hasher = blake3::Hasher::new();
                hasher.update(blake3::hash(earlier.as_bytes()).as_bytes()).update(text.as_bytes());
                hasher.finalize().to_hex().as_str().into()
            }
        });
        held.statements += 1;
        Ok(())
    }

    /// Whether an earlier attempt under this id has committed `table`. If so, the caller may pass over a
    /// statement that has failed, and the transaction can then be committed under no other id.
    pub async fn excuse_if_committed(&self, table: &TableName) -> Result<bool> {
        let id = self.0.id.lock().clone();
        let Some(id) = id.filter(|id| self.may_have_id(Some(id))) else { return Ok(false) };
        let standing = self.0.tables.standing(&self.id_for(&id, table)).await?;
        if standing == Some(Standing::Done) {
            self.0.held.lock().excused_under = Some(id);
        }
        Ok(standing == Some(Standing::Done))
    }

    pub(super) fn key_for(&self, table: &TableName) -> Result<Option<IdempotencyKey>> {
        let (id, text) = (self.0.id.lock().clone(), self.savepoint().text.unwrap_or_default());
        if !self.may_have_id(id.as_ref()) {
            return Err(Error::InvalidRows(
                "a statement of this transaction failed while it had the id of a committed one; nothing was applied".into(),
            ));
        }
        Ok(id.map(|id| IdempotencyKey::for_statement(&self.id_for(&id, table), &text)))
    }

    fn may_have_id(&self, id: Option<&String>) -> bool {
        self.0.held.lock().excused_under.as_ref().is_none_or(|bound| id == Some(bound))
    }

    fn id_for(&self, id: &str, table: &TableName) -> String {
        match self.written().first().is_none_or(|first| first == table) {
            true => id.to_owned(),
            false => format!("{id}\0{table}"),
        }
    }
}
