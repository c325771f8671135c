//! Statements whose files are rewritten by the swarm, while nodes die and the table changes under them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use apiary_bucket::sim::SimStore;
use apiary_bucket::{Env, Verb};
use apiary_lab::queries::random;
use apiary_query::{ErrorKind, Request, Scope, Spreading};
use apiary_swarm::running::Viewer;
use apiary_table::TableName;
use apiary_table::backup::Archive;
use apiary_table::check::{self, Depth};
use futures::future::join_all;

use crate::{Node, store};

const FILES: u32 = 6;
const RECEIPTS: &str = "hints/t/receipts/";
const DATA: &str = "tables/t/data/";
const SUM: &str = "SELECT count(*), sum(v) FROM t";
const CORRECT: &str = "UPDATE t SET v = v + 1 WHERE id % 2 = 0";

fn t() -> TableName {
    TableName::parse("t").unwrap()
}

impl Node {
    /// A node that hands the swarm every rewrite.
    pub(crate) fn sharing(store: &SimStore) -> Node {
        let mut node = Node::start(store);
        node.engine = node.engine.clone().sharing_rewrites_above(Some(0));
        node.spreading(Spreading::Auto)
    }

    /// Makes `t`, with ten rows in each of its files.
    async fn with_table(store: &SimStore) -> Node {
        let node = Node::sharing(store);
        node.run(&[
            "CREATE TABLE t (id BIGINT, v BIGINT, at TIMESTAMP) WITH (history = '5 seconds')",
        ])
        .await;
        for file in 0..FILES {
            node.run(&[&format!("INSERT INTO t SELECT value + {file}0, 0, NULL FROM range(10)")])
                .await;
        }
        node
    }

    async fn until(&self, is_so: impl Fn() -> bool) {
        for _ in 0..3_000 {
            if is_so() {
                return;
            }
            self.bucket.env().sleep(Duration::from_millis(20)).await;
        }
        panic!("it does not come to pass");
    }

    /// Sends `sql`, and dies when it has left receipts for so many `files`.
    async fn die_in(self, sql: &str, files: usize) {
        let mut written = BTreeSet::new();
        self.link.stall_before(move |verb, key| {
            written.extend((verb == Verb::Put && is_receipt(key)).then(|| key.to_owned()));
            written.len() > files || verb == Verb::Put && key.starts_with("lanes/")
        });
        tokio::select! {
            biased;
            () = self.link.stalled() => {}
            outcome = self.ask_as("id", sql) => panic!("it was answered: {outcome:?}"),
        }
        // Its pins go with its lease, which the next node would otherwise take a minute to fence.
        self.link.heal();
        self.link.refuse(|verb, key| {
            verb == Verb::Put && (key.starts_with(DATA) || key.starts_with(RECEIPTS))
        });
        self.tables.member().leave().await;
    }

    /// Lets so many `hours` pass in steps, with a write and a round of collection after each.
    async fn collect_over(&self, hours: u64) {
        let writer = Node::start(&self.store);
        for _ in 0..6 {
            writer.run(&["INSERT INTO t VALUES (-1, 0, NULL)", "DELETE FROM t WHERE id < 0"]).await;
            self.store.pass(Duration::from_secs(hours * 600));
            self.tables.collect(&t()).await.unwrap();
        }
        writer.tables.member().leave().await;
    }

    async fn live_files(&self) -> BTreeSet<String> {
        self.tables.snapshot(&t()).await.unwrap().files().map(|it| it.key.clone()).collect()
    }

    async fn unnamed_files(&self) -> BTreeSet<String> {
        &BTreeSet::from_iter(self.store.contents(DATA).into_keys()) - &self.live_files().await
    }
}

fn is_receipt(key: &str) -> bool {
    key.starts_with(RECEIPTS) && !key.contains('.')
}

