//! A table goes through every kind of change. Then each of its objects is lost or damaged in turn, and later comes back.
//! After either repair each row must be there once, unchanged, or be [named] in the report.

mod named;
mod several;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use apiary_bucket::sim::SimStore;
use apiary_table::TableName;
use apiary_table::check::{self, Depth};
use apiary_table::repair::{Options, Repair, Report};
use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, stream};

use self::Step::*;
use crate::{Node, store};

/// A trial mostly waits for the store.
const TRIALS_AT_ONCE: usize = 16;

#[derive(Debug, Clone, Copy, PartialEq)]
enum Step {
    Insert,
    Compact,
    Delete,
    Truncate,
    Update,
    UpdateAll,
    /// Adds a row, and in a table with a key also replaces one.
    Upsert,
    /// A transaction that updates a row, deletes another and inserts a third.
    Mixture,
    /// Compacts just the two newest files.
    CompactSome,
    /// Adds the primary key if there is none, or drops it.
    ToggleKey,
    /// To so many years.
    SetRetention(u8),
    Expire,
    AddColumn,
    /// Adds a column that joins the series, as a new tag does.
    AddTag,
    DropColumn,
    /// Drops the last column, and adds another of its name.
    ReuseName,
    /// Turns column mapping on, or off.
    Map(bool),
    Rename,
    RenameKey,
    Widen,
    Replace,
    /// Replaces it with other values.
    Recompute,
    /// To what the table was so many steps ago.
    Restore(usize),
    DropAndRestore,
    /// Waits for the head hint, and leaves it there. Otherwise the time that each step takes decides where it is.
    KeepHint,
}

/// By the row's id, its value.
type Rows = BTreeMap<u32, String>;

struct History {
    steps: Vec<Step>,
    objects: BTreeMap<String, Bytes>,
    rows: Rows,
    past_rows: BTreeSet<(u32, String)>,
    /// The ids that the materialized view has the figures of, if there is one.
    expired: Option<BTreeSet<u32>>,
    /// By the version of each `RESTORE`, what those were just before it.
    expired_before_restores: BTreeMap<u64, BTreeSet<u32>>,
    /// The last version that accounts for every file of the table.
    whole_since: u64,
}

fn name(table: &str) -> TableName {
    TableName::parse(table).unwrap()
}

fn version_key(version: u64) -> String {
    format!("tables/r/_delta_log/{version:020}.json")
}

async fn run(node: &Node, sql: &str) -> Vec<String> {
    node.ask(sql).await.unwrap_or_else(|error| panic!("{sql}: {error}"))
}

/// The first is the id, and the second the value.
async fn columns(node: &Node) -> Vec<String> {
    let table = node.tables.snapshot(&name("r")).await.unwrap();
    table.definition().shown().schema.fields().iter().map(|it| it.name().clone()).collect()
}

async fn rows(node: &Node, context: &str) -> Rows {
    if node.tables.snapshot(&name("r")).await.is_err() {
        return Rows::new();
    }
    let (mut rows, lines) = (Rows::new(), run(node, "SELECT * FROM r").await);
    // A file that is wrongly taken to lack a tag would be passed over.
    for (place, tag) in columns(node).await.iter().enumerate().filter(|it| it.1.starts_with("tag"))
    {
        let tagged = lines.iter().filter(|line| line.split(' ').nth(place) == Some("x"));
        let found = run(node, &format!("SELECT * FROM r WHERE {tag} = 'x'")).await;
        assert_eq!(found.len(), tagged.count(), "{tag} {context}");
    }
    for line in lines {
        let cells = Vec::from_iter(line.split(' '));
        let twin = rows.insert(cells[0].parse().unwrap(), cells[1].trim_end_matches(".0").into());
        assert_eq!(twin, None, "the row {line} is there twice {context}");
    }
    rows
}

async fn expire_all(node: &Node) {
    node.compact_all_of(&name("r")).await;
    // The store's dates are whole seconds, and it takes two versions to show that they have passed.
    node.bucket.env().sleep(Duration::from_millis(2_100)).await;
    for _ in 0..2 {
        run(node, "ALTER TABLE r SET (retention = '1ms')").await;
    }
    let aged = node.tables.snapshot(&name("r")).await.unwrap();
    node.tables.expire_with(&aged, Some(&node.engine)).await.unwrap();
}

/// The key and the bytes of the head hint, which may rest one version short of the `last`.
async fn settled_hint(node: &Node, last: u64) -> (String, Bytes) {
    for _ in 0..600 {
        if let Some((key, bytes)) = node.store.contents("hints/r/outline").pop_first()
            && serde_json::from_slice::<serde_json::Value>(&bytes).unwrap()["next"].as_u64()
                >= Some(last)
        {
            return (key, bytes);
        }
        node.bucket.env().sleep(Duration::from_millis(100)).await;
    }
    panic!("the head hint stays behind");
}

