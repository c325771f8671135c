//! Statements within a [`Transaction`]: they read its writes.

use std::collections::BTreeMap;

use apiary_exec::error::{Error, ErrorKind, Result};
use apiary_exec::runtime::rewrites::{Rewrite, Rewrites};
use apiary_planner::sql::{Needs, Statement};
use apiary_table::{Error as TableError, Snapshot, TableName, Transaction};
use futures::future::try_join_all;

use crate::request::Request;

impl Request {
    /// `statement`, reading the tables that this request's transaction has written as it sees them.
    pub(crate) async fn in_its_transaction(
        &self,
        mut statement: Statement,
        rewrites: &Rewrites,
    ) -> Result<Statement> {
        if let Some((transaction, source)) = self.transaction.as_ref().zip(statement.source_mut()) {
            let needs = &mut source.needs;
            needs.held =
                views(transaction, needs, |name| needs.unread.as_ref() != Some(name)).await?;
            needs.transaction = Some(transaction.clone());
            // No other query could use a result of rows that are not committed, and any view may read some.
            if !transaction.written().is_empty() {
                rewrites.forgo(Rewrite::KeptPartials);
            }
        } else if let Some(source) = statement.source_mut() {
            let given = self.snapshots.iter().map(|it| (it.name().clone(), Some(it.clone())));
            source.needs.held.extend(given);
        }
        Ok(statement)
    }
}

/// `outcome`, unless it is a refusal that may come only of the columns that `transaction` remembers.
pub(crate) async fn unless_columns_are_new<T>(
    transaction: Option<&Transaction>,
    outcome: Result<T>,
) -> Result<T> {
    if let Some(transaction) = transaction
        && outcome.as_ref().is_err_and(|error| error.kind() == ErrorKind::Invalid)
        && Box::pin(transaction.follow_columns()).await?
    {
        return Err(Error::new_columns());
    }
    outcome
}

/// What [`Needs::held`] is in `transaction`. Only the tables that `is_read` have their rows.
pub(crate) async fn views(
    transaction: &Transaction,
    needs: &Needs,
    is_read: impl Fn(&TableName) -> bool,
) -> Result<BTreeMap<TableName, Option<Snapshot>>> {
    let named = transaction.written().into_iter().filter(|name| needs.tables.contains_key(name));
    let named = Vec::from_iter(named.map(|name| (is_read(&name), name)));
    let view = |(is_read, name): (bool, TableName)| async move {
        let view = match is_read {
            true => transaction.view(&name).await,
            false => transaction.view_of_columns(&name).await,
        };
        match view {
            Err(TableError::NotFound(_)) => Ok((name, None)),
            view => Ok::<_, Error>((name, Some(view?))),
        }
    };
    let mut views =
        if needs.information_schema { transaction.redefined() } else { BTreeMap::new() };
    views.extend(try_join_all(named.into_iter().map(view)).await?);
    Ok(views)
}
