//! Bodies of InfluxDB's line protocol. One that is refused must leave every table as it was.

use anyhow::{Result, ensure};
use reqwest::Method;

use super::{Attack, Victim, is_success, mutate};
use crate::dice::Dice;

const TABLES: [&str; 2] = ["soil", "air"];
const FIELDS: &[&str] =
    &["level=0.25", "ticks=-7i", "count=7u", "alarm=true", r#"note="a \"dry\" day, \\ at last""#];
const WORDS: &[&str] = &["time", "i", "u", "T", "#", "\\ ", "\\,", "level", "sensor", "Soil"];

pub(super) struct Lines {
    rows: u64,
}

#[derive(Debug)]
pub(super) struct Body {
    precision: &'static str,
    text: String,
}

impl Lines {
    pub(super) async fn on(victim: &Victim) -> Result<Lines> {
        for table in TABLES {
            let columns = "time TIMESTAMP NOT NULL, sensor VARCHAR, field INT, level REAL";
            let options = "time_column = 'time', series = 'sensor'";
            let create = format!("CREATE TABLE {table} ({columns}) WITH ({options})");
            victim.client.sql_patiently(&create).await?;
        }
        Ok(Lines { rows: 0 })
    }
}

impl Attack for Lines {
    type Case = Body;

    fn make(&self, dice: &Dice) -> Body {
        let line = || {
            let fields = dice.some(1..=3, || dice.pick(FIELDS).to_owned()).join(",");
            let (table, time) = (dice.pick(&TABLES), dice.roll(0..=2_000_000_000));
            format!("{table},field=7,sensor=a\\ b {fields} {time}\n")
        };
        let text = mutate::words(dice, &dice.some(1..=3, line).concat(), WORDS);
        Body { precision: dice.pick(&["ns", "us", "ms", "s"]), text }
    }

    async fn send(&mut self, body: &Body, Victim { client, .. }: &Victim) -> Result<bool> {
        let path = format!("/api/v2/write?precision={}", body.precision);
        let response = client.request(Method::POST, &path).body(body.text.clone()).send().await?;
        let status = response.status().as_u16();
        let is_accepted = is_success(status, &response.bytes().await?)?;

        let before = std::mem::take(&mut self.rows);
        for table in TABLES {
            self.rows += client.table(table).await?.rows;
        }
        ensure!(is_accepted || self.rows == before, "a {status} added {} rows", self.rows - before);
        Ok(is_accepted)
    }
}