impl History {
    async fn of(steps: &[Step], has_key: bool) -> History {
        History::made_by(&Node::start(&store()), steps, has_key).await
    }

    async fn made_by(node: &Node, steps: &[Step], has_key: bool) -> History {
        let key = if has_key { "PRIMARY KEY" } else { "" };
        run(node, &format!("CREATE TABLE r (id BIGINT {key}, v INT, note VARCHAR)")).await;
        let mut expired = steps.contains(&Expire).then(BTreeSet::new);
        if expired.is_some() {
            run(node, "CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM r").await;
        }
        let version = async || node.tables.snapshot(&name("r")).await.unwrap().version().0;
        let (mut past, mut past_rows, mut whole_since) = (Vec::new(), BTreeSet::new(), 0);
        let (mut expired_before_restores, mut hint) = (BTreeMap::new(), None);
        for (at, &step) in steps.iter().enumerate() {
            past.push((version().await, expired.clone()));
            let (before, names) = (rows(node, "").await, columns(node).await);
            let (id, value, last) = (&names[0], &names[1], &names[names.len() - 1]);
            let some_id = before.keys().nth(at * 7 % before.len().max(1)).unwrap_or(&0);
            let table = node.tables.snapshot(&name("r")).await.unwrap();
            let is_keyed = !table.definition().options.primary_key.is_empty();
            let insert = format!("INSERT INTO r ({id}, {value}) VALUES ({at}5, 5)");
            let sql = match step {
                Insert => {
                    let is_wide = run(node, "DESCRIBE r").await[1].contains("DOUBLE");
                    let (fraction, notes) =
                        (if is_wide { 0.75 } else { 0.0 }, ", 'x'".repeat(names.len() - 2));
                    format!(
                        "INSERT INTO r SELECT value + {at}0, value + {fraction} {notes} FROM range(3)"
                    )
                }
                KeepHint => {
                    hint = hint.or(Some(settled_hint(node, version().await).await));
                    continue;
                }
                Compact | Expire if before.is_empty() => continue,
                Compact => {
                    node.compact_all_of(&name("r")).await;
                    continue;
                }
                Expire => {
                    expire_all(node).await;
                    expired.as_mut().unwrap().extend(before.keys());
                    continue;
                }
                Delete => format!("DELETE FROM r WHERE {id} = {some_id}"),
                CompactSome => {
                    let table = node.tables.snapshot(&name("r")).await.unwrap();
                    let keys = BTreeSet::from_iter(table.files().map(|it| &it.key));
                    let is_new = |key: &String| keys.iter().rev().take(2).any(|it| *it == key);
                    node.compact_files_of(&name("r"), |it| is_new(&it.key)).await;
                    continue;
                }
                Upsert if is_keyed => format!(
                    "{insert}, ({some_id}, {at}00) ON CONFLICT ({id}) DO UPDATE SET {value} = excluded.{value}"
                ),
                Upsert => insert,
                Mixture => {
                    let update = format!("UPDATE r SET {value} = {at}00 WHERE {id} = {some_id}");
                    let first = before.keys().next().unwrap_or(&0);
                    let delete = format!("DELETE FROM r WHERE {id} = {first}");
                    let transaction = node.tables.transaction();
                    for sql in [update, delete, insert] {
                        node.ask_in(&transaction, &sql).await.unwrap();
                    }
                    transaction.commit().await.unwrap();
                    "SELECT 1".into()
                }
                ToggleKey if is_keyed => "ALTER TABLE r DROP PRIMARY KEY".into(),
                ToggleKey => format!("ALTER TABLE r ADD PRIMARY KEY ({id})"),
                SetRetention(years) => format!("ALTER TABLE r SET (retention = '{years} years')"),
                Truncate => "DELETE FROM r".into(),
                Update => format!("UPDATE r SET {value} = {at}00 WHERE {id} = {some_id}"),
                UpdateAll => format!("UPDATE r SET {value} = {value} + 1000"),
                Recompute => format!(
                    "CREATE OR REPLACE TABLE r AS SELECT * REPLACE (-{value} - 1::INT AS {value}) FROM r"
                ),
                AddColumn => format!("ALTER TABLE r ADD COLUMN note{at} VARCHAR"),
                AddTag => format!(
                    "ALTER TABLE r ADD COLUMN tag{at} VARCHAR, SET (series = '{},tag{at}')",
                    table.definition().shown().options.series.join(",")
                ),
                DropColumn | ReuseName if names.len() == 2 => continue,
                ReuseName => format!("ALTER TABLE r DROP COLUMN {last}, ADD COLUMN {last} VARCHAR"),
                Map(is_on) => format!("ALTER TABLE r SET (column_mapping = '{is_on}')"),
                DropColumn => format!("ALTER TABLE r DROP COLUMN {last}"),
                Rename => format!("ALTER TABLE r RENAME {value} TO v{at}"),
                RenameKey => format!("ALTER TABLE r RENAME {id} TO id{at}"),
                Widen => format!("ALTER TABLE r ALTER {value} TYPE DOUBLE"),
                Replace => "CREATE OR REPLACE TABLE r AS SELECT * FROM r".into(),
                Restore(back) => {
                    let (version, expired_then) = past[at.saturating_sub(back)].clone();
                    expired = expired_then;
                    format!("RESTORE TABLE r TO VERSION {version}")
                }
                DropAndRestore => {
                    run(node, "DROP TABLE r").await;
                    format!("RESTORE TABLE r TO VERSION {}", past[at].0)
                }
            };
            if let Err(error) = node.ask(&sql).await {
                assert!(error.to_string().ends_with("drop the key first"), "{sql}: {error}");
                expired = past[at].1.clone();
                continue;
            }
            past_rows.extend(rows(node, "").await);
            if let (Restore(_), Some(before)) = (step, &past[at].1) {
                expired_before_restores.insert(version().await, before.clone());
            }
            if matches!(step, Replace | Recompute | Restore(_) | DropAndRestore)
                || matches!(step, Rename | RenameKey | DropColumn)
                    && !before.is_empty()
                    && !table.definition().options.column_mapping
            {
                whole_since = version().await;
            }
        }
        let rows = rows(node, "").await;
        node.tables.member().leave().await;
        History {
            steps: steps.into(),
            objects: node.store.contents("").into_iter().chain(hint).collect(),
            rows,
            past_rows,
            expired,
            expired_before_restores,
            whole_since,
        }
    }

