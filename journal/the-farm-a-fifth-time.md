# The whole farm, a fifth time

## The questions, written before the run

1. The targets are for boards of one speed, and slow boards are one of the faults. Every peak so far had them. What is each class's p99 without them, and with them?
2. What do this stretch's changes gain over 5f43dcfd, on the same rows and machines?
3. Does a full bucket gain the new histograms in the background, and how soon?
4. How much longer do scans take with slow boards, and which other rows of the table of faults hold?
5. What do 300 users and 900 cost, and what does `rural-tls` add on boards that have not just restarted?
6. What is the month's bill, counted and not estimated?
7. Is every row there, and are the answers right?

One machine cannot say. Its slice has 42 boards, so neither the slowest of 700, nor a job's requests, nor the packs of 17,600 files are true there.
