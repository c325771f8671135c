//! `DELETE`.

use std::sync::Arc;

use apiary_table::{Ack, Condition, IdempotencyKey, TableName};
use datafusion::execution::SessionState;
use parking_lot::Mutex;

use super::condition::Where;
use super::{Versions, target};
use crate::catalog::{Basis, Catalog};
use crate::engine::Engine;
use crate::error::{Error, ErrorKind, Result};
use crate::request::Request;
use crate::runtime::{Class, Permit};
use crate::sql::{self, Source, Statement, Write};

impl Engine {
    pub(super) async fn delete(
        &self,
        request: &Request,
        table: &TableName,
        source: Source,
        key: Option<IdempotencyKey>,
        permit: Permit,
        read: &mut Versions,
    ) -> Result<Ack> {
        // Whole files pass through memory.
        let class = permit.class().max(Class::Heavy);
        let permit = self.resources.runner.exchange(permit, class).await?;
        let (catalog, condition) = self.plan_delete(request, source, &permit).await?;
        let condition = Arc::new(condition);
        if let Some(transaction) = &request.transaction {
            let view = target(&catalog, table)?;
            let rows = transaction.delete(view, condition, permit.memory_bytes(), None).await?;
            return Ok(Ack { version: view.version(), rows });
        }
        let first =
            (target(&catalog, table)?.clone(), Arc::clone(&condition) as Arc<dyn Condition>);
        let planned = Mutex::new((catalog, condition));
        let replan = || async {
            let sql = request.sql.clone();
            let statement = permit.run(async move { sql::parse(&sql) }).await?;
            let Statement::Write(Write::Delete { source, .. }) = statement else {
                return Err(Error::new(ErrorKind::Internal, "a DELETE was read in two ways"));
            };
            let (catalog, condition) = self.plan_delete(request, source, &permit).await?;
            let (snapshot, mut planned) = (target(&catalog, table)?.clone(), planned.lock());
            planned.0 = catalog;
            if !planned.1.is_same_as(&condition) {
                planned.1 = Arc::new(condition);
            }
            Ok((snapshot, Arc::clone(&planned.1) as Arc<dyn Condition>))
        };
        let ack = self.tables.delete_as_planned(first, replan, key, permit.memory_bytes()).await?;
        *read = planned.lock().0.versions();
        Ok(ack)
    }

    async fn plan_delete(
        &self,
        request: &Request,
        source: Source,
        permit: &Permit,
    ) -> Result<(Catalog, Where)> {
        let (catalog, state) = self.pin_for_rewrite(request, &source, permit).await?;
        Ok((catalog, permit.run(Where::plan(state, source.tree)).await?))
    }

    /// The tables of a `DELETE` or an `UPDATE`, and a session in which to plan it.
    pub(super) async fn pin_for_rewrite(
        &self,
        request: &Request,
        source: &Source,
        permit: &Permit,
    ) -> Result<(Catalog, SessionState)> {
        let catalog = Catalog::pin(&self.tables, &source.needs, &Basis::default(), None).await?;
        // This fixes `now()`, which must not be earlier than anything in the catalog was written.
        let mut state = self.session(permit);
        request.time_zone.apply_to(state.config_mut().options_mut());
        catalog.register(&state)?;
        Ok((catalog, state))
    }
}
