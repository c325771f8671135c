# Checking every schedule of the commit protocol

## The problem

A hundred thousand seeds of the simulation had passed on code in which a resent `DROP` destroyed a table. The simulation had never sent
`IF EXISTS`, but it would also have needed luck: some bugs take ten particular steps in one order. A reviewer suspected another such bug,
that a paused writer can skip its own lane's fence and hang, and no seed had shown that either.

## The options

| | for | against |
| --- | --- | --- |
| A specification in TLA+ | the best-known tools | It is a second copy of the rules, which would drift, and it needs Java in the test command. |
| Every schedule of the real asynchronous code | nothing is restated | A writer has a dozen tasks and timers, and its state cannot be hashed, so nothing would be pruned. |
| **stateright, on the pure rules** | `Draft` and `State::after` already did no I/O | The order of requests is restated. |

Only the last was built. Four small rules had to be given names so that a model could call them.

## Making it finite enough

The first model had what the store really has: the content of each slot, a step for every late PUT and DELETE, and two committers that each
gathered tickets one by one. With three versions and one ticket, the reader's model alone had 4,629,466 states, and two others had not finished after three minutes.

Giving the store and the peers *more* freedom made it smaller, because freedom needs no memory. A slot that may have been deleted can hold anything that was
ever sent to it. Some peer can always wake up with any old state. The same model then had 456,082 states, and it checks a stronger claim.

| model | states |
| --- | --- |
| `FENCES` | 885,001 |
| `SKIPS` | 77,678 |
| `FLOORS` | 273,198 |
| `READS` | 450,732 |
| retries, for each of seven statements | 7,674 to 24,224 |
| fences and floors with two tickets (not in the suite) | 2,619,062 |
| fences, floors and the horizon together (not in the suite) | 5,557,810 |
| the first four with five versions (not in the suite) | 6,151,953; 564,646; 1,611,691; 2,828,543 |

Those that are not in the suite take five minutes on 8 cores, and all hold.

## What it found

Nothing new in the ledger's rules. With the old behaviour put back it finds the `DROP` in nine steps, and the hang in eight.

**The hang was real.** A writer's first ticket is so late that the horizon has passed it, so the committer closes the lane, although the lease is sound. The
writer is far behind and skips to the outline. That lists only open lanes, so a closed lane looks like one that has not begun, and the skip passes the
fence. From then on every write of that node to that table timed out. The writer did step in as committer, saw that it was fenced, and only sent
a heartbeat, which of course succeeded. It now gives up its lease there. We could have listed closed lanes in the outline, but every writer reads that,
and an old node's outline would not have them.

It took three tries to write a test with the real code that failed: the writer had to be over sixteen versions behind, and the
committer had to notice the ticket before the writer woke. The first two passed on the broken code, and we would have
called the suspicion unfounded.

stateright's `eventually` does not work on a graph with cycles, so progress is a safety property: in every state, the
writer is run alone for three rounds and must have stopped waiting.

Five more flaws are planted in the models, and each is found. We also broke the production rules, by hand:

| removed | broken | after |
| --- | --- | --- |
| the draft's test for a first ticket from before the horizon | W4 | 74,912 states |
| the heartbeat of a committer that has no lane | L1 | 220,650 states |