    /// Nothing need show the loss of a ledger's last version, so that is left out.
    fn losable(&self) -> Vec<&String> {
        let under = |prefix: String| {
            Vec::from_iter(self.objects.keys().filter(|it| it.starts_with(&prefix)))
        };
        let of_table = |table| {
            let mut versions = under(format!("tables/{table}/_delta_log/0"));
            versions.pop();
            [versions, under(format!("tables/{table}/data/"))].concat()
        };
        ["r", "total"].map(of_table).concat()
    }

    /// Loses each object in the ways that `choose` gives.
    async fn lose_each(&self, mut choose: impl FnMut() -> Vec<Way>) {
        let ways = |key| choose().into_iter().map(move |way| (key, way));
        let lose = async |(key, way): (&String, _)| drop(self.lose(key, way).await);
        stream::iter(self.losable().into_iter().flat_map(ways))
            .for_each_concurrent(TRIALS_AT_ONCE, lose)
            .await;
    }

    /// Returns the rows after each of the two repairs.
    async fn lose(&self, key: &str, way: Way) -> [Rows; 2] {
        let store = store();
        let (bucket, _) = store.connect();
        for (other, bytes) in &self.objects {
            if other != key && (way.has_hints || !other.starts_with("hints/")) {
                bucket.put(other, bytes.clone()).await.unwrap();
            }
        }
        store.damage(key, way.harm.done_to(&self.objects[key]));
        let context =
            format!("after {:?} and the loss of {key}, {way:?}{}", self.steps, self.story());
        let first = self.repair(&store, way.adopts_files, &context).await;
        let log = "tables/r/_delta_log/";
        if key.starts_with(log) && *key < *format!("{log}{:020}", self.whole_since) {
            assert_eq!(first, self.rows, "a later version has every file {context}");
        }

        let node = Node::start(&store);
        if !first.is_empty() && way.changes_meanwhile {
            let value = &columns(&node).await[1];
            run(&node, &format!("ALTER TABLE r RENAME {value} TO later, ALTER later TYPE DOUBLE"))
                .await;
        }
        node.tables.member().leave().await;
        bucket.put(key, self.objects[key].clone()).await.unwrap();
        let second = self.repair(&store, false, &format!("{context}, and its return")).await;
        let has_every_id = self.rows.keys().all(|id| second.contains_key(id));
        assert!(
            way.changes_meanwhile || has_every_id,
            "all is back, yet the rows are {second:?} {context}"
        );
        [first, second]
    }

    async fn repair(&self, store: &SimStore, adopts_files: bool, context: &str) -> Rows {
        self.repair_after(&[], store, adopts_files, context).await.0
    }

