//! Puts the cases of a claim to one of the three databases, in as few statements as it can.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};

use apiary_lab::peers::{Cell, Peers, Rows};
use apiary_lab::queries::dialect;
use apiary_query::ErrorKind;
use futures::TryStreamExt;

use super::script::{Case, Claim};
use crate::{Node, store};

const NODES: usize = 3;
/// So many constant expressions share one `SELECT`.
const CASES_AT_ONCE: usize = 32;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Witness {
    Apiary,
    Postgres,
    DuckDb,
}

#[derive(Clone)]
pub(super) struct Refusal {
    pub(super) message: String,
    /// Apiary would have answered 500, which no verdict allows.
    pub(super) is_bug: bool,
}

/// A value, or for a query a list of its rows.
pub(super) type Answer = Result<Cell, Refusal>;

pub(super) struct Witnesses {
    peers: Peers,
    nodes: Vec<Node>,
    asked: AtomicUsize,
}

impl Witnesses {
    pub(super) async fn start(setup: &[String]) -> Witnesses {
        let (store, peers) = (store(), Peers::start().await.unwrap());
        let nodes: Vec<_> = (0..NODES).map(|_| Node::start(&store)).collect();
        for sql in setup {
            peers.execute(sql).await.unwrap();
            nodes[0].ask(sql).await.unwrap_or_else(|error| panic!("{sql}: {error}"));
        }
        Witnesses { peers, nodes, asked: AtomicUsize::new(0) }
    }

    pub(super) async fn rows(&self, witness: Witness, sql: &str) -> Result<Rows, Refusal> {
        let sql = &dialect::read(sql, witness != Witness::Apiary);
        let rows = match witness {
            Witness::Postgres => self.peers.postgres.ask(sql).await,
            Witness::DuckDb => self.peers.duckdb.ask(sql).await,
            Witness::Apiary => {
                let node = &self.nodes[self.asked.fetch_add(1, Ordering::Relaxed) % NODES];
                let batches = async { node.execute(sql).await?.stream.try_collect().await };
                let batches: Vec<_> = batches.await.map_err(|error| Refusal {
                    is_bug: error.kind() == ErrorKind::Internal,
                    message: error.to_string(),
                })?;
                Rows::of(&batches, true)
            }
        };
        rows.map_err(|error| Refusal { message: error.to_string(), is_bug: false })
    }

    /// An answer for each of `cases`. The holes in `columns` are columns, and the others constants.
    pub(super) async fn answers(
        &self,
        witness: Witness,
        claim: &Claim,
        cases: &[&Case],
        columns: &[usize],
    ) -> Vec<Answer> {
        let mut answers = vec![Ok(Cell::Null); cases.len()];
        let mut batches = batches(witness, claim, cases, columns);
        while let Some(batch) = batches.pop() {
            let together: Vec<_> = batch.iter().map(|&at| cases[at]).collect();
            match (self.batch(witness, claim, &together, columns).await, &batch[..]) {
                (Ok(cells), _) => {
                    assert_eq!(cells.len(), batch.len(), "{}", claim.sql);
                    batch.iter().zip(cells).for_each(|(&at, cell)| answers[at] = Ok(cell));
                }
                (Err(refusal), &[at]) => answers[at] = Err(refusal),
                // One case fails the whole statement, so find out which.
                (Err(_), _) => batches.extend(batch.chunks(batch.len().div_ceil(4)).map(Vec::from)),
            }
        }
        answers
    }

    async fn batch(
        &self,
        witness: Witness,
        claim: &Claim,
        cases: &[&Case],
        columns: &[usize],
    ) -> Result<Vec<Cell>, Refusal> {
        let sql = claim.filled(cases[0], columns);
        if claim.is_query() {
            let rows = self.rows(witness, &sql).await?;
            let rows = if is_ordered(&sql) { rows } else { rows.sorted() };
            return Ok(vec![Cell::List(rows.0.into_iter().map(Cell::List).collect())]);
        }
        let sql = if columns.is_empty() {
            let list = cases.iter().enumerate();
            let list = list.map(|(at, case)| format!("{} AS v{at}", claim.filled(case, &[])));
            format!("SELECT {}", joined(list))
        } else {
            let row = |case| joined(columns.iter().map(|&hole| claim.value(case, hole).to_owned()));
            let rows = joined(cases.iter().map(|case| format!("({})", row(case))));
            let names = joined(columns.iter().map(|hole| format!("c{hole}")));
            format!("SELECT {sql} AS v FROM (VALUES {rows}) AS t({names})")
        };
        Ok(self.rows(witness, &sql).await?.0.concat())
    }
}

/// The indices of the cases that can share a statement.
fn batches(witness: Witness, claim: &Claim, cases: &[&Case], columns: &[usize]) -> Vec<Vec<usize>> {
    let all: Vec<_> = (0..cases.len()).collect();
    // Postgres is asked first, so it meets most of the errors, and a statement costs it little.
    if claim.is_query() || witness == Witness::Postgres {
        return all.chunks(1).map(Vec::from).collect();
    }
    if columns.is_empty() {
        return all.chunks(CASES_AT_ONCE).map(Vec::from).collect();
    }
    let mut by_expression = BTreeMap::<_, Vec<_>>::new();
    for at in all {
        by_expression.entry(claim.filled(cases[at], columns)).or_default().push(at);
    }
    by_expression.into_values().collect()
}

/// Whether a query has an `ORDER BY` outside all brackets.
fn is_ordered(sql: &str) -> bool {
    sql.match_indices("ORDER BY")
        .any(|(at, _)| sql[..at].matches('(').count() == sql[..at].matches(')').count())
}

fn joined(parts: impl Iterator<Item = String>) -> String {
    parts.collect::<Vec<_>>().join(", ")
}
