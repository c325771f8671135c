# The whole farm, after races, halos and planning once

## The questions, written before the run

1. On 49dae4aa the last of a scan's tasks ended 13 s after the 90% mark ([the table](where-the-time-goes-on-49dae4aa.md)). Late tasks are now raced, windows use halos and a job is planned once.
   How much of that tail is left among 700 boards, and where does a scan's time go now?
2. Do scans after a power cut, and beside stalled cards, behave as the simulation says (6 s, and about 80 s)?
3. What do light questions wait for on a table with 17,600 real files and their packs, now that planning no longer costs by the file?
4. If rounds are ready while the bucket is loaded: do they beat races, on the same machines and rows?

One machine cannot say. Its slice has 42 boards, so neither the slowest of 700 nor the jobs' own objects are true, and its six months have few files.
