# One node makes all the packs of a short backlog

**Status:** fixed

**How it showed.** `the_swarm_packs_a_load_and_makes_no_pack_in_vain` began to fail, and `8ee410a` marked it as expected to.

**Cause.** The node that posts a job takes the tasks of nodes that have yet to poll the board, so that a query never waits for a sleeping swarm. It did so for upkeep too.
Idle nodes of a small swarm poll together, every 2.5 s. The test's two jobs, of six packs and of three, took 1.2 and 1.0 s, and so could both fall between two polls.
It had passed only for as long as a poll fell inside one. We did not look for the commit that moved them.

**Fix.** Only a query's node takes such tasks. The node that tends a table shares a backlog so as to be free for its newest files, and nobody waits for a backlog.

**Cost.** The first job of a backlog can begin up to 2.5 s later.

**Test.** The same one, as it was before `8ee410a`.
