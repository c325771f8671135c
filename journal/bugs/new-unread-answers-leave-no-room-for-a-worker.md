# Unread answers leave no room for a worker

**Status:** fixed

**How it showed.** On a busy machine `answers_that_nobody_reads_stay_within_memory` failed: a node of 256 MiB grew to 257, and its worker ended 18 times. Three more runs passed with 254, 247 and 247.

**Cause.** Each unread answer held about 5 MiB of text. Only the node's real size stopped more, at 86% of the limit, and a worker ends at 91%. By our reading of the code, answers then took the room that each ended worker left, so the next had less.

The first guess, the new pool of connections, was wrong. On a directory, which needs no connections, the programs from before and after it both came to about 130 MiB of heap in the node, and both lost a worker. The newer has 1 to 3 MiB more of its code resident.

**Fix.** Text counts until it is sent (`server/http/unsent.rs`). Above a sixteenth of `--memory`, answers are written one piece at a time. Above a quarter, a new long answer gets 429. The Postgres door is unchanged.

The test now peaks at 195, 194 and 195 MiB, on a less busy machine. At 512 MiB, with about 55 unread answers taken either way, the node's heap was 360 MiB before and 155 after (the latter in an unoptimised build).

**Test.** The one above, and `unread_text_keeps_out_only_long_answers_that_have_not_begun`.