    /// The same, where the `earlier` reports have named losses that may still stand. Also returns the table's report.
    async fn repair_after(
        &self,
        earlier: &[Report],
        store: &SimStore,
        adopts_files: bool,
        context: &str,
    ) -> (Rows, Report) {
        let is_told = earlier.iter().any(Report::has_losses);
        let ((bucket, _), mut reports) = (store.connect(), Vec::<Report>::new());
        for table in ["r", "total"].map(name) {
            let options = Options { adopts_files, ..Options::default() };
            let repair = async { Repair::plan(&bucket, &table, options).await?.apply().await };
            reports.push(repair.await.unwrap_or_else(|error| panic!("{error} {context}")));
            let damage = check::table(&bucket, &table, Depth::Contents).await.unwrap().damage;
            assert!(damage.is_empty(), "{damage:?} {context}");
        }
        let gists = String::from_iter(earlier.iter().chain(&reports[..1]).map(named::gist));
        let (node, context) = (Node::start(store), format!("{context}{gists}"));
        let rows = rows(&node, &context).await;
        assert_eq!(rows.len() as u64, reports[0].rows, "{context}");
        assert!(
            rows.clone().into_iter().all(|it| self.past_rows.contains(&it)),
            "{rows:?} {context}"
        );
        let told = Vec::from_iter(earlier.iter().chain(&reports[..1]));
        self.check_is_named(store, &rows, &told, &context);
        if self.expired.is_some() {
            match node.ask("SELECT * FROM total").await {
                Ok(count) => {
                    let is_right = self.expiries_beside(&told).any(|expired| {
                        let ids = BTreeSet::from_iter(expired.iter().chain(rows.keys()));
                        count == [ids.len().to_string()]
                    });
                    assert!(is_right, "the view miscounts: {count:?} {context}");
                }
                Err(error) => {
                    assert!(is_told || reports.iter().any(Report::has_losses), "{error} {context}")
                }
            }
        }
        (rows, reports.remove(0))
    }

