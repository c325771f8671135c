# Halos: windows in tasks at one node's speed

## The problem

On the whole farm six months of `lag` by sensor took a board 10 to 15 s with a core to itself, where its card needs 2 to 4. The same window cost three to four times as much processor
in tasks as on one node. It left 910,000 boundary rows for the asked board to fetch and sort. And a frame of over 64 rows, or a `RANGE` frame over a `lag`, was not shared by time at all:
its tasks downloaded whole series, for a modelled minute.

There were three causes of the processor time, of which only the first was known.

| cause | how it showed |
| --- | --- |
| To find the ends of a day, each row was given its day's number, a `row_number` and a `lead`. The `lead` also made the window copy all columns twice more. | in the code |
| A task with tiles of several shares read them through `InTurnExec`, which passed on only Arrow arrays. So each sensor's name was spelt out for every row, and compared again to find the runs. | in the code, and as string comparisons in an earlier profile |
| The window ran in the thread that wrote the boundaries, and sent each batch through a channel to the thread that filtered it. | The subtraction above the window had two to three times as many samples as on one node, for the same rows. |

## Options

| option | |
| --- | --- |
| Keep boundaries at every seam, but find them by the run | It mends the processor time, and needs no more card. But the 910,000 rows stay, and a frame of 300 rows would leave 270 million (both by arithmetic). **It is what an open seam does.** |
| A halo, and a task fetches more when a series has too few rows in it | No second stage. But a sensor that first reads in the third month sends its task through three months of indexes, and a rare filter does that for every series. Not built. |
| A halo, and tasks ask for what they lack in a second round | Some sensor is silent at some midnight in nearly every scan, so nearly every scan would pay a round. Not built. |
| **A halo, by which both sides judge each series alike** | Chosen. Neither has to hear of the other, and what is left goes the old way. |

The rule is in [the manual](../docs/internals/series-order.md#halos-and-boundaries). Four things about it were not obvious.

- **A `lag` needs the hour after as well as the hour before.** The first idea was that a task need not put its last rows aside if the next can see them in its halo. But the next day may have no row
  of that series, and then the day after needs them. A task can rule that out only by seeing enough rows beyond the seam.
- **Rows that tie.** Two tasks read different files, so they may have a seam's rows in different orders, and one row would be the `lag` of two others. Calling such a series open was the first plan.
  The farm's sensors repeat rows, so wide halos would often have been open. Both tasks now sort the ties in a halo by all columns.
- **Stacks.** The upper window's halo must have the same rows on both sides, so it is the middle of the lower's, and the lower judges by the rest. A sum of floats depends on where it began,
  so a filter on one could let a row through on only one side. There is no halo above that.
- **The halo's rows are held until the series is judged.** That keeps the judging out of the window, which is the one-node code unchanged.

@@FIGURES

## What went wrong

- A task that is short of memory sorts its rows, and the window then ends each series when the next begins. It missed the case in which a batch begins with a new series. The rows were right, but two series
  were interleaved, and a window stacked on top ended one of them early: a wrong answer, which the generated stacks found at their 25th query.
- The first comparisons put four nodes of four threads on four cores, beside one node of four. The same loops then took 1.2 to 1.6 times as long, which looked like the tasks' doing. Both sides now have as many threads in all.

## What was kept

`neighbours_last.rs` still cuts a `lag` from a running total, which is carried in two passes and which no halo can serve. The figure of 64 rows is no longer a limit on frames. It only says which windows may go without a halo.
A running total within a local day still takes two passes. `lag ... IGNORE NULLS` still takes whole series, since a sensor that has only NULLs would leave all its rows unfinished.

## What still stands in the way

- **The seam before the live tail, and one that is less than a halo from the end of the range, are open for all series.** For a `lag` that is two rows of each. For an hour's frame it is an hour or two of all series,
  about 15 million rows on the farm by arithmetic, and one task uploads those of the tail. If no seam follows and no frame looks ahead, the rows before the seam would be enough to judge by.
- **The profile of a `lag` is flat.** No function has over 8%. Decoding the times takes about an eighth, and they are only checked for order. Copying takes about a fifth: once to merge the runs, once to put the kept row before them, and once to shift.
- **A moving aggregate makes a range and a state for each row,** and costs about twice a `lag`.
- **The mending stage is still planned,** so the node that answers waits for the relays, however few the boundaries are.
