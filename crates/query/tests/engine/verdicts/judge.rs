//! Finds what the three databases make of a claim, and whether that bears out its verdict.

use apiary_lab::peers::Cell;

use super::script::{Case, Claim, Judge, Kind, Verdict};
use super::witness::Witness::{Apiary, DuckDb, Postgres};
use super::witness::{Witness, Witnesses};

/// The examples that are shown of each claim that is false.
const EXAMPLES: usize = 3;

/// What came of one claim. Each list has a description of each case.
#[derive(Default)]
pub(super) struct Finding {
    pub(super) sql: String,
    /// The cases that have a right answer, or that should fail.
    pub(super) compared: usize,
    /// Whether the claim says anything about the functions in it, and was not vacuous.
    pub(super) is_evidence: bool,
    right: usize,
    wrong: Vec<String>,
    refused: Vec<String>,
    /// What no verdict allows.
    faults: Vec<String>,
}

pub(super) async fn hear(witnesses: &Witnesses, verdict: &Verdict, claim: &Claim) -> Finding {
    let mut finding = Finding { sql: claim.sql.clone(), ..Finding::default() };
    if verdict.kind == Kind::Unshared {
        let name = claim.sql.trim_end_matches("()");
        if has(witnesses, Postgres, name).await && has(witnesses, DuckDb, name).await {
            finding.faults.push(format!("Postgres and DuckDB both have {name}"));
        }
        return Finding { is_evidence: true, ..finding };
    }

    let cases = claim.cases();
    let Truth { answered, failed } = truth(witnesses, verdict.judge, claim, &cases).await;
    finding.compared = answered.len() + if verdict.kind == Kind::Strict { failed.len() } else { 0 };
    finding.is_evidence = verdict.kind == Kind::Disputed || !answered.is_empty();
    let (cases, truths): (Vec<_>, Vec<_>) = answered.into_iter().unzip();
    for columns in forms(claim) {
        let describe = |case| match &columns[..] {
            [] => claim.filled(case, &[]),
            _ => format!("{} with columns {columns:?}", claim.filled(case, &[])),
        };
        let answers = witnesses.answers(Apiary, claim, &cases, &columns).await;
        for ((case, truth), answer) in cases.iter().zip(&truths).zip(answers) {
            match answer {
                Ok(ours) if truth.iter().any(|it| ours.agrees_with(it)) => finding.right += 1,
                Ok(ours) => {
                    finding.wrong.push(format!("{} is {ours}, not {}", describe(case), truth[0]))
                }
                Err(refusal) => {
                    let list =
                        if refusal.is_bug { &mut finding.faults } else { &mut finding.refused };
                    list.push(format!(
                        "{} is {}, but: {}",
                        describe(case),
                        truth[0],
                        refusal.message
                    ));
                }
            }
        }
        // Errors are found one case at a time, so two forms must do: all constants and all columns.
        let is_mixed =
            (1..claim.holes.iter().filter(|it| it.is_typed).count()).contains(&columns.len());
        if verdict.kind != Kind::Strict || is_mixed {
            continue;
        }
        for case in &failed {
            let ask = async |witness, columns| {
                witnesses.answers(witness, claim, &[case], columns).await.remove(0)
            };
            match ask(Apiary, &columns).await {
                Ok(ours) if verdict.judge != Judge::Both || ask(DuckDb, &[]).await.is_err() => {
                    finding.wrong.push(format!("{} is {ours}, not an error", describe(case)));
                }
                Err(refusal) if refusal.is_bug => {
                    finding.faults.push(format!("{}: {}", describe(case), refusal.message));
                }
                _ => {}
            }
        }
    }
    finding
}

struct Truth<'a> {
    /// With the answer of each judge. They agree only to so many digits, so either will do.
    answered: Vec<(&'a Case, Vec<Cell>)>,
    /// The cases that the first judge refused.
    failed: Vec<&'a Case>,
}

