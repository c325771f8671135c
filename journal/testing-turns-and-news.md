# An independent test of scans' turns and of news by the board

It tried [the oldest scan first](oldest-scan-first.md) and [a calm swarm's bill](a-calm-swarms-bill.md) together, in the simulation only. No row was lost or doubled, and nothing hung.

| found | what was done |
| --- | --- |
| A node that had not read the roster yet spread no news of the catalog. Nor does an earlier build. A new alert could begin a quarter of an hour late | A node joins before it decides, and nobody relies on news while builds differ |
| Nor was there news if a name was entered and its hint then failed, since it was not new to the next try | It is spread after a failure too |
| The planted bug `death-from-a-listing` no longer applied | Rewritten |
| The test of a power cut failed its premise on 997 boards, and later on 350 | It read one board's cached roster, which stays as it was at that board's joining for about 20 s. The dead were still listed 48 s after the cut. It now reads a fresh one |
| In one run of that test a relay fetched a tile, 0.25 s after the task's own board had finished | Nothing. A relay that looked at the task's chain before each such fetch might save it. It was one run of 19 |
| On a saturated store that gets 500 nodes back, the longest write at the end took 3.8 s, where `recovery.rs` allows 3 | **Not mended, and the cause is unknown.** `5f43dcfd` takes 2.9 s. The store is at 95% of its capacity in both |

Beside three older scans whose tasks take minutes, a short scan waited 6.2 s at most, and 3.8 s once those were given up.
With the board's hint empty, in its old form or put back to an old entry five times a second, a scan with no work took 1.9 to 2.2 s, as with a sound one.

The clamp of the agreed clock, the larger commit requests and the pins were only read.
