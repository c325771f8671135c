//! Runs the scripts in `stories/`, which are in sqllogictest's format.
//!
//! Each `connection` is another node on the same bucket. A statement may begin with the comment
//! `-- id: NAME` to be sent with that query id, or `-- versions` to show the versions that it names
//! instead of its rows. `REWRITE=1` replaces what a script expects with what happened.

use apiary_query::{Error, Request};
use async_trait::async_trait;
use sqllogictest::{
    AsyncDB, DBOutput, DefaultColumnType, Runner, default_column_validator, default_normalizer,
    default_validator,
};

use crate::{Node, cells, store};

macro_rules! stories {
    ($($name:ident),* $(,)?) => {$(
        #[tokio::test]
        async fn $name() {
            tell(concat!("tests/engine/stories/", stringify!($name), ".slt")).await;
        }
    )*};
}

stories![
    a_season_of_readings,
    tables_come_and_go,
    tables_made_of_queries,
    views,
    looking_back,
    undoing_mistakes,
    buckets_follow_the_wall_clock,
    a_statement_sent_twice,
    rows_are_deleted_and_columns_added,
    columns_are_changed,
    rows_are_updated,
    writes_return_their_rows,
    writes_name_other_tables,
    one_row_for_each_key,
    a_value_is_stored_as_it_was_sent,
    absurd_timestamps,
    spans_copies_and_unknowns,
    shortcuts_change_no_answer,
    statistics_never_mislead,
    mistakes_and_refusals,
    clauses_are_used_or_refused,
    hostile_sql,
    conditions_mean_what_they_say,
];

/// Each block of SQL is run in turn, and its last statement must give the block of text after it.
#[tokio::test]
async fn the_examples_of_time_series_give_the_answers_that_their_page_shows() {
    let node = Node::start(&store());
    for block in include_str!("../../../../docs/time-series.md").split("```sql\n").skip(1) {
        let (statements, rest) = block.split_once("\n```\n").unwrap();
        let mut rows = Vec::new();
        for sql in statements.split(";\n") {
            rows = node.ask(sql).await.unwrap_or_else(|error| panic!("{sql}: {error}"));
        }
        if let Some(shown) = rest.strip_prefix("```text\n") {
            assert_eq!(rows.join("\n"), shown.split_once("\n```").unwrap().0, "{statements}");
        }
    }
}

async fn tell(path: &str) {
    let store = store();
    let mut runner = Runner::new(|| std::future::ready(Ok(Node::start(&store))));
    if std::env::var_os("REWRITE").is_some() {
        let (rows, columns) = (default_validator, default_column_validator);
        runner.update_test_file(path, " ", rows, default_normalizer, columns).await.unwrap();
    } else if let Err(error) = runner.run_file_async(path).await {
        panic!("{}", error.display(false));
    }
}

#[derive(Debug, thiserror::Error)]
#[error("{:?}: {}", .0.kind(), .0)]
pub(crate) struct Refusal(#[from] Error);

#[async_trait]
impl AsyncDB for Node {
    type Error = Refusal;
    type ColumnType = DefaultColumnType;

    async fn run(&mut self, sql: &str) -> Result<DBOutput<DefaultColumnType>, Refusal> {
        let query_id = sql.lines().find_map(|line| line.strip_prefix("-- id: ")).map(str::to_owned);
        let answer = self
            .engine
            .execute(Request { sql: sql.to_owned(), query_id, ..Request::default() })
            .await?;
        let rows = if sql.starts_with("-- versions") {
            answer.versions.iter().map(|(table, at)| vec![format!("{table}={at}")]).collect()
        } else {
            // A plan is one value of many lines.
            let rows = cells(answer).await?.into_iter().map(|row| row.join(" "));
            rows.flat_map(|row| row.lines().map(|line| vec![line.to_owned()]).collect::<Vec<_>>())
                .collect()
        };
        Ok(DBOutput::Rows { types: Vec::new(), rows })
    }

    async fn shutdown(&mut self) {}
}
