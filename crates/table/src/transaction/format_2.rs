//! Transactions whose id was first used before the bucket had format 3.
//!
//! Their tables were committed one after another. The first had the transaction's id, and each other one an id
//! that was made from that and its name. So the upgrade may have left one half applied, for a resend to complete.

use super::Transaction;
use crate::{Error, Result, TableName};

pub(super) fn id_for(id: &str, first: &TableName, table: &TableName) -> String {
    if table == first { id.to_owned() } else { format!("{id}\0{table}") }
}

impl Transaction {
    /// Commits the tables that the earlier attempts have not.
    pub(super) async fn complete_from_format_2(&self, id: &str) -> Result<()> {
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
            self.commit_once(&id_for(id, &written[0], &held.name), &held.name, Vec::new()).await?;
        }
        Ok(())
    }
}
