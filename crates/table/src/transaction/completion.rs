//! Completing, by a resend, a transaction that only some of its tables have.
//!
//! That has two causes. A repair may have lost one table's version, and with it the transaction's key in that table.
//! Or the id was first used under format 2, which committed the tables one after another: the first under the
//! transaction's id, and each other under one that was made from that and its name.

use super::Transaction;
use crate::{Error, Result, TableName};

pub(super) fn id_in_format_2(id: &str, first: &TableName, table: &TableName) -> String {
    if table == first { id.to_owned() } else { format!("{id}\0{table}") }
}

impl Transaction {
    /// Commits the tables that lack the writes of the earlier attempts.
    pub(super) async fn complete(&self, id: &str) -> Result<()> {
        let (written, mut due) = (self.written(), Vec::new());
        for name in &written {
            if !self.is_committed(name).await? {
                due.push(self.written_to(name)?);
            }
        }
        // It might delete rows that the earlier attempt never copied.
        let deleting = due.iter().find(|it| !it.only_inserts() && !it.found.is_nil());
        if let Some(held) = deleting.filter(|_| due.len() < written.len()) {
            return Err(Error::PartlyCommitted(held.name.clone()));
        }
        for held in due {
            let name = &held.name;
            if self.is_of_format_2() {
                self.commit_once(&id_in_format_2(id, &written[0], name), name, Vec::new()).await?;
            } else {
                Box::pin(self.commit_with_key(name, Some(self.key_for(id)))).await?;
            }
        }
        Ok(())
    }
}
