//! Pinning what a statement reads through views.

use std::collections::BTreeSet;

use apiary_exec::error::{Error, ErrorKind, Result};
use apiary_table::{
    Alert, Error as TableError, Snapshot, TableName, Tables, View, format_length_of_time,
};
use datafusion::sql::sqlparser::tokenizer::Location;
use futures::future::OptionFuture;

use super::{Catalog, Doubts, ReadSnapshot, system};
use crate::sql::{FIGURES_SUFFIX, MOST_NESTED_VIEWS, Needs, Place, origin_of_webhook};

impl Catalog {
    /// Each snapshot of a table's present has every write that was acknowledged before this call.
    /// If there is a place for `doubts`, that is so only once they are settled. A table that is in
    /// `read_snapshot` is read as it is there.
    pub async fn pin(
        tables: &Tables,
        needs: &Needs,
        read_snapshot: &ReadSnapshot,
        doubts: Option<&Doubts>,
    ) -> Result<Catalog> {
        // A view seldom changes. Reading its tables beside it, and not after, saves it a round trip.
        let likely = likely_behind_views(tables, needs).into_iter();
        let likely = likely.filter(|name| !needs.held.contains_key(name));
        let likely = likely.map(|name| (name, Place(Location::empty())));
        let likely = Needs { tables: likely.collect(), ..Needs::default() };
        let guess = (!likely.tables.is_empty() && needs.transaction.is_none())
            .then(|| Box::pin(Catalog::pin_named(tables, &likely, read_snapshot, doubts)));
        let named = Catalog::pin_named(tables, needs, read_snapshot, doubts);
        let (catalog, guessed) = tokio::join!(named, OptionFuture::from(guess));
        let mut guessed = guessed.and_then(Result::ok).map(|it| it.named).unwrap_or_default();
        let (mut catalog, mut system) = (catalog?, needs.system.clone());

        let mut followed = BTreeSet::new();
        let mut without_rows = needs.unread.as_ref().filter(|it| needs.held.contains_key(it));
        for _ in 0..=MOST_NESTED_VIEWS {
            let mut more = Needs::default();
            let before = followed.len();
            for (name, (snapshot, _)) in &catalog.named {
                let Some(view) = snapshot.definition().view() else { continue };
                if name != snapshot.name().as_str() {
                    return Err(Error::unsupported(
                        "a view cannot be read AS OF an earlier version",
                    ));
                } else if followed.insert(name.clone()) {
                    more.add_reads_of(view)?;
                }
            }
            if followed.len() == before {
                break;
            }
            more.tables.retain(|name, _| {
                catalog.named.extend(guessed.remove_entry(name.as_str()));
                without_rows.take_if(|it| *it == name).is_some()
                    || !catalog.named.contains_key(name.as_str())
            });
            more.past.retain(|name, _| !catalog.named.contains_key(name));
            Box::pin(see_held_writes(&mut more, needs)).await?;
            let pinned = Box::pin(Catalog::pin_named(tables, &more, read_snapshot, doubts)).await;
            let pinned = pinned.map_err(|error| match error.kind() {
                ErrorKind::NotFound => {
                    Error::new(error.kind(), format!("{error}, and a view reads it"))
                }
                _ => error,
            })?;
            catalog.named.extend(pinned.named);
            catalog.histories.extend(pinned.histories);
            system.extend(more.system);
            if more.information_schema {
                catalog.listed = pinned.listed;
            }
        }
        Box::pin(catalog.add_figures(needs)).await?;
        for table in system {
            catalog.system.insert(table, Box::pin(system::read(table, tables, needs)).await?);
        }
        Ok(catalog)
    }

