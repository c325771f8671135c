# Scans that waited at one node had everybody's refused

In a swarm of over 128 nodes a scan is posted while it is planned, which is before it waits for one of its node's eight places. Up to 64 may wait there for a minute.
Each posting counted as an open job, so with sixteen of them for ten seconds the swarm was behind, and every node answered a new scan with 429. Every node also looked for each of those jobs.

A node now has at most two postings without a job. Its other scans are posted with their jobs, as in a small swarm. It was never released.

Test: `queries_that_wait_at_one_node_do_not_have_those_of_others_refused`.
