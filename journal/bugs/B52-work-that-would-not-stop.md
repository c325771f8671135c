# B52: A cancelled query went on for minutes, and blocked its node

**Status:** fixed

**How it showed.** A running `median` kept both heavy threads for minutes after its client had gone. So did one call such as `levenshtein` on huge values.

**Cause.** A task stops only when it yields, and a window yields only between batches, although each of its answers may cost as much as the whole frame. The two scenarios held on the work that came before this fix, but
a median over the rest of two million rows still went on for more than a minute: it sorted its first frame by inserting one value at a time.

**Fix.** Every aggregate of a window that keeps more than a few numbers looks whether its query is still wanted before each answer, and a moving quantile before each value. Costly calls were bounded earlier, in `dialect/limits/calls.rs`: they are evaluated a
few rows at a time, and a single row that would take more than a few seconds is refused.

**Test.** `swarm::ids::costly_windows_and_calls_stop_when_their_client_hangs_up`, with both kinds of window operator.

**Cost.** One check for each row of such a window, not measured. A pattern that is a short constant is still not interrupted within its batch.

**Review.** An independent review ran its scenarios again on the merged code, and they held. It tried no other costly function.
