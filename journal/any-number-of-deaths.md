# Any number of deaths

## The problem

Fault tests killed three claimants of one task in turn, each before its heartbeat had landed, and the answer came more than the promised 60 s after the last. Such a node
still has the lease of an idle one, which lasts minutes. Until it is fenced it looks like a slow holder, and three slow holders were raced only after 75 s, four after 150 s, and so on.
Besides that, [the sixth death](stragglers-zombies-and-poison.md) failed the query outright.

## Noticing the death

| option | |
| --- | --- |
| Race sooner, now that quarantine makes it safe | A task that is merely long would be started on another node every few seconds, each time alone on that node. Not built. |
| Claim only once the heartbeat has landed | Two more round trips for every task of every query. Not built. |
| Fence a claimant's lease early | A watcher with a stale view of the task would cost a healthy node its id. Not built. |
| Fence it in the task's chain alone | A node whose heartbeat was only slow would be barred from the task, and in a swarm of two, both could be. Not built. |
| **Presume it dead** | If no heartbeat names the task within 5 s of watching, its attempt is marked as expired, and that is all. It can still publish. |

Reading the watcher showed a second cause. It watched all holders on one clock, which began again whenever one was found dead, so each death added a lease time. Now each has its own.

On the simulated store, with one task of a second among eight nodes, the longest wait after the last death in 20 runs (five seeds, and heartbeats of 5 s, 40 s, 175 s and an hour) was:

| claimants killed before their heartbeats | 1 | 2 | 3 | 4 | 6 | 8 | 17 | 40 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| now | 12.0 s | 14.0 s | 8.4 s | 8.4 s | 8.3 s | 8.4 s | 8.1 s | 8.5 s |

With real processes and `--heartbeat 175s`, on a very busy machine, three such deaths took 6.4 s and eight took 6.5 s. Six holders killed in the middle of the task took 15.2 s.

## The limit that has to stay

A task that takes whole machines down, quarantine and all, leaves the same record as bad luck does. So either some number of deaths fails an innocent query, or such a task goes on
killing for as long as its client asks. We narrowed the doubt as far as the record allows. In quarantine a task now starts only after the heartbeat has landed, so a node
that dies sooner is known not to have run it, and any number of those are excused. Of the others, the 16th fails the job. If every other attempt lost its node, that would be one task in 65,000.
The price is that such a task, if there ever is one, takes 16 nodes down and not six. A task that merely crashes its process still costs three.

## What we got wrong

- At first a presumed death counted like any other in the verdict. The existing test that holds back every heartbeat then reported seven deaths where there were three.
- A node that waited for its heartbeat in quarantine kept its seat, which is all the node's seats. With all heartbeats held back, the test with real processes found nobody free to claim the task. It now gives the seat up after a second.
- The test of 16 deaths hung, and we suspected the new watcher. The job had no client, and was put aside as abandoned after 150 s, which 16 deaths in turn outlast.
- The simulation's new fault at first passed 100 seeds with the presumption taken out, since its nodes' leases were 40 s at most. With leases of 175 s for the nodes that replace the dead, 17 of those seeds catch that (`plants/early-death-unnoticed.patch`).