    /// Names the figures of each materialized view, once they are known to go with the rows of its table.
    async fn add_figures(&mut self, needs: &Needs) -> Result<()> {
        let mut figures = Vec::new();
        for view in self.snapshots() {
            let materialized = view.definition().materialized();
            let Some(table) = materialized.and_then(|it| self.snapshot(&it.table)) else {
                continue;
            };
            if view.check_figures_for(table.definition()).is_err() {
                // An expiry may have come between the two readings. It cannot if the view is read second.
                let table = self.tables.snapshot(table.name()).await?;
                self.tables.snapshot(view.name()).await?.check_figures_for(table.definition())?;
                return Err(Error::outlasted(format!("{} changed while it was read", view.name())));
            }
            if view.is_unsettled(table.definition()) && !needs.held.contains_key(view.name()) {
                self.tables.settle_view(view.name()).await?;
                let later = self.tables.snapshot(table.name()).await?;
                if later.definition().last_expiry() != table.definition().last_expiry() {
                    return Err(Error::outlasted(format!(
                        "{} changed while it was read",
                        view.name()
                    )));
                }
            }
            let name = format!("{}{FIGURES_SUFFIX}", view.name());
            figures.push((name, (view.figures()?, self.tables.pin(view))));
        }
        self.named.extend(figures);
        Ok(())
    }
}

/// Has `more` read what the transaction of `needs` has written, or else the snapshots that `needs` was given.
async fn see_held_writes(more: &mut Needs, needs: &Needs) -> Result<()> {
    let Some(transaction) = &needs.transaction else {
        more.held.clone_from(&needs.held);
        return Ok(());
    };
    if more.information_schema {
        more.held = transaction.redefined();
    }
    for name in transaction.written() {
        if more.tables.contains_key(&name) {
            let held = match transaction.view(&name).await {
                Err(TableError::NotFound(_)) => None,
                held => Some(held?),
            };
            more.held.insert(name, held);
        }
    }
    Ok(())
}

/// The other tables that a statement reads, if its views are as this node last saw them. It makes no request.
pub fn likely_behind_views(tables: &Tables, needs: &Needs) -> BTreeSet<TableName> {
    let (mut behind, mut unvisited) =
        (BTreeSet::new(), Vec::from_iter(needs.tables.keys().cloned()));
    while let Some(name) = unvisited.pop() {
        let mut reads = Needs::default();
        if let Some(view) = tables.known_definition(&name).as_ref().and_then(|it| it.view()) {
            reads.add_reads_of(view).ok();
        }
        let is_new =
            |name: &TableName| !needs.tables.contains_key(name) && behind.insert(name.clone());
        unvisited.extend(reads.tables.into_keys().filter(is_new));
    }
    behind
}

/// For `SHOW CREATE TABLE`. Any reader may ask, so it leaves out the path of a webhook.
pub(super) fn create_statement(snapshot: &Snapshot, view: &View) -> String {
    let quoted = |name: &str| format!("\"{}\"", name.replace('"', "\"\""));
    let aliases = match &view.aliases[..] {
        [] => String::new(),
        names => format!(" ({})", Vec::from_iter(names.iter().map(|it| quoted(it))).join(", ")),
    };
    if view.materialized.is_some() {
        let options = &snapshot.definition().options;
        let retention =
            options.retention.map(|it| format!("retention = '{}', ", format_length_of_time(it)));
        return format!(
            "CREATE MATERIALIZED VIEW {}{aliases} WITH ({}history = '{}') AS {}",
            quoted(snapshot.name().as_str()),
            retention.unwrap_or_default(),
            format_length_of_time(options.history),
            view.query
        );
    }
    let Some((alert, name)) = view.alert.as_ref().zip(Alert::name_in(snapshot.name())) else {
        return format!(
            "CREATE VIEW {}{aliases} AS {}",
            quoted(snapshot.name().as_str()),
            view.query
        );
    };
    let key = match alert.key.join(",").replace('\'', "''") {
        key if key.is_empty() => key,
        key => format!(", key = '{key}'"),
    };
    format!(
        "CREATE ALERT {}{aliases} WITH (every = '{}', webhook = '{}/...'{key}) AS {}",
        quoted(name),
        format_length_of_time(alert.every),
        origin_of_webhook(&alert.webhook).unwrap_or_default(),
        view.query
    )
}
