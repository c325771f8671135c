# B58: Nodes that died one after another made a query late, or failed it

**Status:** fixed

**How it showed.** Three deaths of a task's holders took 62 to 76 s, and six failed an innocent query.

**Cause.** A holder that died before its heartbeat named the task was waited for until its long lease ran out, and three deaths were taken as proof that the task kills.

**Fix.** It was made earlier, and is told in [any-number-of-deaths](../any-number-of-deaths.md): such a holder is presumed dead within seconds, and a suspect task runs in a child process.

**Test.** `crates/swarm/tests/jobs/faults.rs` and `crates/apiary/tests/swarm/quarantine.rs`, and the checker's scenes `six-readers` and `fifteen-readers`.

**Cost.** Sixteen deaths in turn still fail a query.

**Review.** An independent review ran the tests of quarantine and of deaths in turn on the merged code, and they passed. It tried no new fault.
