# What "expired" means, and why it can be enforced

## The problem

A board whose SD card stalls for 45 seconds wakes up in the middle of whatever it was doing, with a
request ready to send. By then others have given it up. We promise that a node whose lease has expired can
never commit, and the boards' clocks say 1970.

## Options

**A lease with a deadline, checked by the holder.** The holder can stall between the check and the write.
No margin helps, since a stall has no upper bound, and a request can also be held up in the network after
it has left. We use this only to save requests that are bound to fail.

**A fencing token, checked by the store.** This is the textbook answer, but S3 has no condition on one
key that refers to another. All that it can refuse is a second write to the *same* key.

**A token checked by readers.** Let the zombie write, and have everyone ignore versions with an old token.
Other Delta readers would not ignore them.

**Expiry as a write to the slot that the holder needs.** The fence and the zombie's request then race for
one key, and the store picks one. This is what we built.

So "expired" is not a time. It is a state of the bucket: *every slot that this node could write next, in
every chain that matters, has been filled by somebody else.* Time only tells a watcher when to try.

## Three things that make it hold

1. **The fencer must know all the chains.** A heartbeat names a chain before the node writes to it. The
   first fence takes the next heartbeat's slot, so the list cannot grow afterwards.
2. **A zombie must not step round the fence.** In a lane it cannot, since it is the only writer and the
   fence is its next slot. In the ledger it could try a later version, but needs the state before that
   version to build one, and that state says that it is fenced.
3. **The fencer must get into a busy ledger.** A live carrier wins every race, so a fencer that tried for a
   version of its own could lose for ever. The fence in the lane is therefore a ticket, and the carrier
   commits it with the rest. This fell out late in the design and removed a whole second write path.

A node is reported as expired only when all its chains are closed. Between the first fence and the last it
is still "alive", and may still win a version, which is then as good as any.

## Writers do not wait for leases

Our first picture had the carrier hold a lease, with a successor taking over when it expired. That ties
the pause after a carrier's death to the lease time, and so to the price of heartbeats. But a second
carrier is harmless, so a writer can step in after a second or two of silence while the old one's lease
runs on. Nobody waits for a writer's lease, and it can be slow:

| heartbeat | a month of PUTs, each node | 700 nodes |
| --- | --- | --- |
| 5 s | $2.59 | $1,814 |
| 40 s (ours when idle) | $0.32 | $227 |

Only a node that holds a task beats every 2 s. With two watchers each and the roster, an idle node costs
under $0.52 a month in the simulation, with 10 nodes and with 1,000
(`cargo test --release -p apiary-swarm --test leases`). Large swarms have since been [slowed further](the-bill.md).

## Not burying the living

A watcher counts only silence that it *witnessed*: if one of its own requests fails or is slow, or it was
itself paused, the count starts again. In the simulation, 1,000 nodes beating every 5 s go through
listings that are 10 s stale and a two-minute outage with nobody fenced.

A node whose own clock says that its lease has run out does not take a new id. It stops writing and sends
the next heartbeat. If that wins its slot, nobody fenced it and it carries on. Otherwise every outage
would end with the whole swarm joining the roster again.

## What went wrong

- The first watcher looked for the *head* of the chain each time, which is one GET more than looking for the
  next beat, and came to $0.53 a month. It now searches only when the beat that it has is an old one.
- Watching two neighbours buries a run of dead ones two at a time, a lease time for each pair. So a late
  neighbour no longer counts towards the two. One survivor of 100 now buries the rest within a minute.
- We had thought of a wrong clock as a danger to leases only. In fact it stops a node from making any
  request at all, because S3 refuses signatures that are 15 minutes off. The node now learns the time from
  the `Date` of the refusal, and signs with that. (TLS certificates will still look invalid to it.)
