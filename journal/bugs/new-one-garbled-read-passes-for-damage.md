# One garbled read passes for damage in a repair, or for an unsafe store

**Status:** fixed

**How it showed.** An independent check flipped bits in replies from a sound bucket. `apiary repair` listed sound files as damaged and deleted sound hints, though damage takes two reads that agree.
A repair, or a node that was starting, could also end with "the store has no atomic put-if-absent". No row was lost.

**Cause.** A repair read twice before it gave anything up, but took its list of damage from a check that read once. The probe read each race's winner once, and one bit could turn one racer's bytes into another's.

**Fix.** A check of a table reads again, until two replies agree, whatever seems damaged. So does the probe if it finds bytes that no racer wrote, and its racers differ in two bytes.

**Test.** `one_garbled_read_is_no_damage` and the test after it in `crates/table/tests/ledger/check.rs`.

**Cost.** A ledger that has damage is read three times. So is each object that is damaged or missing, and a table's hints and waiting tickets are read twice. Two replies that are garbled alike are still believed.

**Review.** An independent review found that the probe also forgave a read that missed the winner, which `c3ca109` took for an unsafe store. That, or a read that shows a loser, is refused again:
`the_probe_refuses_a_store_whose_reads_lag_behind_its_writes` failed before. So one wrong "no such key" at that moment still ends a starting node.
Another review only read that change, and found no way for a missing winner or a loser's bytes to pass.
