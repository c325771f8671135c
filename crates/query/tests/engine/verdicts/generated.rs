//! Random expressions over the edges of every type: selected, filtered by, aggregated and stored.
//!
//! `expressions.grammar` has their forms. `EXPRESSIONS=1000..9000` tries those seeds instead of the
//! usual ones, and then also lists what was refused.

use std::collections::BTreeMap;

use apiary_lab::peers::{Cell, Rows};
use futures::StreamExt;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::witness::Witness::{Apiary, DuckDb, Postgres};
use super::witness::{Refusal, Witness, Witnesses};

const SEEDS: &str = "0..1500";
const COLUMNS: &str = "k INT, n INT, s SMALLINT, i INT, b BIGINT, d DECIMAL(12, 3), w DECIMAL(38, 10), r REAL, \
    x DOUBLE PRECISION, y DOUBLE PRECISION, t VARCHAR, u VARCHAR, day DATE, ts TIMESTAMPTZ, f BOOLEAN";
const ROWS: [&str; 10] = [
    "1, 1, 3, 3, '2.5', '0.1', '0.1', '0.1', '2.5', 'a,b', 'a', '2026-03-29', '2026-03-29 00:59:59.5+00', true",
    "2, -7, 12, 1774000000, '0.29', '3', '2.5', '0.29', '-3.5', ' Hop ', '', '2024-02-29', '2026-10-25 01:00:00+00', false",
    "0, 0, 0, 0, '0', '0', '-0.0', '-0.0', '0', '', ' ', '1970-01-01', '1970-01-01 00:00:00+00', false",
    "NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL",
    "3, 200, -1, -7, '-2.675', '-0.0000000001', '-1.5', '1.005', '1e-7', 'año 𝄞é', 'ñ', '2026-01-31', '2026-01-31 23:59:59.999999+00', true",
    "-1, 2, 100, 25, '1.005', '12345.6789012345', '100', '0.5', '0.49999999999999994', '12', 'A%', '1969-12-31', '1969-12-31 23:59:58.75+00', true",
    "5, 32767, 2147483647, 9007199254740993, '999999999.999', '1234567890123456789.0123456789', '16777216', '9007199254740992', '1e22', 'abcabc', 'bc', '2400-12-31', '2400-07-01 18:00:00+00', false",
    "1, 5, 65, 10, '-0.5', '0.5', 'NaN', 'NaN', 'Infinity', '100%_', '_', '2027-01-01', '2026-12-31 12:00:00+00', NULL",
    "2, -32768, -2147483648, -9223372036854775807, '-7.125', '-2.5', '3.4e38', '-Infinity', '5e-324', 'it''s', ',', '1600-03-01', '1600-03-01 01:02:03.004+00', true",
    "4, 10, 7, 100, '100', '1.5', '0.3', '1774000000.5', '0.30000000000000004', 'A1', 'a', '2026-06-15', '2026-06-15 06:30:15+00', false",
];

/// The forms of each kind: those of the deepest level, and the others.
struct Grammar(BTreeMap<String, [Vec<String>; 2]>);

impl Grammar {
    fn read() -> Grammar {
        let text = std::fs::read_to_string("tests/engine/verdicts/expressions.grammar").unwrap();
        let mut kinds = BTreeMap::<_, [Vec<_>; 2]>::new();
        let text = text.replace("\n    ", " ");
        for line in text.lines().filter(|it| !it.is_empty() && !it.starts_with('#')) {
            let (kind, rest) = line.split_once(' ').unwrap();
            let forms = rest[1..].split(';').map(|it| it.trim().to_owned());
            kinds.entry(kind.to_owned()).or_default()[usize::from(rest.starts_with('='))]
                .extend(forms);
        }
        Grammar(kinds)
    }

    /// `form` with its holes filled, by expressions of at most `depth` levels.
    fn fill(&self, form: &str, depth: u32, random: &mut ChaCha8Rng) -> String {
        let mut parts = form.split('<');
        let mut filled = parts.next().unwrap().to_owned();
        for part in parts {
            let hole =
                part.split_once('>').and_then(|(kind, rest)| Some((self.0.get(kind)?, rest)));
            let Some(([leaves, others], rest)) = hole else {
                filled += &format!("<{part}");
                continue;
            };
            filled += &match others.choose(random) {
                Some(form) if depth > 0 && random.random_bool(0.75) => {
                    self.fill(form, depth - 1, random)
                }
                _ => self.fill(leaves.choose(random).unwrap(), depth, random),
            };
            filled += rest;
        }
        filled
    }

