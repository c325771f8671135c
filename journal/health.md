# Knowing that a node is cut off, without paying for it all month

**The problem.** `/healthz` said only that a node had started. A fault test found it saying "ok" after five minutes without a store. It should fail within 60 s,
also if the store answers reads and refuses writes, as one does when it is full. But only a write shows that, and an idle node among 700 heartbeats once in 175 s.

| option | a month, for 700 idle nodes at S3's prices | |
| --- | --- | --- |
| Fail when the lease has run out | nothing | Takes over three minutes. |
| Go by the reads that an idle node makes anyway | nothing | Blind to a store that refuses writes. |
| Heartbeat every 40 s again | $227 for $52 | Paid whether or not anybody asks. |
| Write a probe for each request to `/healthz` | $907 if each is asked every 10 s | The path needs no token, so a stranger could run up the bill. |
| **Go by any recent write and read, and heartbeat early only if asked and those are old** | nothing if nobody asks; $233 at most, however often they do | Kept. |

These are arithmetic. In simulated time, a node with a heartbeat of 300 s that is asked five times a second makes no more than 86 heartbeats in an hour if it is idle, and
13 if it also writes every 30 s. The farm's nodes write every 10 s, so asking them costs nothing.

The probe is a heartbeat, and not a key of its own, because a node can also be unable to heartbeat on a store that works: a damaged floor does that. For the same reason a heartbeat
that has been under way for 15 s fails the check whatever else succeeds. One case is slower than 60 s: a node that is busy writing, on a store that refuses only its heartbeats,
finds out when the next is due. Until then it can do all its work.

A node that nobody has asked for a while does not know its state, so the first answer waits up to 3 s for the heartbeat. To say "ok" meanwhile would be the old defect again,
and to say "unhealthy" would fail every check that is made less than once a minute.

Clients had used `/healthz` to tell a frozen node from a slow one. They now ask `/livez`, which touches nothing.
