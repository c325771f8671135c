//! Statements that are damaged, and expressions that are well formed but absurd.

use std::time::Duration;

use anyhow::Result;
use reqwest::Method;
use serde_json::json;

use super::{Attack, Victim, is_success, mutate};
use crate::Batch;
use crate::dice::Dice;
use crate::queries::random;

const STATEMENTS: &[&str] = &[
    "CREATE TABLE IF NOT EXISTS scratch (ts TIMESTAMP(6) NOT NULL, s VARCHAR(9), p DECIMAL(9, 2)) \
     WITH (time_column = 'ts', series = 's', history = '1 day', retention = '400 days')",
    "ALTER TABLE scratch ADD COLUMN IF NOT EXISTS q DECIMAL(38, 9)",
    "ALTER TABLE scratch SET (key_retention = '48 hours', series = 's,p')",
    "INSERT INTO scratch (ts, s, p) VALUES ('2026-07-01T12:00:00Z', 'a', 1.25), (now(), NULL, 2)",
    "DELETE FROM scratch WHERE p > 1 AND ts < now() - INTERVAL '1 day'",
    "DROP TABLE IF EXISTS scratch",
    "SELECT * FROM scratch VERSION AS OF 1 LIMIT 5 OFFSET 1",
    "SELECT count(*) FROM scratch TIMESTAMP AS OF '2026-06-01 12:00:00'",
    "SELECT * FROM scratch$history ORDER BY version DESC LIMIT 2",
    "EXPLAIN ANALYZE SELECT s, avg(p) FROM scratch GROUP BY 1",
    "SHOW COLUMNS FROM scratch",
];
const WORDS: &[&str] = &[
    "NULL",
    "DISTINCT",
    "ALL",
    "NOT",
    "*",
    "()",
    "(SELECT 1)",
    "LATERAL",
    "OVER ()",
    "unnest([1, 2])",
    "count(*)",
    "$1",
    "::",
    "||",
    "IN",
    "ANY",
    "[]",
    "LIMIT 0",
    "USING (k)",
    "AS OF",
    "GROUP BY ALL",
];
// Values of each kind. The columns are those of `random::tables`.
const NUMBERS: &str = "k; v; x; 0; 1; 2; -1; 65536; 2147483647; -2147483648; 9223372036854775807; \
    -9223372036854775808; v * 40000000; 0.5; 1e308; CAST('NaN' AS DOUBLE); CAST(9.5 AS DECIMAL(38, 37))";
const TEXTS: &str = "s; s; ''; 'a'; 'é𝄞'; '%'; '(a*)*\\1'; 'g'; 'day'; 'hex'; '%Y%:::z%'; \
    'Europe/London'; repeat('ab', 100000); X'ff00'";
const TIMES: &str = "ts; ts; now(); DATE '9999-12-31'; TIME '23:59:59'; \
    to_timestamp_seconds(8000000000000); to_timestamp_micros(-9223372036854775807)";
const INTERVALS: &str = "INTERVAL '1 hour'; INTERVAL '0 days'; INTERVAL '-2147483648 months'; \
    INTERVAL '1 nanosecond'; INTERVAL '2147483647 days'; ts - now()";
const LISTS: &str = "[]; [1, NULL, 3]; [k, g]; [x, 0.5]; ['a', s]; [[1], [2, 3]]; range(50000)";
const OTHERS: &str = "NULL; true; k > 9; {a: 1, b: s}; MAP {'a': 1}";
const OPERATORS: &[&str] =
    &["+", "-", "*", "/", "%", "||", "<", "=", "<<", "&", "LIKE", "~", "@>", "AT TIME ZONE"];
const TYPES: &[&str] = &[
    "TINYINT",
    "BIGINT",
    "REAL",
    "DECIMAL(38, 30)",
    "VARCHAR",
    "DATE",
    "TIME",
    "TIMESTAMP",
    "INTERVAL",
    "INT[]",
];
const MISNAMED: &[&str] = &["could not cast array of type", "Assertion failed"];
const FORMATS: &[&str] = &["application/json", "text/csv", "application/vnd.apache.arrow.stream"];

/// A query may rightly run or answer for ever. After this much of either we hang up.
const PATIENCE: Duration = Duration::from_secs(5);
const MOST_ANSWER_BYTES: usize = 8 << 20;

pub(super) struct Sql {
    functions: Vec<Function>,
}

struct Function {
    name: String,
    kind: String,
    /// The types of the arguments of each form that the node declares.
    signatures: Vec<Vec<String>>,
}

#[derive(Debug)]
pub(super) struct Statement {
    sql: String,
    format: &'static str,
}

