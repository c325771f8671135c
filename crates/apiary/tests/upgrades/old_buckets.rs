//! Buckets that earlier builds wrote must open with nothing lost.
//!
//! `write_bucket.py` made each archive in `buckets/`, and says what is in one. If a change makes
//! these tests fail, then it would lose somebody's data: mend the change, and never the archive.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use apiary_lab::{Ack, Batch, Client, NodeConfig, Rig, RigConfig};
use object_store::ObjectStoreExt;
use reqwest::Method;
use serde::Deserialize;
use serde_json::json;

use crate::{APIARY, PATIENCE, check_is_sound, eventually, run};

/// The last release of format 1.
pub(crate) const FORMAT_1: &str = "e253b37";
const A_YEAR: Duration = Duration::from_secs(365 * 24 * 60 * 60);

/// What the earlier build was sent, and what it answered.
#[derive(Deserialize)]
struct Record {
    tokens: Tokens,
    statements: Vec<Statement>,
    writes: Vec<Write>,
    /// Bodies of line protocol, with times in seconds.
    #[serde(default)]
    lines: Vec<String>,
    questions: Vec<Statement>,
    /// A query that the swarm ran, and whose job is still in the bucket.
    job: Option<Statement>,
    /// A write whose node was killed after it had left its commit request.
    unanswered: Option<Write>,
}

#[derive(Deserialize)]
struct Tokens {
    admin: String,
    read: String,
    #[serde(default)]
    write: String,
    revoked: String,
}

#[derive(Deserialize)]
struct Statement {
    id: Option<String>,
    sql: String,
    answer: String,
}

#[derive(Deserialize)]
struct Write {
    table: String,
    key: String,
    body: String,
    ack: Option<Ack>,
}

impl Write {
    fn batch(&self) -> Batch {
        Batch::csv(&self.body).key(&self.key)
    }
}

/// What the store gives as the Last-Modified of the objects, by which their ages are told.
#[derive(Clone, Copy)]
pub(crate) enum Age {
    /// The moment of the copy, as after a move to another store.
    JustCopied,
    /// Long ago, so that whatever has a limit to its age is due to be deleted.
    AYear,
}

pub(crate) struct OldBucket {
    pub(crate) rig: Rig,
    record: Record,
}

pub(crate) fn archive(release: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/upgrades/buckets/{release}.tar.gz"))
}

pub(crate) fn files_in(folder: &Path) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for entry in fs::read_dir(folder)? {
        match entry?.path() {
            path if path.is_dir() => files.extend(files_in(&path)?),
            path => files.push(path),
        }
    }
    Ok(files)
}

/// A version that is a year old says so itself, and its history is kept if only its date does.
fn stamped_a_year_earlier(json: &str) -> Result<Vec<u8>> {
    let mut json = json.to_owned();
    for field in [r#"{"commitInfo":{"timestamp":"#, r#""at_ms":"#] {
        let Some(start) = json.find(field).map(|at| at + field.len()) else { continue };
        let digits = start..start + json[start..].bytes().take_while(u8::is_ascii_digit).count();
        let time_ms = json[digits.clone()].parse::<u128>()? - A_YEAR.as_millis();
        json.replace_range(digits, &time_ms.to_string());
    }
    Ok(json.into_bytes())
}

async fn csv(client: &Client, request: serde_json::Value) -> Result<String> {
    let sent = client.request(Method::POST, "/v1/sql").header("Accept", "text/csv").json(&request);
    let response = sent.send().await?;
    let (status, text) = (response.status(), response.text().await?);
    ensure!(status.is_success(), "{request}: {status} {text}");
    Ok(text)
}

impl Statement {
    async fn check(&self, client: &Client, summaries: bool) -> Result<()> {
        let Statement { id, sql, answer } = self;
        let got = csv(client, json!({"sql": sql, "query_id": id, "summaries": summaries})).await?;
        ensure!(got == *answer, "{sql} (summaries: {summaries}) gave\n{got}\nand not\n{answer}");
        Ok(())
    }
}

impl OldBucket {
    /// Unpacks `archive` beside an empty store.
    async fn beside(archive: &Path) -> Result<OldBucket> {
        let rig = Rig::start(RigConfig::new(APIARY)).await?;
        let unpacked = Command::new("tar").arg("-xzf").arg(archive).current_dir(rig.dir()).status();
        ensure!(unpacked?.success(), "cannot unpack {archive:?}");
        let record = serde_json::from_slice(&fs::read(rig.dir().join("record.json"))?)?;
        Ok(OldBucket { rig, record })
    }

    /// Restores the backup in `archive`, which has no history.
    pub(crate) async fn restore(archive: &Path, args: &[&str]) -> Result<OldBucket> {
        let mut old = OldBucket::beside(archive).await?;
        old.record.questions.retain(|question| !question.sql.contains("AS OF"));
        let backup = old.rig.dir().join("backup").display().to_string();
        run(&old.rig, &[&["restore", "--from", &backup], args].concat()).await?;
        Ok(old)
    }

