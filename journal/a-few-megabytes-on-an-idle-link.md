# A few megabytes on an idle link

## The problem

On the whole farm, over a third of the scans' last tasks were fetching a few megabytes at 0.4 to 2 MB/s, while links were 15% full. The link carries 12.5, and 4 MB need about 0.5 s with the first round trip.

We took that for the pacer's floor, and blamed starved processors, whose late answers would look like a queue. The first is not needed, and [the second](#a-starved-processor) comes on top. On the simulated store, where nothing is starved, a board that is alone in its shed
fetched 1 MB at 0.8 MB/s and 4 MB at 1.5. The window begins at 96 KiB, which is one request. One answer may move it by 18% at most, and two in five are slow by luck. So it grew by about 5% in a round trip.
[The first tuning](bulk-transfers-give-way.md) had timed only fetches of 40 MB and more.

## The options

A slow answer may be bad luck, but a quick one cannot be good luck: it has not waited in a queue. All options use that. The switches are in `bd9800d3`.

Each cell is the median time in seconds, over 4 to 40 seeds of the simulated `rural` store behind one modem. After it comes the 95th percentile, in ms, of a look-up on another board.

| | one board, 4 MB | four, 4 MB each | all 17, 1 MB | all 17, 4 MB | all 17, 30 MB |
| --- | --- | --- | --- | --- | --- |
| the link's own time | 0.32 | 1.28 | 1.36 | 5.4 | 40.8 |
| as it was | 2.64 | 3.87, 418 | 2.28, 493 | 7.85, 530 | 48.2, 568 |
| slow start: an answer under the target adds its size, until four in a row are slow | 1.10 | 2.79, 509 | 2.22, 592 | 8.59, 564 | 48.8, 585 |
| the same, adding twice its size | 0.82 | 3.32, 471 | 2.79, 719 | 8.00, 657 | 46.4, 587 |
| that in pieces of 32 KiB, for more answers | 0.71 | 3.33, 533 | 4.41, 780 | 10.4, 753 | 51.4, 574 |
| no phases: any answer under the base delay adds up to three times its size | 1.11 | 2.44, 423 | 2.02, 516 | 6.92, 589 | 44.5, 704 |
| **one under 0.8 of it adds up to five times** | 1.15 | 2.28, 453 | 2.13, 537 | 7.34, 578 | 44.5, 633 |
| that, and a jam halves the window only once in a round trip | 1.15 | 2.28, 469 | 2.13, 537 | 6.93, 579 | 45.0, 598 |

A phase of slow start is the quickest for a board that is alone. But where several start together it overshoots, the windows are halved, and they then crawl as before. The rule without phases
also reopens a window that has shrunk by bad luck, and has no state. The last row is within the noise of the one above it, so we left it out.

## Why that was taken out again

The row in bold was built, and taken out again by the commit "Leave the download window as it was", which can be reverted. With it `nodes_that_have_their_data_do_not_race_those_that_are_fetching_it` failed:
a partly cold scan ran 37 attempts for 34 tasks, and fetched 1,407 MB for 1,320. We then found that it failed without the change too, with 35 attempts, since tasks had begun to record their times.
Opening only in a window's first 3 s also gave 35. On the new rules for racing, the row in bold gave 35 and fetched 1,330 MB, so it misses that test by one attempt.

## What it costs

Beside a long cold scan on every board the queue is a little longer. In `a_cold_scan_on_every_board_fills_the_link_and_leaves_look_ups_quick`, the median look-up went from 0.48 s to 0.51-0.57, and its p99 from 0.58-0.81 to 0.73-0.98.
Without pacing they are 1.07 and 1.19. That scan ends sooner, in 1.09 times the link's time at worst, where it took 1.25. Uploads are as they were.

One test asked that a query which takes the link be quicker than a paced scan on each of three seeds. On one they now tie, at 3.7 s against the link's 3.2, so that commit asked for a second's gain over the three.

## A starved processor

We had dismissed this too soon. A simulated board that runs for 25 ms and then stands still, as under a control group's quota, took 5 s for 4 MB with stalls of 75 ms, and 30 s with stalls of 200. The farm's 0.4 MB/s lies between those.
Seventeen such boards left their link half idle. Each answer that arrives during a stall looks late, and the window falls to its floor.

