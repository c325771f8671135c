//! Damage to the cache of a node while it is down. Its answers must not change.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};

use super::{Attack, Victim, mutate};
use crate::dice::Dice;

const QUESTION: &str = "SELECT count(*), sum(n), bit_xor(m), max(s) FROM t";

pub(super) struct Cache {
    answer: Vec<String>,
}

impl Cache {
    pub(super) async fn on(Victim { client, .. }: &Victim) -> Result<Cache> {
        client.sql_patiently("CREATE TABLE t (n BIGINT, m BIGINT, s VARCHAR)").await?;
        let rows = "SELECT n, n * n % 9973, md5(CAST(n AS VARCHAR)) FROM range(20000) numbers(n)";
        client.sql_patiently(&format!("INSERT INTO t {rows}")).await?;
        Ok(Cache { answer: client.sql_patiently(QUESTION).await?.lines() })
    }
}

impl Attack for Cache {
    /// The seed of the damage, which depends on what the cache holds by then.
    type Case = u64;

    fn make(&self, dice: &Dice) -> u64 {
        dice.roll(0..=i64::MAX) as u64
    }

    /// A case counts as accepted if there was a file to damage.
    async fn send(&mut self, &seed: &u64, victim: &Victim) -> Result<bool> {
        victim.node.kill();
        let (dice, files) = (Dice::new(seed), files_under(&victim.node.cache_dir())?);
        for file in files.iter().filter(|_| dice.one_in(2)) {
            let bytes = fs::read(if dice.one_in(5) { dice.pick(&files) } else { file.clone() })?;
            fs::write(file, mutate::bytes(&dice, bytes))?;
        }
        victim.node.restart().await?;
        let answer = victim.client.sql(QUESTION).await?.lines();
        ensure!(answer == self.answer, "the answer is {answer:?}, not {:?}", self.answer);
        Ok(!files.is_empty())
    }
}

fn files_under(folder: &Path) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder)? {
        match entry?.path() {
            path if path.is_dir() => files.extend(files_under(&path)?),
            path => files.push(path),
        }
    }
    files.sort();
    Ok(files)
}
