# Jobs: how a swarm with no coordinator runs a query

This is the manual's long account as of `bcca14fe`, without what [the manual](../../docs/README.md) still has word for word. It is not kept up to date.

A query that is too large for one node becomes a **job**: a plan, cut into **stages** of **tasks**. This page is
about who runs which task and whose output counts. That is `crates/swarm/src/jobs`, which knows no SQL;
`crates/query/src/distributed/swarm` joins it to the engine. It builds on the slots, leases and fences of [protocol.md](../../docs/internals/protocol.md).

One small rule carries all the safety: each task is a chain, and only one entry of it can hold an output. The rest
decides who tries when. If that goes wrong it costs time or requests, never an answer.

## The keys

| key | what | who writes it | how |
| --- | --- | --- | --- |
| `board/SLOT` | the whole list of open jobs, at most 64, and how many rounds each has had | anyone | a chain |
| `hints/_swarm/board` | a recent slot of the board, in swarms of more than 128 | whoever won it | a hint |
| `jobs/KEY/job` | statement, build, stages, placement, plan. KEY is a hash of the build and the id | whoever submits that id first | a slot |
| `jobs/KEY/job.copy` | the same again, if the job has an id. A lost job is put back from it | whoever waits for the job, meanwhile | a slot |
| `jobs/KEY/NONCE/tasks/STAGE.INDEX/SLOT` | a task's whole state: attempts, fenced nodes, ending | its claimants, and fencers | a chain |
| `jobs/KEY/NONCE/out/STAGE.INDEX.RANDOM/` | the rows that one run of a task produced | that run alone | plain PUTs |
| `jobs/KEY/NONCE/manifests/STAGE` | a copy of the endings of all that stage's chains, if many nodes read them or the store is slow | whoever has read them all; as a rule the client's node | a hint |
| `jobs/KEY/NONCE/progress/NODE` | how long that node expects to need for its tasks | that node, after 3 s and then every 4 s, while they move and somebody stands by | a hint |
| `jobs/KEY/NONCE/rounds/SLOT` | who is to do which late tasks, and their parts | the driver, or a stand-by that needs parts | a chain |
| `jobs/KEY/NONCE/tallies/STAGE.INDEX` | how each task of that relay's group stands | that relay, while it waits | a hint |
| `jobs/KEY/NONCE/driver` | that some node drives a job with a wide stage | that node, every 2 s | a hint |
| `jobs/KEY/NONCE/parts/STAGE.INDEX.PART` | the result of a part of a task | the node that was dealt it | a hint |
| `jobs/KEY/NONCE/end` | how the tasks ended: succeeded, failed or cancelled | anyone who knows, or who cancels | a slot |
| `jobs/KEY/NONCE/last-step` | the same for the last step, which makes the answer of their results | the first node to end that step, or who cancels | a slot |
| `jobs/KEY/NONCE/attended` | when a node last waited for the answer | that node, once a second | a hint |
| `jobs/KEY/NONCE/refused` | when and why a client was last given an error in place of the answer | its node | a hint |
| `jobs/KEY/NONCE/answered` | the versions with which the id is answered, and the rows if they take at most 256 KiB | the first node that is about to send a row | a slot |
| `jobs/KEY/NONCE/out/answer.RANDOM/` | the rows of a longer answer as one node made them, in parts of about 1 MiB | that node alone | plain PUTs |
| `jobs/KEY/NONCE/kept` | which of those is the answer | the first node that has written all its parts | a slot |
| `jobs/KEY/NONCE/answered.copy`, `jobs/KEY/NONCE/kept.copy` | the same again, so that the loss of a slot gives no second answer | the same node, just before. The slot is claimed for what has won its copy | a slot |
| `hints/_swarm/asked` | when a large swarm was last asked anything | a node that is asked, at most every four minutes | a hint |
| `hints/_swarm/laggards` | which nodes are resting or eased, and for how long | the client's node, if a node held its job up | a hint |
| `jobs/KEY/note` | which node was the last to run this id by itself, and whether the id has been cancelled since. This KEY is a hash of the id alone | that node, after 0.3 s, and who cancels | a hint |
| `jobs/KEY/working` | for how long a node has been at a [long write](../../docs/http.md#long-writes) or at a query that is not spread, or 0 once it has stopped, or where it has left the query's answer. This KEY is a hash of the id and the text | that node, every 2 s | a hint |
| `jobs/KEY/awaited` | that a client still waits for that statement, or when it was answered | the client's node, every 2 s | a hint |

The nonce is drawn at submission, so a later job with the same id never meets an earlier one's slots. No job ever
waits on a listing.

## The life of a job

| round trip | |
| --- | --- |
| 1 | The node that took the query writes the job and posts it on the board. For over 128 nodes, the posting goes first, while the query is planned, unless two others of that node's are ahead of their jobs. |
| 2 | Other nodes find the posting at their next poll, |
| 3 | and read the job. It names three nodes for each task. |
| 4 | A task's first node claims it, unless its stage is [wide](#rounds), and runs it. Meanwhile it names it in a heartbeat. |
| 5 | It appends its result to the task's chain. (Rows that do not fit in a result are a PUT before this.) |
| 6 | Whoever needs that result is polling that chain: the first node of a task in a later stage, or the client's node. |
| 7 | The client's node checks that the job was not swept away meanwhile, while it works out the first rows. |
| 8 | If the query has an id, it claims `last-step`, and `answered` (J5) with its copy, which takes three round trips. |

Each further stage adds round trips 4 to 6. Nobody announces that a stage is over, unless it has 2 to 256 tasks, and their number
times that of the nodes that read them all, stand-bys included, is over 512. Then those nodes poll for its *manifest*, which the client's node writes if the stage does not answer the
job. That is two round trips more. After a wide stage they poll only once a round has said that it is nearly over. In case there is no client, one more node reads the chains for itself every 3 s. When the client's node has
results that answer the query it answers, and ends the job and takes it down in the background.

A result is fetched by everyone who looks at its task, so the rows that may travel in it are limited:

| the stage | rows in all its results together |
| --- | --- |
| is read whole by at most eight nodes, or answers the job if its rows are this few | 3 MiB |
| is read whole by more. Those of every later stage count, since they read it to learn how many tasks they wait for | 8 MiB, divided by those nodes |
| is read through relays | 1 MiB, or 16 MiB if it is wide and has over 256 tasks |

No result has more than 192 KiB for each set of rows, and a task's [parts](#rounds) have about twice its share between them.

While the store is slow, a node reads few chains at a time, and its client may go on to another before it has read them all. So it then leaves a manifest of each stage of over 16 tasks
that it has read, and a node that joins the job looks for those.

## Who tries when

- **A job's build.** Only nodes that run [the same build](upgrades.md#builds) as the submitter are given its tasks, or open its plan.
- **On call.** A table's size says how many nodes its scans can use. Whoever tends it asks, in the roster, for a third more than that to be *on call*, and the
  largest request stands; it is never under 128. Jobs are placed only on that many nodes of the build, the first in order of disk. The rest, but for an eighth more
  who may be about to replace the dead, read the board every 30 s (250 s among 10,000), and their neighbours look at them only when a beat is due. A node that is sent a query wakes while it plans.
  The number falls only when no table has asked for it for a day or two. Until anybody has asked, every node is on call.
- **A job's participant set.** In a swarm of more than 128, a job concerns only the first nodes in order of disk: 128, or as many as it has
  work for. Its posting says how far they reach. The rest neither read it nor poll faster, unless it is still open after 10 s or more, not counting outages. Some 300 at most come to it from off call.
- **Placement.** A query names the node for each task: the one that [has its data](placement.md), or for a later stage one that
  has scanned. Other tasks are dealt evenly, and they and the stand-bys go by rendezvous hashing; a lone one goes to the node that took the query. The submitter writes it into the job, so all agree on it.
- **Restarts.** A board that has restarted is in the roster twice, until its old id is buried. A job names one id for each disk, and whichever node has that disk does that id's tasks and parts.
  It claims and publishes under its own id, and what the old id had claimed stands until that is fenced or presumed dead. Two live nodes with copies of one card count as one, until the later in order of id
  has seen the other beat twice. It then draws a new number for its disk, and joins again.
- **Late tasks** are dealt again in [rounds](#rounds).
- **Easing and resting.** The client's node judges the job's first stages, or takes the word of their relays if they have over 256 tasks.

  | a node most of whose tasks | is |
  | --- | --- |
  | were of tiles, and lost a race or took 2.5 times the median and half a second more (among over 128 nodes, about twice the median), and did so again within its next four scans | *eased*: it reads only tiles whose other holder is eased too, or up to a sixth of its share of a long scan. No tile moves. |
  | were others that took three times the median and half a second more, or were never begun or were handed back | *resting*: it is left out of jobs |

  A rest lasts a minute, and twice as long each time that the node lags again, up to 16 minutes. An easing lasts two to four minutes, and then four times as long, up to an hour.
  Once it has run out the node is *on trial*, until it next finishes a task in time.
  At most a quarter of the nodes rest, and a quarter are eased. None rests for being slow while it filled its cache or served other queries, and none is eased in a crowd, or by a job in which over a fifth of hundreds lag.
- **Standing by.** The second and third nodes look at the task once they have started all of their own, and in a wide stage only once a round has named it. If its
  attempts have not changed for long enough, they make one:

  | the task is | long enough is |
  | --- | --- |
  | unclaimed | five round trips for each place in line, after the swarm has had time to wake |
  | claimed by one node | twice the median time of the stage's finished tasks, or 8 s more than it if that is less (12 s if none is known) |
  | claimed by an earlier id of this node's own disk | 0.5 s |
  | claimed by a node that has had two of its other tasks taken over | no time |
  | left to a node that has three or more, and is overdue with its first (twice the median and two round trips) | five round trips, for the second node in line, which is another for each of them |
  | claimed only by nodes that have died, or handed it back | five round trips for each place in line |
  | claimed by one or two nodes, and this would be its third attempt or a later one | at least 15 s, which a death that is noticed meanwhile does not begin again |
  | claimed by three nodes | at least 15 s, and that again for each further node; 75 s for a merge |
  | left to its own node, which was *outrun*: it lost a race in an earlier stage, and has finished nothing in that stage or since. If it had held that task for 12 s, only what it began later counts | no time |
  | claimed only by nodes that were outrun | twice the median, or 0.5 s if none is known |

  These come from one budget, in `budget.rs`. Three stuck nodes in turn cost 12, 15 and 15 s, once in a job, which leaves 18 of the promised 60 s for its work.
  A node that has tried the task before waits 4 s more, so that those who have not go first. Each further fault doubles that, up to 32 s.
  A task whose data is cached at its node gets a grace as well: the time to fetch that at 1 MB/s, up to a second. It is added to the first
  and third, and the second is at least the median and the grace. Nothing is raced while none is done and the stand-by is still at its own. A first claim
  says roughly when it was made, so the wait does not begin only when a busy stand-by gets round to looking.
  They also look out for the death of each holder (J4, below).
- **Progress.** Before a stand-by steps in, it reads the *progress report* of the task's holder, or of its own node if it is unclaimed. A node reports while its tasks use the processor,
  read or upload. Until the report is some 6 s old, the task is left alone, unless the node expects to need 1.5 times as long as the stand-by would: the stage's median time, and the time to fetch the
  task's data at 4 MB/s (50 from a [near](links.md) store). If the node is itself waiting for a distant store, that is 0.7 MB/s. A task that it has begun is then raced only at 3 times, after its third report, and by an idle node.
  On a distant store a task is also kept for its own node until that can have reported, which is 5 s, or for the time to fetch it if that is less.
  In a job of over 32 nodes that have a task each, only the second node and the client's watch a task whose reports would keep them away. The others just read those reports, every 4 to 10 s.
- **Adoption.** From 3 s on, each task gains about one more stand-by a second, drawn by lot from the job's participant set. Beyond 50 nodes
  that is up to eight times slower, except at nodes that have had to take some task of the job over. The
  node at which a client waits stands by for every task from the start. In a wide stage that goes only for tasks that a round has named. After an outage the count begins again.
- **Task permits.** A node runs two tasks of queries at a time, and one of upkeep. Its own tasks go before others', and jobs get
  equal time, so a new or a short one is next. A job that has no task permit there gets one more, as does a relay, and its task then [shares the threads](../../docs/sql.md#memory-queues-and-limits) like any query. The node takes others' tasks only when it is idle, when they have
  waited 3 s for that (or about twice their stage's usual time and the time to fetch their data, if that is less), when their node is behind, has gone or has missed a whole stage, or when it has a query's client, the others are still asleep, and there is under 400 kB to fetch.
- **A crowd** is more than eight jobs at one node. Then only a job that has had under a second there gets an extra task permit. One of the others is still shared, with jobs of few tasks first, and the
  others go to the oldest job.
- **Brief tasks** take under 25 round trips. While they do, and a node has three jobs or more, it has four task permits, so that their waits overlap.
- **Forsaken jobs.** When the last client of a job with an id leaves a node, that node marks the posting, and anybody who still waits renews it at once. A job that stays marked gets task permits only while no
  other query wants any, counts towards no crowd or refusal, and gives up its place on a full board.
- **Refusal.** With 16 jobs open, 8 of them for over 10 s, the swarm is behind, and a new query that needs it gets 429.
  Upkeep is refused only by a full board, and a client that joins an existing id never is.
- **Polling** slows down with the wait. The board is read every 20 ms just after it changes (every 0.5 s with 1,000
  nodes awake), and every 2.5 s after 25 s of quiet (10 s with over 256 awake and no job open). While it changes several times a second a large swarm polls
  more slowly still, so as to read it no more than about 2,500 times a second, besides the sleepers' polls.
  Hundreds of nodes go by the changes of the last 10 s, so that three scans that come together do not hold each other up.
  In a swarm of up to 128, those slowest polls fall on the same ticks of the store's clock, so that a job waits 1.25 s for them on average.
  A larger one sends such a poll again only after 0.5 s. If nobody has asked it anything for 16 to 20 minutes it is *dormant*, and polls every 10 s. Any question wakes it, but an alert's does not.
  In a swarm of up to 32, a node that has just run a task of a query slows down later: it is still at 20 ms after 5 s, and at 160 ms after 10 s.
  Those who wait for one stage make about 1,000 GETs a second between them, or poll once a second if that is more.
  The nodes of a stage that the first results suggest will not be needed poll for it only after 1.5 s, and slowly.

## Rounds

The node that has a query's client is its job's *driver*. It deals late tasks again in *rounds*: each is one put-if-absent in the job's chain of rounds, and the job's posting counts them, so nobody polls for them.
Of two drivers, the one that loses a slot follows the winner. What to deal is one pure function, with its timings, in `late.rs`.

A stage is *wide* if it is read through relays and has at most two tasks for each node, as a scan by over 64 nodes is. Looking after each of its tasks would cost more requests than the scan, so for it and its relays:

- The job is itself the claim of each task's first node, which sends one heartbeat and publishes with one PUT. If that node restarts during the job, the claim counts as a death, and its new id claims second.
- Each relay passes on a *tally* of its group, once half have ended or one is refused, and after 3 s at the latest. From those the driver knows the whole stage.
- Nobody stands by or reports progress until a round names the task.
- The driver says every 2 s that it is there. The other nodes look at that in turn, and the first to find it silent for about 5 s drives in its place.

A task is *late*, whatever progress it reports:

- once three quarters of its stage have ended, and 0.3 times as long again as those took has passed. If only half have, it is 1.2 times;
- as soon as half have ended, if its site has 12 tasks or more and has done at most a fifth as well;
- from the start, if its node lost its task in an earlier stage, or is on trial.

In a wide stage, parts are dealt a second before that, since word is so old when it arrives. A holder first looks whether the task has ended.

Nothing is late in a job's first 1.5 s. Nothing is raced for being late in a crowd, or where most of the tasks that have ended mainly waited for their links. Rounds are at least a second apart.
Once a task is refused, the next round waits until no other has been for a second, or for 4 s at most.

| what is wrong | the next round |
| --- | --- |
| a task of tiles is late, or its node has handed it back | cuts it into *parts*, one for each node that is the [other holder](placement.md) of some of its tiles. Its reader claims it, and publishes their results as one |
| such a holder is late too, as is one node in 14 | also has the part fetched at full speed by a node that has finished, up to 6 MiB for each site, unless the holder has finished its own task by then |
| such a holder has handed its own task back | has the part fetched in its place, at the site that has least to fetch, counting earlier rounds |
| a relay's tally is 0.8 s and four round trips overdue, or its node is late | deals the relay to a node that has finished, twice at most. One whose own relay is awaited or was replaced is the last choice. The driver reads that group itself meanwhile |
| another task of a wide stage is late, has changed hands, or has had 12 s | names it, so that its stand-bys look after it. That is repeated after 15 s without a round |

A stand-by that takes over a task of tiles deals its parts in a round of its own. Holders make each part once, however many need it, and before their own scans.
A part that does not come, the node that needs it fetches and runs itself. Up to 4 MB from a distant store, it does so at full speed after three times what the part should take, or at once if the holder is eased.
Otherwise it waits for 2 s and the time to fetch it, then while the part's node reports progress, and then while the task's own node does. Those waits last at most as long as the task, and the part, would take at 0.7 MB/s, and count as progress. A whole task of under 2 MB is fetched by a stand-by, which deals parts only if that has not ended after 2 s.

## Why each promise holds

**J4. Deaths do not add up.** However many holders a task has lost, the next starts on it within about 15 s of the last death,
whatever `--heartbeat` says. A claimant names the task in a heartbeat at once, and that shortens its lease to 10 s (14 s in a large swarm). If it dies
after that, it is fenced. If no such heartbeat lands within 5 s and eight round trips, it is *presumed* dead, and nobody waits for its long lease.
A presumption is only a mark in the task's chain: a node that was merely slow can still publish. Each holder is watched on a clock of its own.
In a job of over 32 nodes, a task's first death can take 6 s longer to be noticed if the second node dies too.
In a wide stage the first holder's lease is 42 s at most, and no round waits for it.

**J5. One id has one answer.** A job that can be joined keeps its [pins](../../docs/internals/collection.md) until it is swept, unless it was cancelled, or has succeeded and its
last step reads no table. So a joiner that finds a kept result, a summary or a task's result gone can run the query again on the same versions. Only a job whose pins came too late starts again at newer
ones. Before any row leaves, a node claims the first job's slot `answered` for the versions that it has read, and it gives no others than are in that slot.
An answer of up to 256 KiB goes into the slot too, and is given from there, since the last step may not come out the same twice. A joiner that finds it there reads no table, task or output.
A longer one is written to the bucket in parts, and the first node to have written all of its own claims `kept` for them. Rows are given only from the bucket, and an answer ends well only if they are those that `kept` names.
The first row waits for that claim, but for at most 10 s. A node that has begun to send by then, and loses, breaks its answer off, and the client's next try gets the winner's.
A query takes its id's slot under `statements/` before it becomes a job or says `working`, so a node looks for those at first only if that slot is taken. A node that has run the query by itself
looks for the job once its rows are ready, and does as above if there is one by then. An id thus costs a light question two reads.

**No node is needed.** All of a job is in the bucket, and every node follows the board. A client that sends the same id
and statement to another node of that build joins the job, whose plan names the versions that it reads. That node opens no file until it knows whether the id has a job. If the first node died between
its two writes, the client's second try makes the missing one.

**A dead or stuck node does not hold a task.** Its task is raced as a straggler, usually before its lease has even run
out. Only a report of progress puts off a stand-by, and nothing a round, so a stalled disk under a live heartbeat is no special case.

**A task that kills its nodes kills three.** An attempt is on record before it runs, in its chain or in the job. If its node is fenced or presumed dead, that counts as
a death. A node that outlives its fence, as after a pause or a cut, takes its death back. Once two attempts have died or are still running, the next runs alone on its node.
Three deaths may be bad luck, so once there are three such attempts, any other is made **in quarantine**: the node claims and publishes as ever, but a child process does the computing.
The child is started only once the node's heartbeat has landed. It has no lease, may allocate no more than `--memory`, is first in line if the kernel runs out, and ends when its node does.

| in quarantine | it was | so |
| --- | --- | --- |
| the child succeeds | bad luck | the job goes on |
| the child dies, and the node lives | the task | the job fails, with `3 nodes in turn died` (or 4, or 5). If fewer than three are known to be dead yet, the task is handed back |
| the node dies before its heartbeat lands | bad luck, since the task had not begun | another quarantine follows, any number of times |
| the node dies later | almost surely bad luck | another quarantine follows. Only the 16th death fails the job, in case the task is taking whole machines down |

A merge of upkeep commits under its node's lease, so it has no quarantine. Its job fails after three deaths, which costs only time.
An error of the query itself fails the job at once, and trouble of one node's own once it has been met four times, by four
different nodes or by all that there are. A task that is too large for one node's memory is tried on a second, and on up to eight while they have less than the node that took the query. An attempt that the store cut short counts only towards a limit of 32.

**Work that nobody wants stops.** A job without an id is cancelled when its client goes. One with an id is renewed on the
board every 30 s by whoever waits for it. After 150 to 180 s without that, not counting outages, it is taken
down. It has not ended: a client that joins it posts it again, and it goes on from the tasks that were done.

**The last step can be followed and cancelled.** It is no task: each node that has a client runs it for itself. A job whose tasks have succeeded is still `running` while
`last-step` is empty and `attended` is under 10 s old. A cancel then claims `last-step`, which those nodes read once a second, and must claim before their answer ends.
If nobody waits for the job it is `succeeded`, and is `running` again while a client that joins it has the step run.
A client that is given an error in place of the answer leaves the job `failed`. If that was for want of memory, or of the store, it is noted in `refused`, and the id may still succeed when it is sent again.
Another client may be waiting for it meanwhile, so a cancel that comes just then waits up to 10 s to see whether `attended` is renewed.
If a query's client hangs up before the first row, the step goes on for up to a minute, so that the next node finds the answer in the bucket. A node goes on with at most four queries.

**A query that is not spread** has no job, but can be taken from node to node too. Its first node says so in `working`, and if the client hangs up, writes the answer under that key's `out/`.
A node that is sent the id waits 2 s for that, and then runs the query as well, but does not go on without its client while the first is heard from. What was left is given for a minute, once, and only if the id has no job.
Such a query runs in the query worker, which is as much as quarantine does, so a file that crashes its reader kills no node. Its nodes' deaths are not counted.

**A node that is told to stop** hands its tasks back, which counts only towards that limit of 32, and then leaves. It keeps on with the
jobs of its own clients for as long as it waits for their requests.

## Limits

- A cancel that comes within a round trip or so of the last task may be recorded although the client got its answer.
- A query all of whose tasks kill nodes kills one wave of them before any death is known. They restart with new ids.
- A part runs in the query worker of the node that was asked, which makes no claim. So a task that destroys whole machines can also take down those nodes, once, and their deaths are not counted.
- Sixteen nodes that die in turn while they run one task fail its query, even if it is innocent: nothing tells that from a task that
  destroys machines. So does a child in quarantine that is sent SIGKILL by somebody else. While a child runs, its node does no heavy work. A child that would take the node past `--memory` ends, which counts as trouble of that node's own.
- Nodes hear that they are on call with their next reading of the roster, within 90 s among 700. A table that has just been loaded past 8 billion rows, or a swarm that
  has just buried more than a ninth of its nodes, can therefore place a scan on some that still sleep. Their tasks are taken over like those of any late node.
- A tile whose two holders are both slow holds up the first scans to meet them: with a tenth of the boards at a quarter of their speed, by about 0.6 times as long again. A slow board that scans files without copies either gets a full share or rests.
- Showing the progress of a wide stage reads the rows that travel in its results, up to 21 MB, once for each node that is asked.
- A job whose client's node dies is not marked as forsaken, and keeps its place until it is taken down.
- Nodes that post at the same instant get onto the board one by one: the last of 30 took 1.9 s at 25 ms a request.
- A manifest that is left on a slow store holds the rows that travel in results, up to 4 MB, and all of it goes up one node's line.
- A job names each of its nodes, in about 90 bytes, and each of them reads it. Among 700 that is 1.1 MB for a site of 17.
- A task keeps its task permit, and there are at most six extra ones, of which three are kept for new jobs. If all are taken, a short job waits for up to the length of one task of a scan.
- A query without an id that is sent again, and one that was refused, start at the back of the line. A swarm that is behind
  refuses short jobs as well as long ones.

## Tests

`crates/swarm/tests/jobs` runs this code on the simulated store, with up to 1,000 nodes; `APIARY_SEEDS=5000` lengthens
its storm of faults, and `--nocapture` prints requests and waits. `crates/apiary/tests/swarm` runs real processes on a
real store. The reasons and the measurements are in [rounds](../rounds.md), [racing-late-tasks](../racing-late-tasks.md), [scheduling-without-a-scheduler](../scheduling-without-a-scheduler.md),
[stragglers-zombies-and-poison](../stragglers-zombies-and-poison.md) and [any-number-of-deaths](../any-number-of-deaths.md).