A timer now beats every 20 ms beside bulk downloads, and the stall that has just ended is taken off an answer's time. On average the answer arrived half way through it, so we first took off half. That cured only half, since a late answer costs more than an early one gains.
The kernel knows when bytes arrived, but asking needs unsafe code, and the simulation could not follow.

## A loan

The rule in bold changed the window for good, and so changed how long scans share a link. So the opening is now kept apart, as a loan: a quick answer lends, and one over 1.6 times the base delay takes half of its size back.
The window itself follows the old rule all along. We first lent much and for a short time.

Each cell is the median in seconds, over 4 to 40 seeds, and for crowds the 95th percentile of a look-up beside them, in ms.

| | one, 4 MB | stalls of 75 ms | of 200 ms | four, 4 MB | 17, 1 MB | 17, 4 MB | 17, 30 MB | the same, stalls of 75 ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| as it was | 2.64 | 5.18 | 30.4 | 3.84, 437 | 2.20, 495 | 7.85, 532 | 47.9, 594 | 83.7, 485 |
| half of a stall is taken off | 2.64 | 4.03 | 8.61 | the same | | | | 60.8, 484 |
| **all of it** | 2.64 | 3.32 | 3.38 | the same | | | | 55.4, 513 |
| and a loan for 6 MB, on answers under 0.8, by how far under | 1.50 | 1.21 | 1.62 | 2.86, 500 | 2.04, 529 | 7.02, 551 | 47.7, 573 | 55.9, 528 |
| on any under the base delay, twice their size | 0.96 | 1.22 | 1.61 | 2.42, 532 | 2.05, 641 | 7.88, 705 | 49.9, 606 | 58.0, 535 |
| under 0.9 | 1.06 | 1.19 | 1.76 | 2.31, 496 | 2.26, 620 | 8.21, 619 | 46.5, 593 | 56.4, 535 |
| the same for twelve windows | 1.06 | 1.19 | 1.76 | 2.24, 534 | 2.26, 620 | 8.66, 626 | 48.6, 571 | 60.2, 502 |

The gentlest of those does nothing on a store whose times vary little, where 4 MB stay at 1.75 s.

**Medians hid the fault that we were after.** A job waits for its unluckiest board, which is one whose base delay happens to be low. Its loan ended before it had grown, and it crawled as before.
And a loan need not end: a queue of 30 ms takes it back, which is less than the window itself aims for. These cells have the median and the worst. The last two count, of ten seeds, those that pass two tests of jobs:
that a partly cold scan races no task, and that a cold one fetches under a twentieth twice.

| | one, 4 MB, of 100 | one, 20 MB, of 60 | 17, 1 MB: look-ups | 17, 30 MB | no race | little twice |
| --- | --- | --- | --- | --- | --- | --- |
| no loan | 2.69, 6.5 | 4.33, 11.5 | 495 ms | 47.9, 50.0 | 8 | 9 |
| twice the size, for twelve windows | 1.00, 6.5 | 2.61, 11.5 | 620 | 48.6, 50.0 | 0 of 1 | 0 of 1 |
| the same without an end | 1.00, 5.1 | 2.58, 6.7 | 620 | 47.7, 49.9 | 2 | 10 |
| 1.5 times the size of any answer under the base delay | | | | | 8 | 7 |
| once its size | 1.25, 3.1 | 2.93, 4.9 | 529 | 45.8, 46.2 | 6 | 9 |

A loan must go by the base delay of a free link alone. Against one that stands in for it, half of all answers are quick, and a near store's thin link stayed full.

**The loan is not in the product either.** With that mended, the last row fails the first of those tests on the one seed that it uses, with 35 attempts for 34 tasks. No loan at all fails it on two seeds of ten, so some variant would pass by luck, and we did not look for one.
The bytes fetched are the same, at 2,081 MB for 2,078. Reverting `797f6108` brings it back. Whether one more race in a cold scan is worth halving every short fetch should be judged over many seeds.

## What is left

- 4 MB still take 2.6 s, for a least of 0.5. A first window that fitted a lone board would jam a shed in which all start together, and a board cannot know which case it is in before its first answer.
- Stalls are not taken off the delays that uploads measure.
- None of this has been seen on the whole farm.
