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

The rule is in [the manual](mechanisms/series-order.md#halos-and-boundaries). Four things about it were not obvious.

- **A `lag` needs the hour after as well as the hour before.** The first idea was that a task need not put its last rows aside if the next can see them in its halo. But the next day may have no row
  of that series, and then the day after needs them. A task can rule that out only by seeing enough rows beyond the seam.
- **Rows that tie.** Two tasks read different files, so they may have a seam's rows in different orders, and one row would be the `lag` of two others. Calling such a series open was the first plan.
  The farm's sensors repeat rows, so wide halos would often have been open. Both tasks now sort the ties in a halo by all columns.
- **Stacks.** The upper window's halo must have the same rows on both sides, so it is the middle of the lower's, and the lower judges by the rest. A sum of floats depends on where it began,
  so a filter on one could let a row through on only one side. There is no halo above that.
- **The halo's rows are held until the series is judged.** That keeps the judging out of the window, which is the one-node code unchanged.

## Figures

CPU seconds of all the nodes' processes, for the questions of `apiary-lab windows` over 227 million readings at the real density, with one midnight and a short live tail. Caches were warm. The swarm was four nodes of four threads,
and the lone node had four threads, all on the same four cores of a machine at a load of 90 to 120. Each figure is one run, and a repeat moved by up to a third. Wherever two ran the same question, their answers were the same.

| | one node, 49dae4aa | in tasks, 49dae4aa | in tasks, with halos and runs kept |
| --- | --- | --- | --- |
| `lag` | 6.3 | 16.9 | 9.3 |
| `lead` | 4.3 | 14.9 | 6.1 |
| islands | not run | 29.9 | 20.6 |
| 300 rows | 10.8 | 12.6, by whole series | 17.6 |
| an hour's frame over a `lag` | 31.8 | not run | 57 |

Taking turns, that build's tasks cost 1.45 times its lone node's time for the `lag`, and uploaded 0.4 MB. For 300 rows they cost 1.77 times, and uploaded 2.5 MB. **The aim of 1.25 was not shown.**
In a profile of the `lag`, 1.5 s of the tasks' 9.1 were the nodes' coordination, against 0.3 on the lone node. The two long frames also mend the open seam before the tail, which weighs far more in one day than in six months.
They cost more processor time than whole series do, and gain by not downloading those, which this measure leaves out.

These changes came after that build, from its profiles. **Their gains were not measured.**

| change | the share of the profile that it aims at |
| --- | --- |
| The reader of the finished rows runs the window, and only boundaries go through a channel. | misses of the processor's cache, spread over all that is above the window |
| New rows wait until they are twice the kept ones. Before, an hour's frame was folded again for every few. | 34% of an hour's frame on one node |
| A filter above a scan in series order is folded into it. The range of time was tested again for every row. | 4 to 5% of a `lag` |
| A reading's keys are looked up once, for the window and for what is above it. | about 7% of a `lag`, by estimate |

At full size, all three of a frame of 300 rows, an hour's frame over a `lag`, and islands are planned as one pass of 700 tasks on the cards (`distributed/tests/full_size.rs`).
With files of 20 minutes a card keeps 80 for each day's 72, which is 11% more. A `lag` reads two of the eight. No task was timed on a slow card.

## What went wrong

- A task that is short of memory sorts its rows, and the window then ends each series when the next begins. It missed the case in which a batch begins with a new series. The rows were right, but two series
  were interleaved, and a window stacked on top ended one of them early: a wrong answer, which the generated stacks found at their 25th query.
- The first comparisons put four nodes of four threads on four cores, beside one node of four. The same loops then took 1.2 to 1.6 times as long. How much of that was the channel, and how much the crowd, was not separated. The benchmark now gives both sides as many threads in all.

## What was kept

`neighbours_last.rs` still cuts a `lag` from a running total, which is carried in two passes and which no halo can serve. The figure of 64 rows is no longer a limit on frames. It only says which windows may go without a halo.
A running total within a local day still takes two passes. `lag ... IGNORE NULLS` still takes whole series, since a sensor that has only NULLs would leave all its rows unfinished.

## What still stands in the way

- **The seam before the live tail, and one that is less than a halo from the end of the range, are open for all series.** For a `lag` that is two rows of each. For an hour's frame it is an hour or two of all series,
  about 15 million rows on the farm by arithmetic, and one task uploads those of the tail. If no seam follows and no frame looks ahead, the rows before the seam would be enough to judge by.
- **The profile of a `lag` is flat.** No function has over 8%. Decoding the times takes about an eighth, and they are only checked for order. Copying takes about a fifth: once to merge the runs, once to put the kept row before them, and once to shift.
- **A moving aggregate makes a range and a state for each row,** and costs about twice a `lag`.
- **The mending stage is still planned,** so the node that answers waits for the relays, however few the boundaries are.
