# B77: Telegraf loses readings in an outage, and drops good lines with a bad one

**Status:** fixed

**How it showed.** With the documented set-up, 8,600 of 24,000 readings were lost in five minutes offline. Three bad lines among 1,000 lost all the others.

**Cause.** Telegraf keeps only 10,000 readings in memory unless told otherwise. It drops a whole batch on 400.

**Fix.** The recipe buffers on disk. A batch of several lines from Telegraf that has a bad one is refused with 413, on which Telegraf halves it until the bad line comes alone and gets 400. That takes [Telegraf 1.35](new-an-older-telegraf-is-stuck-on-a-bad-line.md), which the recipe asks for.

**Test.** `values.EveryDoor.test_telegraf_is_asked_to_halve_...` in `tests/clients`. The recipe has no test in the project. It was run by hand with Telegraf 1.37.0's agent and output plugin: 24,000 readings sent with no node up, across a restart of Telegraf, all arrived once. Of 1,000 lines with three bad ones, 997 arrived once, where none had before.

**Cost.** About 20 requests for each bad line. Telegraf calls its disk buffer experimental, and it has no limit. A node keeps up to 4 MiB of batches that are being halved.

**Review.** An independent review confirmed that the halving doubled lines, if the batch had been committed without an answer and came again with a bad line added. A node now writes each half behind those that it has taken, so that it is one more retry from the first line (`ingest/halving.rs`; `test_a_committed_batch_that_is_topped_up_...`, which imitates Telegraf). If a second fault breaks off the halving, or a balancer parts the halves, the rest begins in the middle of a committed batch. That counted twice until [B14](B14-lines-sent-again.md) was taken up again.