impl Sql {
    pub(super) async fn on(Victim { client, .. }: &Victim) -> Result<Sql> {
        for (name, files) in random::tables() {
            let options = "WITH (time_column = 'ts', series = 'g')";
            client
                .sql_patiently(&format!("CREATE TABLE {name} ({}) {options}", random::COLUMNS))
                .await?;
            for rows in files.iter().take(2) {
                client.write(name, &Batch::arrow(rows)?).await?;
            }
        }
        let names = "SELECT DISTINCT routine_name, function_type FROM information_schema.routines";
        let types = "SELECT DISTINCT specific_name, rid, ordinal_position, data_type \
                     FROM information_schema.parameters WHERE parameter_mode = 'IN'";
        let names = client.sql_patiently(&format!("{names} ORDER BY 1, 2")).await?.rows();
        let types = client.sql_patiently(&format!("{types} ORDER BY 1, 2, 3, 4")).await?.rows();
        let function = |row: Vec<String>| {
            let forms = types.chunk_by(|a, b| a[..2] == b[..2]).filter(|form| form[0][0] == row[0]);
            let signatures = forms.map(|form| form.iter().map(|it| it[3].clone()).collect());
            Function {
                signatures: signatures.collect(),
                name: row[0].clone(),
                kind: row[1].clone(),
            }
        };
        Ok(Sql { functions: names.into_iter().map(function).collect() })
    }

    fn expression(&self, dice: &Dice) -> String {
        let argument = |wanted: &str| match dice.roll(0..=19) {
            0 => self.expression(dice),
            1 => value(dice, ""),
            _ => value(dice, wanted),
        };
        let operand = || argument("");
        let Function { name, kind, signatures } =
            &self.functions[dice.up_to(self.functions.len() - 1)];
        let arguments: Vec<_> = match signatures.is_empty() || dice.one_in(4) {
            false => dice.pick(signatures).iter().map(|wanted| argument(wanted)).collect(),
            true => {
                let first =
                    if name.starts_with("array") || name.starts_with("list") { "List" } else { "" };
                let wanted = [first, dice.pick(&["", first, "Int"]), "Int", "Int"];
                wanted[..=dice.pick(&[0, 1, 1, 2, 2, 3])].iter().map(|it| argument(it)).collect()
            }
        };
        let call = format!("{name}({})", arguments.join(", "));
        match (dice.roll(0..=9), kind.as_str()) {
            (0, _) => format!("({} {} {})", operand(), dice.pick(OPERATORS), operand()),
            (1, _) => format!("CAST({} AS {})", operand(), dice.pick(TYPES)),
            (_, "WINDOW") | (2 | 3, "AGGREGATE") => {
                let (unit, key) =
                    (dice.pick(&["ROWS", "RANGE", "GROUPS"]), dice.pick(&["k", "x", "ts"]));
                let reach = || value(dice, if key == "ts" { "Interval" } else { "Int" });
                format!(
                    "{call} OVER (ORDER BY {key} {unit} BETWEEN {} PRECEDING AND {} FOLLOWING)",
                    reach(),
                    reach()
                )
            }
            _ => call,
        }
    }
}

/// A value for a parameter of the type `wanted`, or of any if that is not known.
fn value(dice: &Dice, wanted: &str) -> String {
    let kinds = [
        ("List", LISTS),
        ("Interval", INTERVALS),
        ("Int", NUMBERS),
        ("Float", NUMBERS),
        ("Decimal", NUMBERS),
        ("String", TEXTS),
        ("Utf8", TEXTS),
        ("Time", TIMES),
        ("Date", TIMES),
        ("Boolean", OTHERS),
    ];
    let known = kinds.into_iter().find(|(name, _)| wanted.contains(name));
    let values: Vec<_> = known.unwrap_or_else(|| dice.pick(&kinds)).1.split("; ").collect();
    dice.pick(&values).to_owned()
}

impl Attack for Sql {
    type Case = Statement;

    fn make(&self, dice: &Dice) -> Statement {
        let sql = match dice.roll(0..=19) {
            0 => dice.pick(STATEMENTS).to_owned(),
            1 | 2 => mutate::words(dice, dice.pick(STATEMENTS), WORDS),
            3..=5 => mutate::words(dice, &random::query(dice.roll(0..=i64::MAX) as u64).sql, WORDS),
            _ => format!("SELECT {} FROM a", self.expression(dice)),
        };
        Statement { sql, format: dice.pick(FORMATS) }
    }

    async fn send(
        &mut self,
        Statement { sql, format }: &Statement,
        victim: &Victim,
    ) -> Result<bool> {
        let request = victim.client.request(Method::POST, "/v1/sql").header("Accept", *format);
        let exchange = async {
            let mut response = request.json(&json!({ "sql": sql })).send().await?;
            let mut body = Vec::new();
            // An answer that fails midway breaks off, as it should.
            while let Ok(Some(part)) = response.chunk().await {
                body.extend_from_slice(&part);
                if body.len() > MOST_ANSWER_BYTES {
                    return Ok(None);
                }
            }
            let (status, text) = (response.status().as_u16(), String::from_utf8_lossy(&body));
            // DataFusion calls some mistakes of type an internal error, and does no harm by it.
            let is_misnamed = status == 500 && MISNAMED.iter().any(|it| text.contains(it));
            if is_misnamed { Ok(Some(false)) } else { is_success(status, &body).map(Some) }
        };
        match tokio::time::timeout(PATIENCE, exchange).await.unwrap_or(Ok(None))? {
            Some(is_accepted) => Ok(is_accepted),
            None => victim.ensure_falls_idle().await.map(|()| true),
        }
    }
}
