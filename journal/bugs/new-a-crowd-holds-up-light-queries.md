# A crowd of heavy queries holds up a light one

**Status:** partly fixed: dozens of different heavy statements that come just after a light one still hold it up

**How it showed.** Forty heavy queries were sent to one node at once. Light queries beside them took a median of 0.05 s, but the longest took 7 s in one run and 10 s in another, both on a busy machine. The limit is 1 s.

**Cause.** Every statement starts in one of 32 places, and a heavy one keeps its place until it has run for 3 s or more. A light query from the same client waited behind all that came before it.

**Fix.** A statement that finds no place is tried at once in an *express lane* of four places and four threads (`runtime/express.rs`), the latest to come first. It has 0.1 s of a processor there, by the thread's own clock.
If its answer is not whole by then, it is dropped and waits at the position in the queue that it has kept meanwhile. Nothing has been sent or committed at that point.
For the next 3 s, copies of a statement that has used up its time there are not tried. Until one has, copies have at most three of the four places.

**Test.** `a_crowd_of_heavy_queries_holds_up_no_light_one` and `a_query_that_is_cut_short_and_waits_for_its_turn_is_not_said_to_have_failed` in `crates/apiary/tests/queries.rs`.
`copies_of_a_heavy_statement_are_not_all_tried_before_a_light_one` and `copies_of_one_statement_leave_a_place_in_the_express_lane_and_all_have_their_turn` in `crates/exec/src/runtime/tests.rs`, where `different_heavy_statements_are_not_all_tried_before_a_light_one` is expected to fail.

**Cost.** Each heavy query that has to queue wastes up to 0.1 s of a processor, and may read some objects twice. Copies of one light statement pass through three places, and not four. While the lane is in use a node has four threads more than `--threads`.
A query that needs more than that time, or a grant of memory, or whose answer is over 256 KiB, still waits its turn. Until then its id is unknown, as that of any query in the queue is.

**Meanwhile.** Different heavy statements that arrive just after a light one are tried before it, at 0.1 s of a processor each. No order of the queue can tell it from its neighbours, and a shorter try would cut
light queries short too. The next thing to try is to let a statement that has had a few milliseconds pause, rather than end, while newer ones have theirs.
That was not built. Each of the crowd would still need as long as a light statement does before it could be told from one, and all would hold their plans at once. Clients take turns in the lane, so only a crowd from the light statement's own address has this effect.

**Review.** An independent review looked for a way to send a row twice or to apply a write twice, and found none: a try is cut short only before its first row or its commit. It found why the test had once failed
on a starved machine: twenty copies of the heavy statement, sent just after the light one, held that up for 2 s on two cores. Copies are now passed over. It also found that an id was reported as failed while it
waited for its second try. A try in the lane is now recorded only if it is the last.

A second sent 44 copies of three endless queries, each with its own id, and 176 `INSERT`s beside them. Each row counted once and took at most 0.1 s, none of 7,744 looks found an id to have failed, and all 44 could be cancelled.

A third found why the test had failed once more, at a load of 200: the light query had waited 1.1 s for the lane. Four copies held it until they had had their 0.1 s of a processor each, which takes a starved node that long.
On one core shared with eight busy processes, 4776504 made it wait 0.3 to 0.8 s in four runs. Now that copies leave a place free it waited for none in four, and took 0.2 to 0.3 s in all.
A fourth sent c3ca109 30 copies of a heavy query and 300 of one `INSERT` at once, on two threads. All were answered, each row counted once, and 108 light queries beside them took at most 0.14 s.