/// The files that the receipts in `store` name.
fn finished_files(store: &SimStore) -> BTreeSet<String> {
    let receipts = Vec::from_iter(store.contents(RECEIPTS).into_values());
    let is_named = |key: &String| {
        let added = format!(r#""path":"{}""#, &key["tables/t/".len()..]);
        receipts.iter().any(|it| String::from_utf8_lossy(it).contains(&added))
    };
    store.contents(DATA).into_keys().filter(is_named).collect()
}

#[tokio::test]
async fn every_node_makes_some_of_the_files_of_a_large_rewrite() {
    let store = store();
    let nodes = [Node::with_table(&store).await, Node::sharing(&store), Node::sharing(&store)];
    let node = &nodes[0];
    node.until(|| node.tables.member().roster().alive().count() == nodes.len()).await;
    node.run(&["CREATE TABLE gains AS SELECT value AS id, 100 AS gain FROM range(60)"]).await;
    for (sql, sum) in [
        (CORRECT, "60 30"),
        ("UPDATE t SET v = v + gain FROM gains g WHERE g.id = t.id", "60 6030"),
        ("DELETE FROM t WHERE id IN (SELECT id FROM gains WHERE id % 5 = 0)", "48 4824"),
        ("ALTER TABLE t RENAME at TO taken, ALTER v TYPE INT", "48 4824"),
    ] {
        let version = async || node.tables.snapshot(&t()).await.unwrap().version().0;
        let (before, old_files) = (version().await, node.live_files().await);
        let plan = node.ask(&format!("EXPLAIN {sql}")).await.unwrap().concat();
        let bytes: usize = old_files.iter().map(|key| store.contents(key)[key].len()).sum();
        assert!(plan.contains(&format!("{} files of {bytes} bytes", old_files.len())), "{plan}");
        assert!(plan.contains("by the swarm: 3 nodes at 1 site\nin about 1 second"), "{plan}");

        node.run(&[sql]).await;
        assert_eq!(
            (version().await, node.ask(SUM).await.unwrap().concat()),
            (before + 1, sum.into())
        );
        let made = &node.live_files().await - &old_files;
        let makers = BTreeSet::from_iter(made.iter().map(|key| key.split('-').nth(1)));
        assert!(makers.len() > 1, "{sql}: {made:?}");
        node.until(|| store.contents(RECEIPTS).is_empty()).await;
    }
}

#[tokio::test]
async fn a_small_rewrite_stays_on_its_node() {
    let store = store();
    Node::with_table(&store).await;
    let node = Node::start(&store).spreading(Spreading::Auto);
    node.link.refuse(|_, key| key.starts_with(RECEIPTS) || key.ends_with("/job"));
    for sql in [CORRECT, "DELETE FROM t WHERE v = 0", "ALTER TABLE t DROP at"] {
        assert!(node.ask(&format!("EXPLAIN {sql}")).await.unwrap()[0].contains("this node alone"));
        node.run(&[sql]).await;
    }
    assert_eq!(
        node.ask("EXPLAIN DELETE FROM t WHERE id < 0").await.unwrap(),
        ["rewrite rewrites no file"]
    );
}

/// Whatever a Postgres client sends that is no write has only that scope.
#[tokio::test]
async fn explaining_a_rewrite_takes_only_leave_to_read_and_changes_nothing() {
    let node = Node::with_table(&store()).await;
    let files = node.live_files().await;
    for sql in [CORRECT, "DELETE FROM t", "TRUNCATE t", "ALTER TABLE t DROP at"] {
        let (sql, scope) = (format!("EXPLAIN {sql}"), Scope::Read);
        node.engine.execute(Request { sql, scope, ..Request::default() }).await.unwrap();
    }
    assert_eq!((node.live_files().await, node.unnamed_files().await), (files, BTreeSet::new()));
}

#[tokio::test]
async fn a_statement_that_is_sent_again_goes_on_from_the_files_that_outlasted_its_node() {
    let statements = [
        (CORRECT, "60 30"),
        ("UPDATE t SET v = 1, at = now() WHERE id % 2 = 0", "60 30"),
        ("DELETE FROM t WHERE id % 2 = 0", "30 0"),
        ("ALTER TABLE t RENAME at TO taken", "60 0"),
    ];
    let play = async |(sql, sum): (&str, &str)| {
        let (store, has_now) = (store(), sql.contains("now()"));
        let first = Node::with_table(&store).await;
        // Such a statement can go on only from the version that it first read.
        if has_now {
            first.run(&["ALTER TABLE t SET (history = '1 day')"]).await;
        }
        first.die_in(sql, 4).await;
        let (finished, node) = (finished_files(&store), Node::sharing(&store));
        assert!(finished.len() >= 3, "{sql}: {finished:?}");
        node.collect_over(12).await;
        node.ask_as("id", sql).await.unwrap();
        assert_eq!(node.ask(SUM).await.unwrap(), [sum], "{sql}");
        assert!(node.live_files().await.is_superset(&finished), "{sql} has begun again");
        assert_eq!(
            node.ask("SELECT count(DISTINCT id) = count(*) FROM t").await.unwrap(),
            ["true"]
        );
    };
    join_all(statements.map(play)).await;
}

#[tokio::test]
async fn the_files_of_a_statement_that_is_cancelled_or_forgotten_are_collected() {
    for is_cancelled in [true, false] {
        let store = store();
        Node::with_table(&store).await.die_in(CORRECT, 4).await;
        let (node, receipts) = (Node::sharing(&store), store.contents(RECEIPTS));
        let left = node.unnamed_files().await;
        assert!(left.len() >= 8, "{left:?}");
        if is_cancelled {
            node.tables.cancel("id", &Viewer::NODE).await.unwrap();
        } else {
            node.collect_over(24).await;
        }
        node.collect_over(1).await;
        assert_eq!(&node.unnamed_files().await & &left, BTreeSet::new());
        assert_eq!(store.contents(RECEIPTS), BTreeMap::new());

        // Receipts that land late name files that are gone.
        for (key, bytes) in receipts {
            node.bucket.put(&key, bytes).await.unwrap();
        }
        let outcome = node.ask_as("id", CORRECT).await.map(drop).map_err(|it| it.kind());
        assert_eq!(outcome, if is_cancelled { Err(ErrorKind::Cancelled) } else { Ok(()) });
        assert_eq!(node.ask(SUM).await.unwrap(), [if is_cancelled { "60 0" } else { "60 30" }]);
    }
}

#[tokio::test]
async fn a_finished_file_or_a_receipt_that_the_store_has_lost_is_made_again() {
    let store = store();
    Node::with_table(&store).await.die_in(CORRECT, 4).await;
    store.damage(finished_files(&store).first().unwrap(), None);
    let (key, bytes) = store.contents(RECEIPTS).into_iter().rfind(|it| is_receipt(&it.0)).unwrap();
    store.damage(&key, Some(String::from_utf8_lossy(&bytes).replace(".parquet", ".parque").into()));
    let node = Node::sharing(&store);
    node.ask_as("id", CORRECT).await.unwrap();
    assert_eq!(
        node.ask("SELECT count(id), sum(v + id * 0) FROM t WHERE id >= v - 1").await.unwrap(),
        ["60 30"]
    );
}

#[tokio::test]
async fn a_finished_file_that_has_rotted_is_made_again() {
    for (sql, sum) in [(CORRECT, "60 30"), ("ALTER TABLE t DROP at", "60 0")] {
        let store = store();
        Node::with_table(&store).await.die_in(sql, 4).await;
        let rotten = finished_files(&store).pop_first().unwrap();
        let mut bytes = store.contents(&rotten)[&rotten].to_vec();
        bytes[20] ^= 1;
        store.damage(&rotten, Some(bytes.into()));
        let node = Node::sharing(&store);
        node.ask_as("id", sql).await.unwrap();
        assert!(!node.live_files().await.contains(&rotten), "{sql}");
        assert_eq!(node.ask(SUM).await.unwrap(), [sum]);
    }
}

#[tokio::test]
async fn an_attempt_that_is_turned_down_does_not_delete_the_files_that_another_has_committed() {
    for (sql, sum) in [(CORRECT, "60 30"), ("ALTER TABLE t DROP at", "60 0")] {
        let store = store();
        let slow = Node::with_table(&store).await;
        slow.link.pause_before(|verb, key| verb == Verb::Put && key.starts_with("lanes/"));
        let overtake = async {
            slow.link.paused().await;
            let (finished, rival) = (finished_files(&store), Node::sharing(&store));
            rival.ask_as("id", sql).await.unwrap();
            assert_eq!(rival.live_files().await, finished);
            slow.link.resume();
        };
        tokio::join!(slow.ask_as("id", sql), overtake).0.unwrap();
        slow.bucket.env().sleep(Duration::from_millis(500)).await;
        assert!(slow.live_files().await.iter().all(|key| !store.contents(key).is_empty()));
        assert_eq!(Node::start(&store).ask(SUM).await.unwrap(), [sum]);
    }
}

#[tokio::test]
async fn a_row_that_refuses_the_change_fails_the_whole_statement() {
    let node = Node::with_table(&store()).await;
    node.run(&["INSERT INTO t VALUES (9000000000, 0, NULL)"]).await;
    for sql in ["UPDATE t SET v = 100 / (id - 33)", "ALTER TABLE t ALTER id TYPE INT"] {
        assert_eq!(node.ask(sql).await.unwrap_err().kind(), ErrorKind::Invalid, "{sql}");
        assert_eq!(node.ask(SUM).await.unwrap(), ["61 0"]);
    }
}

/// A transaction would start again for as long as it is overtaken. A `DELETE` ends that by reserving its files.
#[tokio::test]
async fn a_delete_whose_row_another_has_changed_takes_its_pieces_the_way_of_a_small_one() {
    let store = store();
    let (node, rival) = (Node::with_table(&store).await, Node::start(&store));
    node.link.pause_before(|verb, key| verb == Verb::Put && key.starts_with("lanes/"));
    let overtake = async {
        node.link.paused().await;
        let finished = finished_files(&store);
        rival.run(&["UPDATE t SET v = 1 WHERE id = 0"]).await;
        // Only that way reads the claim of upkeep before it begins.
        let (has_asked, mut has_lost) = (Arc::new(AtomicUsize::new(0)), false);
        let asked = Arc::clone(&has_asked);
        node.link.refuse(move |_, key| {
            has_lost |= key.ends_with("right-of-way-delete");
            asked.fetch_add(usize::from(has_lost && key.ends_with("right-of-way-upkeep")), Relaxed);
            false
        });
        node.link.resume();
        (finished, has_asked)
    };
    let (count, (finished, has_asked)) =
        tokio::join!(node.ask("DELETE FROM t WHERE id % 2 = 0"), overtake);
    assert_eq!(count.unwrap(), ["30"]);
    assert_eq!(rival.ask(SUM).await.unwrap(), ["30 0"]);
    assert_eq!((&rival.live_files().await & &finished).len(), FILES as usize - 1);
    assert!(has_asked.load(Relaxed) > 0);
}

/// By the id of each row, its value.
type Rows = BTreeMap<u64, u64>;

/// One seeded story. The rewrites take the rows with even ids, and the rival writes the odd ones in the same files.
struct Story {
    dice: Env,
    store: SimStore,
    rival: Node,
    is_keyed: bool,
    rows: Rows,
}

impl Story {
    fn below(&self, end: u64) -> u64 {
        self.dice.random_u64() % end
    }

    async fn check(node: &Node, rows: &Rows, context: &str) {
        let right = Vec::from_iter(rows.iter().map(|(id, v)| format!("{id} {v}")));
        assert_eq!(node.ask("SELECT id, v FROM t ORDER BY id").await.unwrap(), right, "{context}");
        assert_eq!(node.ask("SELECT * FROM total").await.unwrap(), [rows.len().to_string()]);
    }

    /// The rewrite may be committed meanwhile, and the rival then be told to try again.
    async fn interfere(&mut self) {
        let (id, v, rival) = (self.below(40) * 2 + 1, self.below(1_000), &self.rival);
        let delete = format!("DELETE FROM t WHERE id = {id}");
        let insert = format!("INSERT INTO t (id, v) VALUES ({id}, {v})");
        let (kind, old) = (self.below(7), self.rows.get(&id).copied());
        let write = async {
            match kind {
                0 | 1 => {
                    let is_taken = |_: &_| kind == 0 || self.below(2) == 0;
                    rival.try_to_compact(&t(), is_taken).await?;
                    Ok(old)
                }
                2 => rival.ask(&delete).await.map(|_| None),
                3 => {
                    rival.ask(&format!("UPDATE t SET v = {v} WHERE id = {id}")).await?;
                    Ok(old.and(Some(v)))
                }
                4 => {
                    self.store.pass(Duration::from_secs(3_600));
                    rival
                        .ask(&format!("ALTER TABLE t ADD IF NOT EXISTS extra{} INT", v % 3))
                        .await?;
                    rival.tables.collect(&t()).await?;
                    Ok(old)
                }
                5 if self.is_keyed => {
                    rival.ask(&format!("{insert} ON CONFLICT (id) DO UPDATE SET v = {v}")).await?;
                    Ok(Some(v))
                }
                _ => {
                    let transaction = rival.tables.transaction();
                    rival.ask_in(&transaction, &delete).await?;
                    rival.ask_in(&transaction, &insert).await?;
                    transaction.commit().await?;
                    Ok(Some(v))
                }
            }
        };
        match write.await {
            Ok(Some(v)) => _ = self.rows.insert(id, v),
            Ok(None) => _ = self.rows.remove(&id),
            Err(error) => assert_eq!(error.kind(), ErrorKind::Overloaded, "{kind}: {error}"),
        }
    }

    /// Sends `sql` to one node after another. That or its helper is stopped at some writes, and then dies or goes on.
    async fn see_through(&mut self, id: &str, sql: &str) {
        loop {
            let (node, helper) = (Node::sharing(&self.store), Node::sharing(&self.store));
            let (mut answer, mut alive) = (Box::pin(node.ask_as(id, sql)), vec![&node, &helper]);
            let outcome = loop {
                let writes_left = Arc::new(AtomicUsize::new(1 + self.below(24) as usize));
                for it in &alive {
                    let left = Arc::clone(&writes_left);
                    it.link.pause_before(move |verb, key| {
                        let counts =
                            [DATA, RECEIPTS, "lanes/"].iter().any(|it| key.starts_with(it));
                        verb == Verb::Put && counts && left.fetch_sub(1, Relaxed) == 1
                    });
                }
                let stopped = tokio::select! {
                    biased;
                    outcome = &mut answer => break Some(outcome),
                    () = node.link.paused() => 0,
                    () = helper.link.paused(), if alive.len() > 1 => 1,
                };
                self.interfere().await;
                match self.below(4) {
                    0 => _ = alive.remove(stopped),
                    _ => alive[stopped].link.resume(),
                }
                if !alive.first().is_some_and(|it| std::ptr::eq(*it, &node)) {
                    break None;
                }
            };
            drop(answer);
            for it in alive {
                it.link.resume();
                it.tables.member().leave().await;
            }
            match outcome {
                Some(Ok(_)) => return,
                Some(Err(error)) => assert!(
                    matches!(error.kind(), ErrorKind::Overloaded | ErrorKind::Unavailable),
                    "{sql}: {error}"
                ),
                None => self.interfere().await,
            }
        }
    }

    async fn play(seed: u64) {
        let (store, is_keyed) = (store(), seed.is_multiple_of(2));
        let (rival, key) = (Node::start(&store), if is_keyed { "PRIMARY KEY" } else { "" });
        rival
            .run(&[
                &format!("CREATE TABLE t (id BIGINT {key}, v BIGINT, at TIMESTAMP, c0 INT) WITH (history = '2 hours')"),
                "CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM t",
            ])
            .await;
        for file in 0..FILES {
            rival
                .run(&[&format!("INSERT INTO t (id, v) SELECT value + {file}0, 0 FROM range(10)")])
                .await;
        }
        let rows = (0..u64::from(FILES) * 10).map(|id| (id, 0)).collect();
        let mut story = Story { dice: Env::simulated(seed), store, rival, is_keyed, rows };
        let mut renames = 0;
        for step in 0..4 {
            let (kind, divisor) = (story.below(5), 2 * (1 + story.below(4)));
            let sql = match kind {
                0 => format!("DELETE FROM t WHERE id % {} = 0", divisor + 4),
                1 => format!("UPDATE t SET v = v + 1 WHERE id % {divisor} = 0"),
                2 => format!("UPDATE t SET v = v + 1, at = now() WHERE id % {divisor} = 0"),
                3 => format!(
                    "UPDATE t SET v = v + n FROM (SELECT value * {divisor} AS i, 1 AS n FROM range(60)) WHERE id = i"
                ),
                _ => format!("ALTER TABLE t RENAME c{renames} TO c{}", renames + 1),
            };
            story.see_through(&step.to_string(), &sql).await;
            match kind {
                0 => story.rows.retain(|id, _| id % (divisor + 4) != 0),
                1..=3 => {
                    story.rows.iter_mut().for_each(|(id, v)| *v += u64::from(id % divisor == 0))
                }
                _ => renames += 1,
            }
            let context = format!("seed {seed}, step {step}: {sql}");
            Story::check(&story.rival, &story.rows, &context).await;
            if story.below(3) == 0 {
                let version = story.rival.tables.snapshot(&t()).await.unwrap().version();
                story
                    .rival
                    .run(&["DELETE FROM t", &format!("RESTORE TABLE t TO VERSION {version}")])
                    .await;
            }
        }
        let (bucket, context) = (&story.rival.bucket, format!("seed {seed}"));
        let damage = check::table(bucket, &t(), Depth::Contents).await.unwrap().damage;
        assert!(damage.is_empty(), "{context}: {damage:?}");
        let (archive, elsewhere) = (Archive::new(crate::store().connect().0), crate::store());
        let taken = archive.take(bucket, Default::default(), Default::default(), &|_| {}).await;
        let (manifest, (copy, _)) = (taken.unwrap().manifest, elsewhere.connect());
        archive.restore(&manifest, &copy, Default::default(), true, &|_| {}).await.unwrap();
        Story::check(&Node::start(&elsewhere), &story.rows, &context).await;
    }
}

#[tokio::test]
async fn whoever_dies_and_whatever_comes_between_each_rewrite_is_applied_once() {
    join_all(random::seeds(0..8).map(Story::play)).await;
}