    pub(crate) async fn unpack(archive: &Path, age: Age) -> Result<OldBucket> {
        OldBucket::unpack_folder(archive, "bucket", age).await
    }

    /// Copies one of the buckets in `archive` into the store.
    pub(crate) async fn unpack_folder(archive: &Path, name: &str, age: Age) -> Result<OldBucket> {
        let OldBucket { rig, record } = OldBucket::beside(archive).await?;
        let folder = rig.dir().join(name);
        for file in files_in(&folder)? {
            let key = file.strip_prefix(&folder)?.to_str().context("a key is text")?;
            // What has a checksum is left with the time that it states, which ages by itself.
            let is_stamped = (key.ends_with(".json") || key.ends_with("/outline"))
                && fs::read(&file)?.starts_with(b"{");
            let bytes = match age {
                Age::AYear if is_stamped => stamped_a_year_earlier(&fs::read_to_string(&file)?)?,
                _ => fs::read(&file)?,
            };
            rig.bucket().put(&key.into(), bytes.into()).await?;
            // The earlier build has swept until now. A year in which no node ran would not count.
            if matches!(age, Age::AYear) && key != "hints/_swarm/swept" {
                File::open(rig.bucket_dir().join(key))?.set_modified(SystemTime::now() - A_YEAR)?;
            }
        }
        Ok(OldBucket { rig, record })
    }

    pub(crate) async fn start_node(&self, args: &[&str]) -> Result<Client> {
        let config = NodeConfig::default().args(["--threads", "2"]).args(args.iter().copied());
        Ok(self.as_admin(self.rig.add_node(config).await?.client()))
    }

    pub(crate) fn as_admin(&self, client: Client) -> Client {
        client.token(self.admin_token())
    }

    pub(crate) fn admin_token(&self) -> &str {
        &self.record.tokens.admin
    }

    pub(crate) fn as_writer(&self, client: Client) -> Client {
        client.token(&self.record.tokens.write)
    }

    pub(crate) async fn check_answers(&self, client: &Client) -> Result<()> {
        for question in self.record.questions.iter().chain(&self.record.job) {
            question.check(client, true).await?;
            question.check(client, false).await?;
        }
        let dropped = client.sql("SELECT * FROM dropped").await;
        ensure!(dropped.is_err_and(|error| error.status() == Some(404)));
        Ok(())
    }

    pub(crate) async fn check_tokens(&self, client: &Client, table: &str) -> Result<()> {
        let Tokens { read, revoked, .. } = &self.record.tokens;
        let refusal = async |token: &str, sql: &str| {
            client.clone().token(token).sql(sql).await.err().map(|error| error.status())
        };
        ensure!(refusal(read, &format!("SELECT * FROM {table}")).await.is_none());
        ensure!(refusal(read, &format!("DROP TABLE {table}")).await == Some(Some(403)));
        ensure!(refusal(revoked, "SELECT 1").await == Some(Some(401)));
        Ok(())
    }

    /// Sends every write and statement again. Each must get the answer that it got before.
    pub(crate) async fn resend_everything(&self, client: &Client) -> Result<()> {
        for write in &self.record.writes {
            let ack = client.write(&write.table, &write.batch()).await?;
            ensure!(Some(ack) == write.ack, "{} got {ack:?}, and not {:?}", write.key, write.ack);
        }
        for statement in &self.record.statements {
            statement.check(client, true).await?;
        }
        Ok(())
    }

    pub(crate) async fn resend_lines(&self, client: &Client) -> Result<()> {
        for body in &self.record.lines {
            let request = client.request(Method::POST, "/api/v2/write?precision=s");
            ensure!(request.body(body.clone()).send().await?.status() == 204);
        }
        Ok(())
    }