    /// The key of the last version with this operation.
    fn version_of(&self, operation: &str) -> &str {
        let is_it = |(key, bytes): &(&String, &Bytes)| {
            key.starts_with("tables/r/_delta_log/")
                && String::from_utf8_lossy(bytes).contains(&format!(r#""operation":"{operation}""#))
        };
        self.objects.iter().rfind(is_it).unwrap().0
    }
}

/// What becomes of an object. Each number is taken modulo its length.
#[derive(Debug, Clone, Copy)]
enum Harm {
    Gone,
    CutAt(usize),
    BitFlipped(usize),
    /// Sixteen bytes from here on.
    Garbled(usize),
}

impl Harm {
    fn done_to(self, sound: &Bytes) -> Option<Bytes> {
        let (mut bytes, length) = (sound.to_vec(), sound.len());
        match self {
            Harm::Gone => return None,
            Harm::CutAt(at) => bytes.truncate(at % length),
            Harm::BitFlipped(at) => bytes[at / 8 % length] ^= 1 << (at % 8),
            Harm::Garbled(at) => {
                bytes[at % length..].iter_mut().take(16).for_each(|it| *it ^= 0x55)
            }
        }
        Some(bytes.into())
    }
}

#[derive(Debug, Clone, Copy)]
struct Way {
    harm: Harm,
    has_hints: bool,
    adopts_files: bool,
    /// Whether a column is renamed and widened between the two repairs.
    changes_meanwhile: bool,
}

impl Way {
    fn numbered(bits: u64) -> Way {
        Way {
            harm: Harm::Gone,
            has_hints: bits & 1 == 0,
            adopts_files: bits & 2 > 0,
            changes_meanwhile: bits & 4 > 0,
        }
    }

    fn all() -> Vec<Way> {
        (0..8).map(Way::numbered).collect()
    }
}

#[tokio::test]
async fn a_change_of_columns_or_a_restore_makes_up_for_any_version_before_it() {
    for last in [Rename, Replace, Restore(2), Restore(3)] {
        let history =
            History::of(&[Insert, Insert, Compact, Truncate, Insert, last, Insert], false).await;
        history.lose_each(|| vec![Way::numbered(0)]).await;
    }
}

#[tokio::test]
async fn a_lost_change_of_columns_costs_no_row() {
    for (change, has_key) in
        [(Rename, false), (Widen, false), (RenameKey, true), (DropColumn, false)]
    {
        for last in [Insert, AddColumn] {
            let history = History::of(&[Insert, change], has_key).await;
            let lost = history.version_of("ALTER TABLE");
            let history = History::of(&[Insert, change, Insert, last], has_key).await;
            let outcomes =
                join_all(Way::all().into_iter().map(|way| history.lose(lost, way))).await;
            for (way, rows) in Way::all().into_iter().zip(outcomes) {
                assert_eq!(
                    rows,
                    [history.rows.clone(), history.rows.clone()],
                    "{change:?} {last:?} {way:?}"
                );
            }
        }
    }
}

#[tokio::test]
async fn the_original_stands_in_for_a_lost_copy() {
    for steps in
        [&[Insert, Rename][..], &[Insert, Widen, DropColumn], &[Insert, Truncate, Restore(1)]]
    {
        let history = History::of(steps, false).await;
        let [rows, _] = history.lose(history.losable().last().unwrap(), Way::numbered(0)).await;
        assert_eq!(rows, history.rows, "{steps:?}");
    }
}

#[tokio::test]
async fn an_original_is_converted_though_a_version_before_it_is_lost_too() {
    for change in [Rename, Widen] {
        let history = History::of(&[Insert, Insert, Insert, change], false).await;
        let (store, lost) = (store(), [format!("_delta_log/{:020}", 2), format!("data/{:020}", 4)]);
        for (key, bytes) in &history.objects {
            if !lost.iter().any(|it| key.contains(it)) {
                store.connect().0.put(key, bytes.clone()).await.unwrap();
            }
        }
        assert_eq!(history.repair(&store, false, &format!("{change:?}")).await.len(), 6);
    }
}

#[tokio::test]
async fn a_file_that_returns_after_a_change_of_columns_is_converted() {
    let history = History::of(&[Insert, Insert], false).await;
    let [first, second] = history.lose(history.losable().last().unwrap(), Way::numbered(4)).await;
    assert_eq!((first.len(), second), (3, history.rows));
}

#[tokio::test]
async fn a_materialized_view_counts_each_row_once_or_refuses() {
    let history = History::of(&[Insert, Expire, Insert, Expire, Insert], false).await;
    history.lose_each(|| [0, 7].map(Way::numbered).into()).await;
}

#[tokio::test]
async fn adopting_the_files_of_a_lost_update_doubles_no_row() {
    for (step, operation) in
        [(Update, "UPDATE"), (UpdateAll, "UPDATE"), (Recompute, "CREATE TABLE")]
    {
        let history = History::of(&[Insert, step, Insert, Compact, Insert], false).await;
        for way in [2, 3].map(Way::numbered) {
            let [_, second] = history.lose(history.version_of(operation), way).await;
            assert_eq!(second, history.rows, "{step:?} {way:?}");
        }
    }
}

/// Runs `statements` on a node that then leaves, and returns the key of the version of `r` that each has left.
async fn run_and_leave(store: &SimStore, statements: &[&str]) -> Vec<String> {
    let (node, mut keys) = (Node::start(store), Vec::new());
    for &sql in statements {
        match sql {
            "compact" => _ = node.compact_all_of(&name("r")).await,
            _ => _ = run(&node, sql).await,
        }
        let version = node.tables.snapshot(&name("r")).await.unwrap().version().0;
        keys.push(format!("tables/r/_delta_log/{version:020}.json"));
    }
    node.tables.member().leave().await;
    keys
}

/// Repairs `r` without its hints and the objects at `keys`, which it returns.
async fn repair_without(store: &SimStore, keys: &[String], adopts_files: bool) -> Vec<Bytes> {
    let lost = Vec::from_iter(keys.iter().map(|key| store.contents(key)[key].clone()));
    keys.iter().for_each(|key| store.damage(key, Some(Bytes::new())));
    store.contents("hints/r/").keys().for_each(|key| store.damage(key, None));
    let options = Options { adopts_files, ..Options::default() };
    Repair::plan(&store.connect().0, &name("r"), options).await.unwrap().apply().await.unwrap();
    lost
}

#[tokio::test]
async fn adopting_the_files_of_several_lost_updates_doubles_no_row() {
    let (insert, update) = ("INSERT INTO r VALUES (1, 0), (2, 0)", "UPDATE r SET v = v + 1");
    let (more, update_more) = ("INSERT INTO r VALUES (3, 0)", "UPDATE r SET v = 9 WHERE id = 3");
    for (lost, right) in [
        (&[insert, update, update][..], &["1 2", "2 2"][..]),
        (&[insert, more, "compact", update_more], &["1 0", "2 0", "3 9"]),
    ] {
        let store = store();
        run_and_leave(&store, &["CREATE TABLE r (id INT, v INT)"]).await;
        repair_without(&store, &run_and_leave(&store, lost).await, true).await;
        assert_eq!(Node::start(&store).must("FROM r").await, right);
    }
}

#[tokio::test]
async fn rows_that_were_added_and_updated_in_lost_versions_are_adopted_once() {
    let insert = "INSERT INTO r VALUES (1, 0), (2, 0), (3, 0)";
    for (key, update, right) in [
        ("", "UPDATE r SET v = 9 WHERE id IN (1, 2)", ["0 0", "1 9", "2 9", "3 0"]),
        ("PRIMARY KEY", "UPDATE r SET v = 9 WHERE id IN (1, 2)", ["0 0", "1 9", "2 9", "3 0"]),
        ("", "UPDATE r SET v = 9 WHERE id < 2", ["0 0", "1 0", "2 0", "3 0"]),
    ] {
        let (store, create) = (store(), format!("CREATE TABLE r (id INT {key}, v INT)"));
        run_and_leave(&store, &[&create, "INSERT INTO r VALUES (0, 0)"]).await;
        repair_without(&store, &run_and_leave(&store, &[insert, update]).await, true).await;
        assert_eq!(Node::start(&store).must("FROM r").await, right, "{key} {update}");
    }
}

#[tokio::test]
async fn a_copy_of_updated_rows_is_not_adopted_beside_the_old_ones() {
    let store = store();
    run_and_leave(
        &store,
        &["CREATE TABLE r (id INT, v INT)", "INSERT INTO r VALUES (1, 0), (2, 0)"],
    )
    .await;
    let old = store.contents("tables/r/data/");
    let mut lost = run_and_leave(&store, &["UPDATE r SET v = 7"]).await;
    lost.extend(store.contents("tables/r/data/").into_keys().filter(|it| !old.contains_key(it)));
    lost.extend(run_and_leave(&store, &["DELETE FROM r WHERE id = 1"]).await);
    repair_without(&store, &lost, true).await;
    assert_eq!(Node::start(&store).must("FROM r").await, ["1 0", "2 0"]);
}

#[tokio::test]
async fn the_inputs_of_an_adopted_merge_are_not_taken_back_beside_it() {
    for returns_in_turn in [false, true] {
        let store = store();
        run_and_leave(&store, &["CREATE TABLE r (id INT)"]).await;
        let writes = ["INSERT INTO r VALUES (1)", "INSERT INTO r VALUES (2), (3)", "compact"];
        let keys = run_and_leave(&store, &writes).await;
        run_and_leave(&store, &["DELETE FROM r WHERE id = 2"]).await;
        for (key, bytes) in keys.iter().zip(repair_without(&store, &keys, true).await) {
            store.connect().0.put(key, bytes).await.unwrap();
            if returns_in_turn {
                repair_without(&store, &[], false).await;
            }
        }
        repair_without(&store, &[], false).await;
        assert_eq!(Node::start(&store).must("FROM r").await, ["1", "3"]);
    }
}

#[tokio::test]
async fn a_table_that_has_lost_the_record_of_its_view_is_told_of_it_again() {
    let store = store();
    run_and_leave(&store, &["CREATE TABLE r (id INT)", "INSERT INTO r VALUES (1)"]).await;
    let log = || BTreeSet::from_iter(store.contents("tables/r/_delta_log/").into_keys());
    let before = log();
    run_and_leave(&store, &["CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM r"]).await;
    repair_without(&store, &Vec::from_iter(&log() - &before), false).await;
    let node = Node::start(&store);
    expire_all(&node).await;
    assert_eq!(node.must("SELECT count(*) FROM r").await, ["0"]);
    assert_eq!(node.must("FROM total").await, ["1"]);
}

#[tokio::test]
async fn a_loss_is_still_on_record_after_its_table_has_been_dropped_and_restored() {
    let store = store();
    let keys =
        run_and_leave(&store, &["CREATE TABLE r (id INT)", "INSERT INTO r VALUES (1)"]).await;
    let bytes = repair_without(&store, &keys[1..], false).await.remove(0);
    let node = Node::start(&store);
    let version = node.tables.snapshot(&name("r")).await.unwrap().version();
    node.must("DROP TABLE r").await;
    node.must(&format!("RESTORE TABLE r TO VERSION {version}")).await;
    store.connect().0.put(&keys[1], bytes).await.unwrap();
    repair_without(&store, &[], false).await;
    assert_eq!(Node::start(&store).must("FROM r").await, ["1"]);
}

#[tokio::test]
async fn a_version_that_returns_while_its_table_is_dropped_outlasts_a_repair() {
    let store = store();
    let keys =
        run_and_leave(&store, &["CREATE TABLE r (id INT)", "INSERT INTO r VALUES (1)"]).await;
    let bytes = repair_without(&store, &keys[1..], false).await.remove(0);
    let node = Node::start(&store);
    let version = node.tables.snapshot(&name("r")).await.unwrap().version();
    node.must("DROP TABLE r").await;
    store.connect().0.put(&keys[1], bytes).await.unwrap();
    repair_without(&store, &[], false).await;
    assert!(!store.contents(&keys[1]).is_empty(), "the repair has deleted it");
    node.must(&format!("RESTORE TABLE r TO VERSION {version}")).await;
    repair_without(&store, &[], false).await;
    assert_eq!(Node::start(&store).must("FROM r").await, ["1"]);
}

#[tokio::test]
async fn a_version_that_returns_while_its_table_is_dropped_outlasts_the_collector() {
    let store = store();
    let keys =
        run_and_leave(&store, &["CREATE TABLE r (id INT)", "INSERT INTO r VALUES (1)"]).await;
    let bytes = repair_without(&store, &keys[1..], false).await.remove(0);
    let node = Node::start(&store);
    let version = node.tables.snapshot(&name("r")).await.unwrap().version();
    node.must("DROP TABLE r").await;
    store.connect().0.put(&keys[1], bytes).await.unwrap();
    // A round is due at once.
    store.damage("hints/r/collected", None);
    node.tables.collect(&name("r")).await.unwrap();
    assert!(!store.contents(&keys[1]).is_empty(), "the collector has deleted it");
    node.must(&format!("RESTORE TABLE r TO VERSION {version}")).await;
    repair_without(&store, &[], false).await;
    assert_eq!(Node::start(&store).must("FROM r").await, ["1"]);
}

#[tokio::test]
async fn a_key_that_is_deleted_and_written_again_is_no_sign_of_a_dropped_primary_key() {
    let store = store();
    let keys = run_and_leave(
        &store,
        &[
            "CREATE TABLE r (id INT PRIMARY KEY, v INT)",
            "INSERT INTO r VALUES (1, 0)",
            "INSERT INTO r VALUES (2, 0), (3, 0)",
            "compact",
            "DELETE FROM r WHERE id = 2",
            "INSERT INTO r VALUES (2, 5)",
        ],
    )
    .await;
    repair_without(&store, &keys[1..2], false).await;
    let node = Node::start(&store);
    node.must("INSERT INTO r VALUES (3, 7) ON CONFLICT DO NOTHING").await;
    assert_eq!(node.must("FROM r").await, ["2 5", "3 0"]);
}

#[tokio::test]
async fn a_version_that_comes_back_may_lengthen_the_retention_but_not_shorten_it() {
    let view = "CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM r";
    for (lost, later, right_hours) in
        [("1 hour", "FROM r", 2), ("3 hours", "FROM r", 3), ("3 hours", view, 3)]
    {
        let (store, alter) = (store(), format!("ALTER TABLE r SET (retention = '{lost}')"));
        let create = "CREATE TABLE r (id INT) WITH (retention = '2 hours')";
        let keys = run_and_leave(&store, &[create, &alter, "INSERT INTO r VALUES (1)"]).await;
        let bytes = repair_without(&store, &keys[1..2], false).await.remove(0);
        run_and_leave(&store, &[later]).await;
        store.connect().0.put(&keys[1], bytes).await.unwrap();
        repair_without(&store, &[], false).await;
        let table = Node::start(&store).tables.snapshot(&name("r")).await.unwrap();
        let retention = table.definition().options.retention;
        assert_eq!(retention, Some(Duration::from_secs(right_hours * 3_600)));
    }
}

#[tokio::test]
async fn a_definition_comes_back_with_its_version_unless_it_has_been_replaced_since() {
    let view = |number| format!("CREATE OR REPLACE VIEW v AS SELECT {number}");
    for (versions, meanwhile, right) in [
        (1, vec![], Some("0")),
        (2, vec![], Some("1")),
        (1, vec![view(7)], Some("7")),
        (2, vec![view(7)], Some("7")),
        (1, vec![view(7), "DROP VIEW v".into()], None),
    ] {
        let store = store();
        let run_all = async |statements: Vec<String>| {
            let node = Node::start(&store);
            for sql in statements {
                run(&node, &sql).await;
            }
            node.tables.member().leave().await;
        };
        let repair = async || {
            let plan = Repair::plan(&store.connect().0, &name("v"), Options::default()).await;
            plan.unwrap().apply().await.unwrap()
        };
        run_all((0..versions).map(view).collect()).await;
        let log = store.contents(&format!("tables/v/_delta_log/{:020}", versions - 1));
        let (key, bytes) = log.first_key_value().unwrap();
        store.damage(key, Some(Bytes::new()));
        store.contents("hints/v/").keys().for_each(|key| store.damage(key, None));
        assert!(repair().await.has_losses());
        run_all(meanwhile.clone()).await;
        store.connect().0.put(key, bytes.clone()).await.unwrap();
        let report = repair().await;
        let rows = Node::start(&store).ask("SELECT * FROM v").await.ok();
        assert_eq!(rows, right.map(|it| vec![it.to_owned()]), "{meanwhile:?} {report:?}");
    }
}

/// `APIARY_REPAIR_SEEDS=100..200` plays others.
fn seeds() -> std::ops::Range<u64> {
    let seeds = std::env::var("APIARY_REPAIR_SEEDS").unwrap_or("0..4".into());
    let (first, end) = seeds.split_once("..").unwrap();
    first.parse().unwrap()..end.parse().unwrap()
}

#[tokio::test]
async fn whatever_is_lost_of_any_history_each_row_is_there_once_or_reported() {
    for seed in seeds() {
        let env = apiary_bucket::Env::simulated(seed);
        let below = |end: usize| env.random_u64() as usize % end;
        let mut choices =
            vec![Insert, Insert, Insert, Compact, Compact, Delete, Truncate, Update, Update];
        choices.extend([AddColumn, DropColumn, Rename, RenameKey, Widen, Restore(1), Restore(3)]);
        let has_view = seed % 4 == 3;
        choices.extend(if has_view { [Expire, Expire] } else { [Replace, DropAndRestore] });
        let middle = (0..8).map(|_| choices[below(choices.len())]);
        let steps = Vec::from_iter([Insert].into_iter().chain(middle).chain([Insert]));
        println!("seed {seed}: {steps:?}");
        let has_key = below(3) == 0;
        let way = |harm| Way { harm, ..Way::numbered(env.random_u64()) };
        let damages = [|_| Harm::CutAt(0), Harm::CutAt, Harm::BitFlipped, Harm::Garbled];
        let damage = || damages[below(damages.len())](below(usize::MAX));
        let history = History::of(&steps, has_key).await;
        history.lose_each(|| vec![way(Harm::Gone), way(damage())]).await;
    }
}

#[tokio::test]
async fn whatever_is_lost_around_rewrites_by_the_swarm_each_row_is_there_once_or_reported() {
    for seed in seeds() {
        let env = apiary_bucket::Env::simulated(seed);
        let below = |end: usize| env.random_u64() as usize % end;
        let mut choices = vec![Insert, CompactSome, Delete, Update, UpdateAll, UpdateAll, Upsert];
        choices.extend([Mixture, AddTag, DropColumn, Rename, Widen, Restore(1), Restore(3)]);
        choices.extend((seed % 2 == 1).then_some(Expire));
        let middle = (0..4).map(|_| choices[below(choices.len())]);
        let steps = Vec::from_iter([Insert, Insert].into_iter().chain(middle).chain([Insert]));
        println!("seed {seed}: {steps:?}");
        let history = History::made_by(&Node::sharing(&store()), &steps, below(2) == 0).await;
        history.lose_each(|| vec![Way::numbered(env.random_u64())]).await;
    }
}

#[tokio::test]
async fn whatever_is_lost_around_a_new_tag_each_row_is_there_once_or_reported() {
    for seed in seeds() {
        let env = apiary_bucket::Env::simulated(seed);
        let below = |end: usize| env.random_u64() as usize % end;
        let mut choices =
            vec![AddTag, AddTag, Insert, Insert, Compact, CompactSome, Delete, Update];
        choices.extend([Upsert, Mixture, DropColumn, Rename, Restore(1), Restore(3)]);
        choices.extend(if seed % 2 == 1 { [Expire, Expire] } else { [Replace, DropAndRestore] });
        let middle = (0..5).map(|_| choices[below(choices.len())]);
        let steps = [Insert, Compact, AddTag, Insert].into_iter().chain(middle).chain([Insert]);
        let steps = Vec::from_iter(steps);
        println!("seed {seed}: {steps:?}");
        let history = History::of(&steps, below(2) == 0).await;
        history.lose_each(|| vec![Way::numbered(env.random_u64())]).await;
    }
}

fn steps_with_mapping(env: &apiary_bucket::Env, has_view: bool) -> Vec<Step> {
    let mut choices =
        vec![Insert, Insert, Insert, Compact, CompactSome, Delete, Update, Upsert, Mixture];
    choices
        .extend([Rename, Rename, RenameKey, DropColumn, ReuseName, ReuseName, AddColumn, AddTag]);
    choices.extend([Widen, Map(false), Restore(1), Restore(3)]);
    choices.extend(if has_view { [Expire, Expire] } else { [Replace, DropAndRestore] });
    let mut pick = |among: &[Step]| among[env.random_u64() as usize % among.len()];
    let first = [Insert, Map(true), pick(&[Rename, ReuseName]), Insert];
    first.into_iter().chain([&choices[..]; 5].map(&mut pick)).chain([Insert]).collect()
}

#[tokio::test]
async fn whatever_is_lost_around_mapped_columns_each_row_is_there_once_or_reported() {
    for seed in seeds() {
        let env = apiary_bucket::Env::simulated(seed);
        let steps = steps_with_mapping(&env, seed % 4 == 3);
        println!("seed {seed}: {steps:?}");
        let history = History::of(&steps, seed % 2 == 0).await;
        history.lose_each(|| vec![Way::numbered(env.random_u64())]).await;
    }
}

#[tokio::test]
async fn a_lost_drop_of_a_mapped_column_leaves_every_row_readable_and_its_namesake_apart() {
    let store = store();
    let statements = [
        "CREATE TABLE r (id INT, v INT NOT NULL) WITH (column_mapping = 'true')",
        "INSERT INTO r VALUES (1, 10)",
        "ALTER TABLE r DROP v, ADD v INT",
        "INSERT INTO r VALUES (2, 20)",
        "INSERT INTO r VALUES (3, 30)",
    ];
    run_and_leave(&store, &statements).await;
    let files = store.contents("tables/r/data/");
    store.contents("hints/").keys().for_each(|key| store.damage(key, None));
    repair_without(&store, &[version_key(2)], false).await;
    assert!(store.contents("tables/r/data/") == files);
    let node = Node::start(&store);
    node.compact_all_of(&name("r")).await;
    assert_eq!(run(&node, "FROM r ORDER BY id").await, ["1 10 NULL", "2 NULL 20", "3 NULL 30"]);
}
