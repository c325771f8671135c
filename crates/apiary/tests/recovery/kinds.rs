//! Each kind of key that belongs to no table's ledger, with a bit flipped, emptied and deleted. The
//! ledger's own kinds are in the `table` crate's tests, which can afford a longer history.

use std::fs;
use std::path::Path;

use tokio::io::{AsyncBufReadExt, BufReader};

use crate::*;

/// What `check` is to make of some damage.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Verdict {
    Fails,
    CallsHarmless,
    /// Nothing shows that the object ever existed.
    CannotKnow,
}
use Verdict::*;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Harm {
    Flip,
    Empty,
    Delete,
}

/// Which of the keys that begin with a prefix.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Which {
    First,
    Last,
}

/// The verdicts are for a flipped bit, an emptied object and a deleted one.
const KINDS: [(&str, Which, [Verdict; 3]); 15] = [
    ("settings/0", Which::First, [CallsHarmless, CallsHarmless, Fails]),
    ("settings/0", Which::Last, [Fails; 3]),
    ("catalog/0", Which::First, [CallsHarmless, CallsHarmless, Fails]),
    ("catalog/0", Which::Last, [Fails; 3]),
    ("floors/_swarm/0", Which::First, [CallsHarmless, CallsHarmless, Fails]),
    ("floors/_swarm/0", Which::Last, [Fails; 3]),
    ("roster/0", Which::First, [CallsHarmless, CallsHarmless, Fails]),
    ("roster/0", Which::Last, [Fails, Fails, CannotKnow]),
    ("board/0", Which::First, [CallsHarmless, CallsHarmless, Fails]),
    ("board/0", Which::Last, [Fails, Fails, CannotKnow]),
    ("nodes/", Which::First, [CallsHarmless; 3]),
    ("nodes/", Which::Last, [Fails, Fails, CannotKnow]),
    ("statements/", Which::First, [Fails, CallsHarmless, CannotKnow]),
    ("hints/t/outline", Which::First, [CallsHarmless, CallsHarmless, CannotKnow]),
    ("summaries/t/", Which::Last, [CallsHarmless; 3]),
];

fn on(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(APIARY);
    command.args(arguments.split(' ')).env("APIARY_BUCKET", directory).kill_on_drop(true);
    command
}

/// A bucket with two tables and the tokens `anna` and `ben`, whose node has left.
async fn used_bucket() -> (Rig, String) {
    let node = NodeConfig::default().args(["--threads", "2", "--spread", "always", "--no-auth"]);
    let rig = start(1, node).await;
    let (client, writer) = (rig.client(), Writer::default());
    create_table(&client, "1 hour").await;
    client.sql_patiently("CREATE TABLE u (n INT)").await.unwrap();
    let insert = "INSERT INTO t SELECT to_timestamp(value), -1 FROM range(100000)";
    client.sql_with_id(insert, "once").await.unwrap();
    client.sql("DELETE FROM t WHERE ts < to_timestamp(1)").await.unwrap();
    client.until_tidy("t", PATIENCE).await.unwrap();
    writer.write(&client).await;
    client.sql_without_summaries("SELECT batch, avg(batch) FROM t GROUP BY batch").await.unwrap();
    let secret = run(&mut command(&rig, "token create anna --scope admin")).await.unwrap();
    run(&mut command(&rig, "token create ben")).await.unwrap();
    rig.node(0).terminate();
    rig.node(0).exited().await.unwrap();
    (rig, secret.trim().to_owned())
}

#[tokio::test]
async fn check_names_each_damaged_object_and_repair_leaves_a_bucket_that_nodes_can_use() {
    let (rig, secret) = used_bucket().await;
    let all = keys(&rig, "").await;
    let mut cases = Vec::new();
    for (prefix, which, verdicts) in KINDS {
        let mut matching = all.iter().filter(|key| key.starts_with(prefix));
        let key = if which == Which::First { matching.next() } else { matching.next_back() };
        let harms = [Harm::Flip, Harm::Empty, Harm::Delete].into_iter().zip(verdicts);
        cases.extend(harms.map(|(harm, verdict)| (key.expect(prefix), harm, verdict)));
    }
    let (source, all, secret) = (&rig.bucket_dir(), &all, &secret);
    let try_case = async |(key, harm, verdict): (&String, Harm, Verdict)| {
        let bucket = tempfile::tempdir_in(rig.dir()).unwrap();
        let (bucket, case) = (bucket.path(), format!("{harm:?} {key}"));
        for key in all {
            fs::create_dir_all(bucket.join(key).parent().unwrap()).unwrap();
            fs::copy(source.join(key), bucket.join(key)).unwrap();
        }
        let original = fs::read(bucket.join(key)).unwrap();
        let mut flipped = original.clone();
        flipped[original.len() - 2] ^= 1;
        match harm {
            Harm::Flip => fs::write(bucket.join(key), flipped).unwrap(),
            Harm::Empty => fs::write(bucket.join(key), "").unwrap(),
            Harm::Delete => fs::remove_file(bucket.join(key)).unwrap(),
        }

        let found = match run(&mut on(bucket, "check")).await {
            Err(said) if said.contains(key) => Fails,
            Ok(said) if said.contains(key) => CallsHarmless,
            Ok(_) => CannotKnow,
            Err(said) => panic!("{case}: {said}"),
        };
        assert_eq!(found, verdict, "{case}");
        let outcome = json(&mut on(bucket, "repair --yes")).await;
        run(&mut on(bucket, "check")).await.expect(&case);
        if harm == Harm::Flip && !key.starts_with("hints/") || key.starts_with("summaries/") {
            assert_eq!(fs::read(bucket.join(key)).unwrap(), original, "{case}");
        }
        let has_lost_tokens =
            harm != Harm::Flip && key.starts_with("settings/") && key.ends_with('2');
        let lost_tokens = serde_json::json!({"revoked": ["anna"], "kept": []});
        assert_eq!(outcome["lost_tokens"] == lost_tokens, has_lost_tokens, "{case}: {outcome}");

        let mut node = on(bucket, "node --listen 127.0.0.1:0 --threads 1 --spread always");
        let mut node = node.stderr(Stdio::piped()).spawn().unwrap();
        let line = BufReader::new(node.stderr.take().unwrap()).lines().next_line().await;
        let url = line.unwrap().unwrap().split_once("listening on ").unwrap().1.to_owned();
        let stranger = Client::new([url]).patience(Duration::from_secs(60));
        let mut client = stranger.clone().token(secret);
        if has_lost_tokens {
            assert_eq!(client.sql_patiently("SELECT 1").await.unwrap_err().status(), Some(401));
            let secret = run(&mut on(bucket, "token create anna --scope admin")).await.unwrap();
            client = client.token(secret.trim());
        }
        for number in [0, 1] {
            client.write_patiently("t", &batch(number)).await.expect(&case);
        }
        let counted = client.sql_without_summaries("SELECT count(batch + 1) FROM t").await;
        assert_eq!(counted.expect(&case).lines(), ["100005"], "{case}");
        client.sql("CREATE TABLE v (n INT)").await.expect(&case);
        assert_eq!(client.sql("SHOW TABLES").await.unwrap().lines().len(), 3, "{case}");
        assert_eq!(stranger.sql("SELECT 1").await.unwrap_err().status(), Some(401), "{case}");
    };
    stream::iter(cases).for_each_concurrent(8, try_case).await;
}
