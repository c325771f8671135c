# A long DELETE never ends beside other DELETEs, and a dead one can hold up compaction for hours

**Status:** fixed

**How it showed.** An independent review of the fix for B1 found both in simulated time. A DELETE whose attempts took 200 s did not
end while another removed one row each minute. And when a long DELETE's node died and the store had dated its last claim ahead,
compaction stopped. With a right date the claim lapsed after ten seconds, as it should.

**Cause.** A DELETE with `now()` or a subquery now starts over after each conflict, and only upkeep waited for it. A claim counted
for as long as its date was less than ten seconds ago, which a date in the future is.

**Fix.** New DELETEs of the table also wait for one that has had to start over twice. Whoever waits stops once the claim has not been
renewed for ten seconds by the waiter's own clock.

**Test.** The last two tests of `crates/upkeep/tests/rewrites/delete.rs`.

**Cost.** One more GET for each DELETE, made beside an existing one. While such a DELETE is alive, compaction and the table's other
DELETEs wait for it, for up to six hours; 674a16c held compaction for two minutes at most, but deleted the wrong rows. A dead claim
that is dated ahead delays each merge by ten seconds until another replaces it. Old nodes' DELETEs do not wait.
