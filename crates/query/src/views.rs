//! Parsing a statement again, once some of the names in it have turned out to be views.

use apiary_exec::error::{Error, ErrorKind, Result};
use apiary_exec::wire::Held;
use apiary_planner::catalog::Catalog;
use apiary_planner::sql::{self, OnConflict, Source, Statement, Views, Write};
use datafusion::sql::parser::Statement as Tree;
use serde::{Deserialize, Serialize};

use crate::worker::{Call, Context, Permit};

impl Permit {
    /// Writes the views of `catalog` out in the tree of `source`, which was parsed from `sql`.
    pub(crate) async fn write_out_views(
        &self,
        sql: &str,
        source: &Source,
        catalog: &Catalog,
    ) -> Result<()> {
        let views = sql::views_among(catalog.named.iter().map(|(name, (it, _))| (name, it)));
        if views.is_empty() {
            return Ok(());
        }
        let (sql, tree) = (sql.to_owned(), source.tree.clone());
        self.call(WriteOutViews { sql, views, tree, is_of_conflict: source.is_of_conflict }).await
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct WriteOutViews {
    sql: String,
    views: Views,
    tree: Held<Tree>,
    is_of_conflict: bool,
}

impl Call for WriteOutViews {
    type Reply = ();

    async fn run(self, cx: Context) -> Result<()> {
        let parse = async move {
            let mut statement = sql::parse_with(&self.sql, &self.views)?;
            let source = match &mut statement {
                Statement::Write(Write::Insert {
                    on_conflict: Some(OnConflict { update, .. }),
                    ..
                }) if self.is_of_conflict => update.as_deref_mut(),
                statement => statement.source_mut(),
            };
            let changed = || Error::new(ErrorKind::Internal, "a statement was read in two ways");
            self.tree.set(source.ok_or_else(changed)?.tree.take()?)
        };
        cx.run(parse).await
    }
}
