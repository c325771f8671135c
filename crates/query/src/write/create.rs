//! `CREATE TABLE`.

use std::sync::Arc;

use apiary_exec::error::Result;
use apiary_exec::wire::Columns;
use apiary_planner::sql::{self, CreateTable};
use apiary_table::{Ack, Error as TableError, IdempotencyKey, Transaction};
use serde::{Deserialize, Serialize};

use super::defined;
use crate::engine::Engine;
use crate::worker::{Call, Context, Permit, Session};

impl Engine {
    pub(super) async fn create_table(
        &self,
        transaction: Option<&Transaction>,
        create: CreateTable,
        key: Option<IdempotencyKey>,
        permit: Permit,
    ) -> Result<Option<Ack>> {
        let CreateTable { table, if_not_exists, options, columns } = create;
        let Columns(schema) = permit.call(PlanColumns(columns)).await?;
        drop(permit);
        let outcome = match transaction {
            Some(held) => {
                held.create(&table, &schema, &options, if_not_exists).await.map(|()| None)
            }
            None => self.tables.create(&table, &schema, &options, key).await.map(Some),
        };
        match outcome {
            Err(TableError::AlreadyExists(_)) if if_not_exists => Ok(None),
            outcome => defined(outcome),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct PlanColumns(sql::Columns);

impl Call for PlanColumns {
    type Reply = Columns;

    async fn run(self, cx: Context) -> Result<Columns> {
        Ok(Columns(Arc::new(cx.run(self.0.schema(Session::default().open(&cx)?)).await?)))
    }
}
