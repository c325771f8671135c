# A crowd of heavy queries holds up a light one

**Status:** fixed

**How it showed.** Forty heavy queries were sent to one node at once. Light queries beside them took a median of 0.05 s, but the longest took 7 s in one run and 10 s in another, both on a busy machine. The limit is 1 s.

**Cause.** Every statement starts in one of 32 places, and a heavy one keeps its place until it has run for 3 s or more. A light query from the same client waited behind all that came before it.

**Fix.** A statement that finds no place is tried at once in an *express lane* of four places and four threads (`runtime/express.rs`), the latest to come first. It has 0.1 s of a processor there, by the thread's own clock.
If its answer is not whole by then, it is dropped and waits at the position in the queue that it has kept meanwhile. Nothing has been sent or committed at that point.

**Test.** `queries::a_crowd_of_heavy_queries_holds_up_no_light_one`.

**Cost.** Each heavy query that has to queue wastes up to 0.1 s of a processor, and may read some objects twice. While the lane is in use a node has four threads more than `--threads`.
Heavy queries that arrive just after a light one are tried before it, at 0.1 s for each four, and for longer on a starved machine: with ten busy threads for each core, one run of the test took over its limit of 1 s.
A query that needs more than that time, or whose answer is over 256 KiB, still waits its turn. One with an id may be reported as failed between the two tries.
