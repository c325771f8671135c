# B58: Nodes that died one after another made a query late, or failed it

**Status:** partly fixed: the sixteenth death in turn fails a query, and no fix is possible

**How it showed.** Three deaths of a task's holders took 62 to 76 s, and six failed an innocent query.

**Cause.** A holder that died before its heartbeat named the task was waited for until its long lease ran out, and three deaths were taken as proof that the task kills.

**Fix.** It was made earlier, and is told in [any-number-of-deaths](../any-number-of-deaths.md): such a holder is presumed dead within seconds, and a suspect task runs in a child process.

**Test.** `crates/swarm/tests/jobs/faults.rs` and `crates/apiary/tests/swarm/quarantine.rs`, and the checker's scenes `six-readers` and `fifteen-readers`.

`jobs::faults::a_query_survives_any_number_of_deaths_by_chance` is expected to fail.

**Cost.** Sixteen deaths in turn still fail a query.

**Why that cannot be fixed.** Take two runs. In one, a task destroys every machine that runs it, quarantine and all, as by drawing more power than the board's supply has. In the other the task is innocent, and its first N holders
lose their power by chance at the same moments. Up to the Nth death every node sees and writes the same in both, so the swarm must decide the same in both. If for every N it tries once more, the first run
destroys the whole swarm, and again whenever it is restarted, for as long as a client asks. If for some N it gives up, the second run fails an innocent query. Trying other tasks in between tells nothing, since they may succeed in both runs.
So only the number can be chosen. `a_task_that_no_quarantine_holds_kills_sixteen` is the first run, and the test above is the second.

**Meanwhile.** Send the query again with a new id.

**Review.** An independent review ran the tests of quarantine and of deaths in turn on the merged code, and they passed. It tried no new fault.

A later review checked the proof, and found it sound for what it claims: no rule can both answer every innocent query and spare the swarm a task that destroys machines. It does not show that sixteen is the best number.
Trying for ever at longer and longer intervals is no way out, since the next holder is promised within 15 s. The same holds for a child in quarantine that a stranger kills, which looks like one that the kernel killed for its memory.
