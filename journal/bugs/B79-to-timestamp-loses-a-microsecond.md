# B79: `to_timestamp(1767225600.123)` ends in .122999

**Status:** fixed

**How it showed.** The time was a microsecond early. The other parts of B79 are not covered here.

**Cause.** The seconds were multiplied as a double, and the product was cut off.

**Fix.** `functions/instants.rs`, from the work that had not landed, rounds the fraction by itself.

**Test.** `stories/conditions_mean_what_they_say.slt`.

**Cost.** None.
