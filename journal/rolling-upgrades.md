# Rolling upgrades: a job belongs to one build

## The problem

A task plans its query again from the SQL text, and checks a fingerprint of the result. The fingerprint held the package version, so a node of another
version failed the task, and four such failures failed the query with a 500. Worse was the case that it missed: two builds with the same
version and the same plan text, in which a function means something else. They would have mixed their answers in silence.

The first release had to take part as it is. It places tasks on every node in the roster, runs any job that it can decode, and rewrites the roster without the fields that it does not know.

## What says that two nodes agree

| option | |
| --- | --- |
| the package version, or a protocol number | Somebody must remember to raise it. While this was written, several functions were being altered under one version. |
| the git commit | It misses uncommitted changes, and a source archive has none. |
| a hash of the binary | It differs between ARM and x86, so a farm with one server would be two swarms. |
| **a hash of the source and the lock file** | It changes when a comment does. That costs a swarm that is split for the length of an upgrade, and nothing else. |

The hash is taken by the top crate's build script, so a change rebuilds nothing that it did not rebuild before. The plan's fingerprint stays, for nodes of one build that still differ.

## Keeping the first release away

We read what it does with a job that it dislikes, and each obvious way had a catch.

| option | the catch |
| --- | --- |
| a board for each build | Its collector would not see the pins of new jobs, and its sweeper would delete them. |
| a header that it cannot decode | It leaves the job alone, but takes it to have no pins. |
| a plan that it cannot decode | It leaves the job alone and honours the pins. But a client that sends the same id to it gets a 500. |
| **that, and the build as a part of the job's name** | The same id is another job to each build, so a query that is sent again runs again. |

Running again is safe: a `SELECT` changes nothing, and a statement that does is applied once by the ledger.

## Where a node says what it runs

The roster is the one object that a submitter reads, but the first release drops an unknown field from every line whenever it writes there. A heartbeat keeps
the field, but it takes a dozen GETs a node to read. The site survives, but users see it. So the build is in the roster, each node remembers the builds that it has seen, and one that finds its own
missing writes back all that it knows. In the test, one entry mends a roster of eight. A missing build only keeps a node out of some placements: what it may run is decided by the job's own header.

## What the design brought with it

- The first release rests a node that leaves its tasks alone, and new nodes honoured that. In one run two new nodes shared only one job, where the two old ones shared ten. A rest now names the build that it is for.
- A node that was told to stop handed back its tasks and waited for its clients' queries, which other nodes finished. The last node of a build has no others, so a leaving node now keeps on with its own clients' jobs.
- The jobs of a build that has died out stay on the board for three minutes, and sixteen of them would have had every new query refused with 429. They no longer count towards another build's backlog.

## Testing it without a second checkout

A shallow clone has no earlier commit, and building one would double CI's time. The example `other_build` is the program's `main.rs` under another identity, which costs one more link. At first the test ran
`cargo build` for it. That rebuilt DataFusion, presumably because `cargo test` sets variables that build scripts watch, so now the test only looks for the file.

The two builds of that test compute alike, so right answers would prove nothing. It therefore also watches the store, and fails if nodes of both builds wrote to the tasks of one job.
The same test passed from the real `674a16c` binary at the first try, with no failed request in 87 rounds of writes, 13 of DDL and 33 of spread queries.

The bucket that `674a16c` wrote found something as soon as it was opened: two of its statements, sent again, were refused because their tables had changed since. They have been answered as before since statements' ids are looked up first.