    /// Statements of which the last is a query.
    fn case(&self, seed: u64) -> Vec<String> {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let (first, depth) = (random.random_range(0..ROWS.len()), random.random_range(1..=3));
        // One row that fails takes the others with it, so few are read.
        let rows =
            |count: usize| format!("edges WHERE k BETWEEN {first} AND {}", first + count - 1);
        let form = match seed % 8 {
            0 | 1 => format!("SELECT <any> AS v FROM {}", rows(1)),
            2 => format!(
                "SELECT k, CAST(v AS VARCHAR) FROM (SELECT k, <any> AS v FROM {}) AS q",
                rows(2)
            ),
            3 => "SELECT k FROM edges WHERE <bool>".to_owned(),
            4 => format!("SELECT <total> AS v FROM {}", rows(4)),
            5 => format!(
                "SELECT k, <moving> OVER (ORDER BY k ROWS 1 PRECEDING) AS v FROM {}",
                rows(3)
            ),
            6 => format!("SELECT k, rank() OVER (ORDER BY <any>) AS v FROM {}", rows(5)),
            _ => {
                let stored = self.fill("<stored>", depth, random);
                let (column, value) = stored.split_once(' ').unwrap();
                return vec![
                    format!(
                        "INSERT INTO stored (k, {column}) SELECT {seed}, {value} AS v FROM {}",
                        rows(1)
                    ),
                    format!("SELECT {column} FROM stored WHERE k = {seed}"),
                ];
            }
        };
        vec![self.fill(&form, depth, random)]
    }
}

async fn answer(witnesses: &Witnesses, witness: Witness, case: &[String]) -> Result<Cell, Refusal> {
    let mut rows = Rows(Vec::new());
    for sql in case {
        rows = witnesses.rows(witness, sql).await?;
    }
    Ok(Cell::List(rows.sorted().0.into_iter().map(Cell::List).collect()))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 3)]
async fn random_expressions_get_the_answer_on_which_the_peers_agree() {
    let rows = Vec::from_iter(ROWS.iter().enumerate().map(|(k, row)| format!("({k}, {row})")));
    let setup = [
        format!("CREATE TABLE edges ({COLUMNS})"),
        format!("CREATE TABLE stored ({COLUMNS})"),
        format!("INSERT INTO edges VALUES {}", rows.join(", ")),
    ];
    let (witnesses, grammar) = (&Witnesses::start(&setup).await, &Grammar::read());
    let chosen = std::env::var("EXPRESSIONS").ok();
    let (first, end) = chosen.as_deref().unwrap_or(SEEDS).split_once("..").unwrap();
    let judge = async |seed: u64| {
        let case = grammar.case(seed);
        let truth = answer(witnesses, Postgres, &case).await.ok()?;
        let second =
            answer(witnesses, DuckDb, &case).await.ok().filter(|it| it.agrees_with(&truth))?;
        let ours = answer(witnesses, Apiary, &case).await;
        let is_right =
            ours.as_ref().is_ok_and(|it| it.agrees_with(&truth) || it.agrees_with(&second));
        Some((format!("seed {seed}: {} is {truth}", case[0]), ours, is_right))
    };
    let seeds = futures::stream::iter(first.parse::<u64>().unwrap()..end.parse().unwrap());
    let judged = Vec::from_iter(
        seeds.map(judge).buffered(4).collect::<Vec<_>>().await.into_iter().flatten(),
    );

    let (mut faults, mut refused) = (Vec::new(), 0);
    for (claim, ours, _) in judged.iter().filter(|(.., is_right)| !is_right) {
        match ours {
            Ok(ours) => faults.push(format!("WRONG {claim}, not {ours}")),
            Err(refusal) if refusal.is_bug => {
                faults.push(format!("BUG {claim}: {}", refusal.message))
            }
            Err(refusal) => {
                refused += 1;
                if chosen.is_some() {
                    println!("REFUSED {claim}, but: {}", refusal.message.replace('\n', " "));
                }
            }
        }
    }
    println!("the peers agree on {}, of which {refused} were refused", judged.len());
    assert!(faults.is_empty(), "{}", faults.join("\n"));
    assert!(refused * 20 < judged.len(), "too much was refused");
}
