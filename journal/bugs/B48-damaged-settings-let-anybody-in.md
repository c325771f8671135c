# B48: with the list of tokens lost or damaged, a node lets anybody in

**Status:** fixed

**How it showed.** With an entry of `settings/` missing or one bit wrong, a restarted node on loopback took everybody for an admin, or took a revoked token.

**Cause.** A gap was taken for the end of the chain, and an entry had no checksum. One wrong bit in the name `tokens` made an entry without tokens, which means an open bucket.

**Fix.** Entries have a checksum, a node looks past gaps, and it compares what it found with the swarm's floor; if they disagree it exits at start, or answers 503 while running.
That left the entries that 674a16c wrote, which have no checksum: the flipped name still opened the bucket, on a running node too. A name that is not known is now damage.

**Test.** `a_node_does_not_start_on_a_list_of_tokens_that_is_lost_or_damaged` in `crates/apiary/tests/access.rs`. Its case without a checksum failed before the last part of the fix.

**Cost.** A bucket whose newest list is damaged serves nobody until that is mended. A later program that adds a field to the settings must raise the format.

**Review.** An independent review read the gate, and tried no token and a wrong one. It found no way in, and damaged no settings of its own.
