# Scenarios

This is the manual's long account as of `bcca14fe`, without what [the manual](../../docs/README.md) still has word for word. It is not kept up to date.

`checker/scenarios/` has the scripts of [the history checker](history-checker.md). Each sets up one corner on a swarm of its own, and returns what it expected and what it got.
They judge [the promises](../../docs/internals/promises.md) and reproduce [the bugs](../bugs). In a docstring, a number after P is a promise, and one after B is a bug.

    alias checker='target/tools/checker/bin/python -m checker'
    checker --scenarios quick                     those of quick.txt, which `cargo xtask test` plays
    checker --scenarios ledger/ doors/an_epoch    those whose FILE/NAME contains one of these; --list names them
    checker --scenarios all --at-once 8           about 45 minutes

| some scenarios need | |
| --- | --- |
| `apt-get install faketime strace postgresql-client chromium` | for a wrong clock, and a few clients |
| `--upgrade-from PROGRAM`, `--format-1 PROGRAM` | another build of this format, and the binary of e253b37, for `builds/` |
| mount namespaces, `/dev/fuse` and Go | for a disk that fills up, or on which every call blocks |

The last line is the verdict, and anything but `held` exits with 1. The logs are kept; the bucket and the disks are removed.

## Writing one

```python
@probe_on(nodes=2, spread=["never"])
def a_lost_reply_does_not_double_a_row(s: Swarm, t: str) -> tuple[int, int]:
    s.table(t)
    with s.rule("lose_reply", "^PUT .*/lanes/", status=500, once=True) as trap:
        s.sql(f"INSERT INTO {t} VALUES (2)", "an-id")
        assert s.cluster.await_hit(trap, 1)
    return 2, s.count(t)
```

The store and the proxy are [the lab's](../../docs/internals/lab.md), with the profile `jittery`, and `s.rule` makes an [injection](../../docs/internals/lab.md#injections). The scenario starts its own nodes.
An assertion says that the fault struck, and one that fails gives COULD NOT RUN.

Many scenarios find objects by today's keys, or wait for today's timings. One that could not run after a change of format has shown nothing, and one that
holds may no longer reach its fault: confirm from its log that the fault struck. Mend such a scenario as strictly as it was, and have the change reviewed.

## Other engines' opinions

| after `target/tools/checker/bin/python -m` | what it does |
| --- | --- |
| `checker.opinions.second_opinion --seed 1 --duration 600 --out FOLDER` | random SQL on 1.7 million untidy rows, against DuckDB |
| `checker.opinions.small_opinions` | 542 corners of ASOF, LATERAL, gap filling and time. `count_if` of no rows and the text of `age` differ from DuckDB's by choice |

They run the programs in `target/release`, or those that `APIARY` and `APIARY_LAB` name.

`checker/opinions/three-way FOLDER...`, as root, puts another engine's test queries to Postgres, DuckDB and Apiary. Take `test/sql`, `test/issues` and `test/optimizer` from DuckDB's
repository, and keep them out of the project. Of `test/sql`, the folders tried were aggregate, binder, cast, conjunction, cte, filter, function, join, limit,
optimizer, order, overflow, projection, select, setops, subquery, topn, types and window.
