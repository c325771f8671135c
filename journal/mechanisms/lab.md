# The lab

This is the manual's long account as of `bcca14fe`, without what [the manual](../../docs/README.md) still has word for word. It is not kept up to date.

`crates/lab` runs real node processes on a real S3 store ([versitygw](https://github.com/versity/versitygw)), with a proxy in
between that injects faults and counts requests. Tests use it as a library, and people and scripts as `apiary-lab`. It knows a
node only as a program, so it can drive any build. It needs Linux, Go, Python 3 and a C compiler; the rest installs itself.

    cargo xtask test [FILTER]     format, clippy and every test
    cargo xtask check-history     only the history checker; see history-checker.md for its flags
    cargo xtask tools             only install versitygw, Postgres and the Python readers

    cargo build --release
    target/release/apiary-lab cluster --nodes 10 --profile rural -- --memory 512MiB

This page covers `cluster`, `fleet` and `writes`. `farm`, which runs the main job, and the other benchmarks are in [benchmarks.md](../../docs/benchmarks.md), `whole-farm` is in [whole-farm.md](whole-farm.md), and `answers` and `fuzz`
in [testing-answers.md](testing-answers.md).

`--store-dir` keeps the store's objects afterwards, and `--store-from` starts from a copy of such a directory.

Tools go in `target/tools`, or in `APIARY_TOOLS_DIR`. The store, the caches and the logs go in a fresh directory under `TMPDIR`.
Everything listens on a loopback address that belongs to that one rig, so rigs can run side by side. However the rig's process
ends, even by SIGKILL, its processes are killed and its directory is removed.

## Profiles

| name | the store |
| --- | --- |
| `direct` | as it is; requests are only counted |
| `near` | 20 to 30 ms a request |
| `jittery` | 5 to 25 ms a request |
| `rural` | log-normal, 100 ms median and 500 ms p99; each site shares 100 Mbit/s down and 15 up (bodies count, headers do not) |
| `rural-queued` | `rural`, with a queue of 250 ms each way, first in, first out. Large transfers keep it full, and every request and reply waits in it, with 500 bytes of headers. On `rural` transfers take turns, so a small one hardly waits |
| `rural-tls` | `rural-queued`, with a round trip of 60 ms that no request beats. A new connection takes two of them and 5 kB, and then starts slowly in either direction, from 14.6 kB. One that is idle for 20 s is closed. Nodes that start on this profile, or with `tls`, use real TLS 1.3, without resumption. There is no loss and no DNS |
| `stale` | `near`, and listings are 10 s old and take 2 s a page |
| `r2` | `near`, and a PUT is answered 429 if another to its key was let through in the last second, even one that then failed its condition |
| `hostile` | `near`, and: listings 10 s old; 5% of requests answered 503; 1% of applied writes answered 500 or never; 0.1% of writes land a minute late |

The store's own time comes on top. A write is a PUT or a DELETE. A stale listing (ListObjectsV2) is the bucket as it was: new keys
are missing, deleted ones are there. `--seed` fixes the luck of each node's n-th request, but not the order in which real
processes send them.

## In a test

```rust
let config = RigConfig::new(env!("CARGO_BIN_EXE_apiary")).nodes(3).profile(Profile::NEAR);
let rig = Rig::start(config).await?;
rig.client().sql("CREATE TABLE t (x INT)").await?;

// Stop node 0 just before it writes a version.
let versions = Match::any().node(0).verb(Verb::Put).key("tables/t/_delta_log/*.json");
let mut trap = rig.proxy().trap(versions, Stage::BeforeStore);
let client = rig.node(0).client();
let write = tokio::spawn(async move { client.write("t", &Batch::csv("x\n1\n").key("a")).await });
trap.caught().await;
rig.node(0).pause();
// ... let the others fence it ...
assert!(trap.release().await.iter().all(|held| !held.succeeded()));
```

`Cgroup::confine(pid, bytes)` puts a node under a limit of memory that the kernel enforces, where the machine allows that; `tests/memory.rs` says so if it does not.
`node.limit_cores(Some(0.5))` gives it half a core in the same way, also after a restart. The groups are named `apiary-lab-*`, and stay behind, empty, if the rig's process is killed.
Those limits, and the memory and processor time that the rig reports, include the node's query worker.
A node started `caged` can connect to nothing but its store, and `node.cage()?.stall_disk(true)` makes every call on a file in its
cache directory hang while the rest of it runs on; `slow_disk(bytes_per_s)` gives them an SD card's speed. `proxy().take_trips()` returns
each request as its sender saw it, up to the last byte that passed the link. One started with `postgres` also listens for Postgres clients, at
`node.postgres_address()`; in the control API both are called `postgres`.

A test that panics prints the end of each node's log. `Client::write_patiently` and `sql_patiently` do what a real client should:
send the same key to one node after another until the outcome is known.

## From a script

`apiary-lab cluster` prints one line of JSON once every node serves: `control` (a URL), `nodes` (each with `url`, `site`, `pid`,
`cache_dir` and `usage`), and `bucket` and `env` for reading the store without faults. A GET of `control` gives the same again,
up to date. A POST of JSON gives an order:

## A swarm of the farm's size

    target/release/apiary-lab fleet                                           1,000 nodes and every act, about 40 minutes
    target/release/apiary-lab fleet --nodes 700 --acts idle,bill --duration 175s
    target/release/apiary-lab fleet --acts peak,outage --profile stale --duration 15m -- --heartbeat 5s

It starts all the nodes at once on an empty bucket, times how soon all serve and list each other, loads the farm of
[the benchmarks](../../docs/benchmarks.md), and plays the acts in order. Each prints its figures when it ends, and the answers are checked after the last.

| act | what it measures |
| --- | --- |
| `idle` | an idle node's month, and how soon a scan has the nodes working |
| `bill` | the farm's month: 300 writers every 10 s, and the extra cost of 3,000 routine queries and 200 scans a day |
| `scans` | warm scans of every row, one at a time |
| `peak` | 300 writers every 5 s and 30 users: waits by class, deaths, lost claims, requests a node, the busiest key and folder |
| `outage`, `site`, `half` | the same, and a third of the way through the store goes away, or one site or half of them are killed |

Nodes that start together beat together, so for a bill make `--duration` a multiple of the [idle interval](protocol.md#leases).

### On several machines

With `--hosts` and `--store-at`, a benchmark starts no store and no node, and drives those that you run. With H hosts, node *i* is
on host *i* mod H at port 8470 + *i* div H, and reaches the store through port 9000 + *i* of the lab's machine. It may also go straight
to the store, and then only its own counts are reported. The lab cannot kill such nodes, so faults are yours to make; `peak` prints the
longest wait of each 15 s to set beside them. On a network that you trust:

    store$  mkdir -p /data/lab; versitygw --port :7070 --access apiary-lab --secret apiary-lab-secret --keep-alive --quiet posix /data
    shed$   export AWS_ACCESS_KEY_ID=apiary-lab AWS_SECRET_ACCESS_KEY=apiary-lab-secret AWS_REGION=us-east-1 AWS_ALLOW_HTTP=true
    shed$   for k in $(seq 0 24); do          # on host number $h of 40
              AWS_ENDPOINT_URL=http://LAB:$((9000 + 40 * k + h)) apiary node --bucket s3://lab/farm --no-auth \
                --listen 0.0.0.0:$((8470 + k)) --site shed-$h --threads 1 --cache-dir /cache/$k --cache-size 256MiB &
            done
    lab$    apiary-lab fleet --hosts SHED0,SHED1,... --store-at STORE_IP:7070 --acts idle,bill,peak,outage

The store and the proxy need descriptors for the 5,000 connections that a swarm keeps open, and for its bursts.
[The journal](../a-thousand-nodes.md) has the results so far, and [sizing.md](../../docs/sizing.md) what follows from them.

## The write benchmark

    target/release/apiary-lab writes                                  every scenario, about 25 minutes
    target/release/apiary-lab writes --scenarios closed,delta-rs --duration 30s
    target/release/apiary-lab writes --scenarios near --env RUST_LOG=debug --record /tmp/why -- --heartbeat 5s

There are 300 nodes in 40 sites, each with one writer of 100-row batches, and one table. Each scenario gets a fresh cluster, and
its first writes count like the rest. Every batch has a key; a writer that is not acknowledged sends it to the next node, and
its wait runs on.

| scenario | load | store |
| --- | --- | --- |
| `closed` | each writer sends its next batch when the last is acknowledged | `near` |
| `delta-rs` | the same, by delta-rs with its default settings (20 threads a process) | `near` |
| `near`, `rural`, `hostile` | a batch every 5 s at a random phase; the wait counts from when it was due | as named |
| `kill`, `kill-closed` | as `near` and `closed`; every 15 s the node that has just won a version is killed for good | `near` |
| `backlog`, `backlog-split` | 9 million rows at once: one batch a node, or 1,000-row batches eight at a time | `rural` |
| `keys` | with a primary key and then without: 40 new rows every 5 s from each writer, and beside them repeated batches, corrections and a shed's backlog. `--nodes` has the writers share fewer nodes | `rural` |
| `keys-series` | one node takes ten readings of a million series, then one again, then corrections of one | `near` |

In the table, `s` is the time until the last write ended, and waits are in seconds, of acknowledged writes. `failed` writes were
never acknowledged; `429s` and `other` are attempts that had to be sent again. `/writer` is the least and the most writes by one
writer. The verbs are store requests for each acknowledged write, heartbeats included (HEAD is in GET). `orphans` are data files that no
version added, and `MiB` is the highest peak of resident memory of any node.

`audit` reads every version and data file without any of Apiary's code. It is `ok` if each acknowledged batch is there exactly once,
whole and at the version acknowledged, every other is whole or absent, and SQL counts the same rows. Otherwise the command fails.
The process tests use the same audit, from `apiary_lab::ingest`.

To measure the proxy itself, see `crates/lab/examples/proxy_load.rs`.
