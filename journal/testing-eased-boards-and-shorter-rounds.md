# Testing eased boards and shorter rounds

An independent test of [leaving slow boards out](no-scan-waits-for-a-known-slow-board.md) and of [shorter rounds](shorter-rounds.md), on the release build of fc00dd9f. It had twenty minutes, on a machine at a load of 60 to 190.

## What it found

All three came from reading. No run gave a wrong answer.

| | |
| --- | --- |
| [Scans that waited at one node had everybody's refused](bugs/new-waiting-scans-fill-the-board.md) | Shown in the simulation, and mended |
| Kept manifests are in a folder named for the cache's id, and nothing deletes that of an earlier id | Seen on a real node whose id was damaged. Open |
| A cancel can win the last step's slot just as a task fails. The client that waits may then hear `cancelled`, and later ones the failure | Not reproduced. Open |

We weighed giving a scan its place at its node before its posting. It would then wait with its memory and its plan half made. A limit of two postings without a job is simpler, and the first has woken the swarm anyway.

A large swarm also takes a scan's id before planning has ended, so one that then fails leaves its id refused to writes for a day. The same query can be sent again.

## Every run

Each had six nodes, but for the last.

| run | result |
| --- | --- |
| The history checker, two minutes, seed 1343 | 37 of 37 checks passed, with 45 faults, 1,147 acknowledged writes and 492 answers, 37 of them from the swarm |
| Six writers (`INSERT`, `DELETE`, upserts) and six readers for 80 s, on `hostile` and on `rural-queued` | 447 and 173 answers were right. The script made 147 complaints, which are explained below |
| The same for 100 s, with the script mended | 350 and 213 answers were right. 51 jobs that were asked again gave the same bytes and versions. None of the 11 queries that a cancel reported as cancelled was answered |
| Restarts with damaged manifests, on tables of 37 and of 420 files in 40 versions or fewer | They prove nothing: no node had kept a manifest |
| The same with 800 files in 107 versions. A bit was flipped, a file cut short, emptied or named for another table, or the table was dropped and made again | Every node counted and summed rightly, and no table came into being |
| A manifest of another bucket's table of the same name, beside the node's own or in its place | The same |
| One node, and a store that shows a good certificate and a bad one in turn | 37 requests came, all on good ones. It refused 13 for another name, 12 that had expired and 12 of an unknown authority |

Every five to ten seconds of the runs with writers, a node was paused for 5 s, or killed and started with its old card or an empty one. Each writer has one statement open at a time, so an answer must show its rows
as of a statement between the last that was acknowledged before the question and the last that was sent before the answer.

**The script's complaints.** 139 were of two answers to one id. It took a query with `stages` for a job, but one that stays on its node has a stage too, and is promised nothing. They ceased once it went by `local`.
Eight were of an id that was refused for other SQL after a 400. An unknown column fails in planning, and left nothing in 19 tries. But `ts > 'junk'` fails only when it runs, and 7 times in 22 it had become a job, which rightly keeps its id.
Once it was answered with 200, probably while its table was still empty. We did not look into that.

## Not tried

- **Early postings, dormancy and the rule for easing among many** need over 128 nodes. Real nodes here never used them, and they were only read.
- **Packs without stragglers, and whole files read ahead** were only read too. The tables were far too small.
- Whether a board was eased in any run was not recorded. Only 57 of the mended script's answers came from jobs, each over a few files.