async fn truth<'a>(
    witnesses: &Witnesses,
    judge: Judge,
    claim: &Claim,
    cases: &'a [Case],
) -> Truth<'a> {
    let cases: Vec<_> = cases.iter().collect();
    let first = if judge == Judge::DuckDb { DuckDb } else { Postgres };
    let (mut answered, mut failed) = (Vec::new(), Vec::new());
    for (&case, answer) in cases.iter().zip(witnesses.answers(first, claim, &cases, &[]).await) {
        match answer {
            Ok(cell) => answered.push((case, vec![cell])),
            Err(_) => failed.push(case),
        }
    }
    if judge == Judge::Both {
        let cases: Vec<_> = answered.iter().map(|(case, _)| *case).collect();
        let mut seconds = witnesses.answers(DuckDb, claim, &cases, &[]).await.into_iter();
        answered.retain_mut(|(_, cells)| {
            cells.extend(seconds.next().unwrap().ok().filter(|it| it.agrees_with(&cells[0])));
            cells.len() == 2
        });
    }
    Truth { answered, failed }
}

/// Which holes are columns: none, all, and each by itself. Constants are folded while planning, and
/// many functions have other code for a constant argument.
fn forms(claim: &Claim) -> Vec<Vec<usize>> {
    let typed = (0..claim.holes.len()).filter(|&hole| claim.holes[hole].is_typed);
    let typed: Vec<_> = typed.filter(|_| !claim.is_query()).collect();
    let mut forms = vec![Vec::new(), typed.clone()];
    forms.extend(typed.iter().map(|&hole| vec![hole]));
    forms.dedup();
    forms
}

/// Whether a peer has a function of this name, in its catalogue or, like `coalesce`, in its grammar.
async fn has(witnesses: &Witnesses, peer: Witness, name: &str) -> bool {
    let catalogue = match peer {
        Postgres => "pg_proc WHERE proname",
        _ => "duckdb_functions() WHERE function_name",
    };
    let listed = witnesses.rows(peer, &format!("SELECT 1 FROM {catalogue} = '{name}'")).await;
    let mut has = !listed.unwrap_or_else(|it| panic!("{}", it.message)).is_empty();
    for arguments in ["", "(1)", "(1, 1)", "('a')"] {
        has = has || witnesses.rows(peer, &format!("SELECT {name}{arguments}")).await.is_ok();
    }
    has
}

/// Why the findings of a line's claims do not bear out its verdict, if they do not.
pub(super) fn objections(verdict: &Verdict, findings: &[Finding]) -> Vec<String> {
    let examples = |list: fn(&Finding) -> &Vec<String>| {
        findings.iter().flat_map(move |finding| {
            let all = list(finding);
            let shown = all.iter().step_by(all.len().div_ceil(EXAMPLES).max(1));
            shown.map(move |it| format!("(one of {}) {it}", all.len()))
        })
    };
    let (wrong, refused) = (|| examples(|it| &it.wrong), || examples(|it| &it.refused));
    let is_compared = findings.iter().any(|it| it.compared > 0);
    let is_answered = findings.iter().any(|it| it.right > 0);

    let mut objections: Vec<_> = examples(|it| &it.faults).collect();
    let mut demand =
        |holds: bool, otherwise: &str| objections.extend((!holds).then(|| otherwise.to_owned()));
    match &verdict.kind {
        Kind::Unshared => {}
        Kind::Disputed => demand(!is_compared, "the peers agree on some of this"),
        _ if !is_compared => demand(false, "the peers agree on none of this"),
        Kind::Same | Kind::Strict => objections.extend(wrong().chain(refused())),
        Kind::Partly => {
            demand(refused().next().is_some(), "nothing is refused");
            demand(is_answered, "everything is refused");
            objections.extend(wrong());
        }
        Kind::Refused => {
            demand(!is_answered, "some of this is answered");
            objections.extend(wrong());
        }
        Kind::Differs(words) => {
            let page = include_str!("../../../../../docs/sql.md").split_whitespace();
            demand(
                page.collect::<Vec<_>>().join(" ").contains(words),
                "docs/sql.md does not say so",
            );
            demand(wrong().next().is_some(), "nothing differs");
        }
    }
    objections
}
