//! Every function, operator, cast and clause, beside a real Postgres and a real DuckDB.
//!
//! The rule is that where both accept a statement and agree, Apiary gives their answer or refuses.
//! The `.txt` files here give each piece of SQL a verdict, and this test checks that each verdict is
//! true and that every function in the session's registry has one. `README.md` describes the files.
//! `VERDICTS=text` checks only the lines whose file or SQL contains that text.

mod coercions;
mod generated;
mod judge;
mod registry;
mod script;
mod sessions;
mod witness;
mod zones;

use std::collections::BTreeSet;
use std::sync::Arc;

use futures::StreamExt;

use self::judge::Finding;
use self::script::Script;
use self::witness::Witnesses;

/// Enough to keep the three databases busy.
const CLAIMS_AT_ONCE: usize = 8;

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn every_verdict_is_true_and_every_function_has_one() {
    let script = Script::read("tests/engine/verdicts");
    let witnesses = Arc::new(Witnesses::start(&script.setup).await);
    let only = std::env::var("VERDICTS").ok();
    let is_chosen = |line: &&script::Line| {
        only.as_ref().is_none_or(|only| line.place.contains(only) || line.sql.contains(only))
    };
    let lines: Vec<_> = script.lines.iter().filter(is_chosen).collect();

    let claims = lines.iter().enumerate().flat_map(|(number, line)| {
        line.claims.iter().map(move |claim| (number, line.verdict.clone(), claim.clone()))
    });
    let heard = futures::stream::iter(claims).map(|(number, verdict, claim)| {
        let witnesses = Arc::clone(&witnesses);
        tokio::spawn(async move { (number, judge::hear(&witnesses, &verdict, &claim).await) })
    });
    let mut findings: Vec<Vec<Finding>> = lines.iter().map(|_| Vec::new()).collect();
    for heard in heard.buffer_unordered(CLAIMS_AT_ONCE).collect::<Vec<_>>().await {
        let (number, finding) = heard.unwrap();
        findings[number].push(finding);
    }

    let (mut faults, mut tried) = (Vec::new(), BTreeSet::new());
    for (line, findings) in lines.iter().zip(&findings) {
        let objections = judge::objections(&line.verdict, findings);
        if !objections.is_empty() {
            faults.push(format!("{}: {}\n  {}", line.place, line.sql, objections.join("\n  ")));
        }
        tried.extend(findings.iter().filter(|it| it.is_evidence).map(|it| it.sql.as_str()));
    }
    if only.is_none() {
        faults.extend(registry::without_verdict(&tried));
    }
    let cases: usize = findings.iter().flatten().map(|it| it.compared).sum();
    println!("{} verdicts, {cases} cases compared", lines.len());
    assert!(faults.is_empty(), "{}\n\n{} faults", faults.join("\n"), faults.len());
}
