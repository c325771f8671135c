# One core, and the light question has it

## The problem

On the whole farm, scans took the look-ups' p99 from 2.2 to 4.5 s, and that of routine questions from 2.8 to 9.9. The slowest spent their time waiting for the processor.

[The run queue](light-beside-heavy.md) decides which task a thread takes, but the kernel decides which thread has the core. A board there had four threads in each set, and one core, which it shared with a neighbour.
A job's tasks stayed in the foreground for their first second, so a light question had a quarter of the core beside them. Four threads of the background together outweighed it too.

## The options

| option | |
| --- | --- |
| `SCHED_IDLE`, or the lowest priority, for the background | A scan would also all but stop beside any other program, and could be held while it had a lock. Not built. |
| As many threads as cores | One step of planning would hold up every look-up. Not built. |
| No more steps at once than cores, in each set | Built first. See the cost below. |
| **The same, but nobody waits for a statement that has had under 250 ms** | Kept, in `exec/src/runtime/cores.rs`. |

With it, the background stands still while the foreground has the cores, for as long as it has run and at most 2 s. After that it has the quarter that the kernel gives it, so no flood starves a scan.
A job's tasks go to the background after 50 ms, and a client's statement stays in the foreground for twice as long as it did. Those parts were not timed apart.

## Figures

The table has 114 million rows, on a store with no delay. Three users scan it without a pause, for 30 to 35 s, and a fourth asks a look-up, a routine question, and a *middling* one that takes 0.3 s alone.
Each cell is the median and the longest of 10 or 11, in seconds. The two builds ran once, side by side on a core each, at a load of 110 on 32 cores, so the longest are noisy. The new one is the first that was built.

| | look-up | routine | middling | scans done |
| --- | --- | --- | --- | --- |
| alone | 0.03 | 0.03 to 0.06 | 0.29 to 0.40 | |
| two boards on one core, scans spread: as it was | 0.036, 0.25 | 0.094, 0.53 | 0.87, 2.5 | 11 |
| now | 0.032, 0.06 | 0.068, 0.39 | 0.65, 0.77 | 9 |
| one board, scans not spread: as it was | 0.025, 0.06 | 0.044, 0.06 | 0.45, 1.6 | 14 |
| now | 0.019, 0.03 | 0.036, 0.06 | 0.34, 1.4 | 14 |

The middling question on a shared core still takes twice its time alone. The neighbour's scan cannot know of it, and keeps what the kernel gives a background thread.

**The first version cost look-ups a tenth** in a crowd of light questions on `rural-queued`: means of 0.70 and 1.10 s in two runs, against 0.63 and 0.99. `Server-Timing` showed them waiting for a thread and not for a core.
A task that would only send a request stood behind another question's planning, for up to 40 ms each time. So light statements share the core among themselves as they did before. That last change has not been timed.

## What is left

- The gains at the median are small here, since these questions take 30 ms and the farm's took hundreds. It has not been run on the farm.
- A board that has as many cores as threads gains only the earlier move of tasks to the background, and a core that they leave free.
