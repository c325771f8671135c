# Rebuilding the floors without trusting a listing

## The problem, and how we knew

When the last entry of `floors/_swarm` was damaged, the next was made from listings, with each floor on the newest slot that they showed. A reading of the code
raised the doubt that a stale listing could put a floor below slots that had been deleted. The hope was that nodes which missed the entry rejoin, and that this is enough.

It is not. The simulation's vandal had never found it, for two reasons. Its listings lag by a fixed time, so none is older than the one that the last sweep saw, and it does not judge leases.
We let the simulated store's listings go back in time, and wrote the cases out (`crates/swarm/tests/leases/floors.rs`). Four failed at once:

| case | what happened |
| --- | --- |
| a lease | A newcomer found the floor's slot empty, fenced a live node there, and called it expired with its table still open. That breaks L1 and L2. The live node had read the damaged entry in time, so it had no cause to rejoin. |
| the roster and the board | The floor fell, into the deleted part. The collector reads pins from both. |
| the settings | The floor fell from 2 to 0, so a node that had slept through a revocation would have trusted the token for good. |
| `apiary repair` | It put a copy of another entry in each damaged slot. A zombie read those, did not learn that its lease had been deleted, and was granted a hold. This needs no stale listing. |

## Options

These were weighed on paper.

- **Write each entry twice before deleting.** The entry before a damaged one is then a true bound. But it says nothing when both are gone, and we promise to get over the loss of all of them. Nor does it help with entries that earlier builds wrote.
- **Wait for a listing that shows a marker.** That assumes that listings only move forward, and that one page vouches for another.
- **Stop, until a repair.** The repair has the same question to answer.
- **End every lease.** It is safe, but one flipped bit would then cut off every write in the swarm.
- **Make each floor safe in its own way** (kept): by GET for the settings, by a jump for the roster and the board, and for leases by letting holder and fencer each
  notice that the floor may be too low. [The protocol](mechanisms/protocol.md#rebuilding-the-floors) has the argument. With a fresh listing, no node that had read the entry loses its lease.

It costs 17 bytes in each heartbeat, and no request until there is damage.

## Not done

The argument is not in the model checker, whose lease is one variable. What remains open is listed at the end of the argument.
