# The board's reads at the start of a run of jobs

With the races and the node's throttle merged, `a_sudden_run_of_jobs_does_not_set_the_sleepers_searching_the_board` had 5,642 GETs of the board in one second. S3 allows a prefix 5,500.
Neither change reads the board more. The peak was always in the third second, when the first jobs had ended and changes came at 16 a second, and nodes still judged that rate by the last whole second.

Simulated, with 1,000 nodes and four clients who send tiny jobs for 10 s:

| | seeds | most GETs in a second | jobs |
| --- | --- | --- | --- |
| as it was | 8 | 4,132 to 5,642 | 58 to 85 |
| a budget of 2,000 a second, for 2,500 | 8 | 3,706 to 4,239 | 52 to 63 |
| each change counted one and a half times | 8 | 3,286 to 5,326 | 47 to 53 |
| the sleepers' polls taken from the budget | 16 | 3,566 to 5,567 | 56 to 73 |
| **changes also counted over 250 ms, less one** | 24 | 3,159 to 4,543 | 43 to 59 |

The third and fourth leave the peak. The lower budget removes it, but would delay every scan of 700 boards by some 40 ms (arithmetic). The short count costs a large swarm three tenths of its rate when small jobs come at several a second.

At first it applied to every job, on the guess that the farm's scans make only lone changes. But hundreds of boards poll so seldom that they often see two at once, and then waited up to 2.5 s for their next poll.
`slow_boards_hold_up_only_the_first_scans_that_meet_them` failed, with a tail of 4.1 s where it allows 3.3. So the short count now applies only while at most 256 nodes are awake.
That test passes again, with 2.9 s. Its margin is thin all the same: on five other seeds the tail was 2.9 to 4.6 s, and seed 2 fails. So the races do not yet hold the tail to 3 s.