    async fn opens_with_nothing_lost(self, is_first_release: bool) -> Result<()> {
        check_is_sound(&self.rig)?;
        run(&self.rig, &["upgrade"]).await?;
        run(&self.rig, &["gaps"]).await?;
        let reader = self.start_node(&["--no-upkeep"]).await?;
        self.check_answers(&reader).await?;
        self.check_tokens(&reader, "remade").await?;
        let explain = json!({"sql": "EXPLAIN SELECT field, sum(level) FROM readings GROUP BY 1"});
        let plan = csv(&reader, explain.clone()).await?;
        // The first release's packs have no checksums, so its files' own summaries are read at first.
        let expected = if is_first_release { "rollup" } else { "packed" };
        ensure!(plan.contains(expected) && plan.contains("packed") != is_first_release, "{plan}");

        // This node compacts, collects and sweeps what the earlier build left.
        let writer = self.start_node(&["--sweep", "2s"]).await?;
        let (resent, fenced) = tokio::join!(self.resend_everything(&writer), async {
            let are_fenced = async || {
                Ok(reader.members().await?.iter().filter(|it| it.state == "alive").count() == 2)
            };
            eventually("the nodes that were killed are fenced", are_fenced).await
        });
        resent.and(fenced)?;
        // A commit request that was never answered is not committed, and its write counts once if it is sent again.
        let interrupted = "SELECT x FROM interrupted ORDER BY x";
        ensure!(reader.sql(interrupted).await?.lines() == ["1", "2", "300"]);
        let unanswered = self.record.unanswered.as_ref().context("no write was interrupted")?;
        for _ in 0..2 {
            writer.write("interrupted", &unanswered.batch()).await?;
        }
        ensure!(reader.sql(interrupted).await?.lines() == ["1", "2", "300", "4000"]);

        // Enough new keys that they are sealed into a run, beside the old ones.
        for number in 0..110 {
            let batch = Batch::csv(format!("batch,value\n{},1\n", 1_000 + number));
            writer.write("batches", &batch.key(format!("new-{number}"))).await?;
        }
        let deleted = writer.sql("DELETE FROM batches WHERE batch >= 1000").await?;
        ensure!(deleted.lines() == ["110"]);
        writer.sql("INSERT INTO readings VALUES ('2026-01-02', 9, 'late', 1, 1)").await?;
        ensure!(writer.sql("DELETE FROM readings WHERE field = 9").await?.lines() == ["1"]);
        writer.until_tidy("readings", PATIENCE).await.context("upkeep never finished")?;

        let newcomer = self.start_node(&["--no-upkeep", "--spread", "always"]).await?;
        let is_packed = async || Ok(csv(&writer, explain.clone()).await?.contains("packed"));
        eventually("the summaries are packed", is_packed).await?;
        self.resend_everything(&newcomer).await?;
        for client in [&reader, &writer, &newcomer] {
            self.check_answers(client).await?;
        }
        check_is_sound(&self.rig)
    }
}

async fn open_every_archive(age: Age) -> Result<()> {
    let archives = files_in(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/upgrades/buckets"))?;
    ensure!(!archives.is_empty());
    for archive in archives {
        let bucket = OldBucket::unpack(&archive, age).await?;
        bucket
            .opens_with_nothing_lost(archive.ends_with("674a16c.tar.gz"))
            .await
            .with_context(|| format!("{archive:?}"))?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_earlier_builds_bucket_opens_with_nothing_lost_after_it_was_copied() -> Result<()> {
    open_every_archive(Age::JustCopied).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_earlier_builds_bucket_opens_with_nothing_lost_after_a_year() -> Result<()> {
    open_every_archive(Age::AYear).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_id_of_an_earlier_builds_job_keeps_its_answer() -> Result<()> {
    let old = OldBucket::unpack(&archive(FORMAT_1), Age::JustCopied).await?;
    run(&old.rig, &["upgrade"]).await?;
    let client = old.start_node(&["--no-upkeep"]).await?.timeout(PATIENCE);
    client.sql("INSERT INTO readings VALUES ('2026-01-02', 9, 'late', 9, 9)").await?;
    let job = old.record.job.as_ref().context("there is no job")?;
    ensure!(csv(&client, json!({"sql": job.sql})).await? != job.answer);
    job.check(&client, true).await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_earlier_builds_backup_is_restored_with_every_row_and_key() -> Result<()> {
    let mut old = OldBucket::restore(&archive(FORMAT_1), &["--keep-tokens"]).await?;
    // The backup was taken before that table was made.
    old.record.writes.retain(|write| write.table != "interrupted");
    old.record.statements.retain(|statement| !statement.sql.contains("interrupted"));
    let client = old.start_node(&[]).await?;
    old.check_answers(&client).await?;
    old.resend_everything(&client).await?;
    client.until_tidy("readings", PATIENCE).await.context("upkeep never finished")?;
    old.check_answers(&client).await?;
    check_is_sound(&old.rig)
}

/// The token that is named `revoked` was revoked after the backup was taken.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restore_revokes_every_token_and_leaves_the_bucket_shut() -> Result<()> {
    let old = OldBucket::restore(&archive(FORMAT_1), &[]).await?;
    let client = old.rig.add_node(NodeConfig::default()).await?.client();
    let Tokens { admin, revoked, .. } = &old.record.tokens;
    for client in [client.clone(), client.clone().token(admin), client.clone().token(revoked)] {
        ensure!(client.sql("SELECT 1").await.is_err_and(|error| error.status() == Some(401)));
    }
    let token = run(&old.rig, &["token", "create", "admin"]).await?;
    let count = client.token(token.trim()).sql("SELECT count(*) FROM rain").await?;
    ensure!(count.lines() == ["124"]);
    Ok(())
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn lines_that_an_earlier_build_stored_count_once_if_they_are_sent_again() -> Result<()> {
    let upgraded = OldBucket::unpack(&archive(FORMAT_1), Age::JustCopied).await?;
    run(&upgraded.rig, &["upgrade"]).await?;
    for old in [upgraded, OldBucket::restore(&archive(FORMAT_1), &["--keep-tokens"]).await?] {
        let client = old.start_node(&[]).await?;
        old.resend_lines(&client).await?;
        let is_of_lines = |it: &&Statement| it.sql.contains("rain");
        for question in old.record.questions.iter().filter(is_of_lines) {
            question.check(&client, true).await?;
        }
    }
    Ok(())
}
