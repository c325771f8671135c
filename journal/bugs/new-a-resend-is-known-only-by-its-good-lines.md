# Lines that are sent again undo a correction, once one of them has become good or bad

**Status:** fixed

**Found by** an independent test of the core.

**How it showed.** A body had one line that its column could not hold. The column was widened and the body sent again, which silently undid a correction, and counted lines without times twice under one `Idempotency-Key`. `ADD PRIMARY KEY` did the same by making a line bad.

**Cause.** A repeat was known by the lines that were committed, and those depend on the table and on the token.

**Fix.** It is known by all the lines that were sent for the table. A record of just its good lines, which is what b51c7532 wrote, still counts.

**Test.** `a_request_is_known_again_though_one_of_its_lines_has_become_good_or_bad`.

**Cost.** One more look-up of a key for a body with bad lines. A line without a time that was bad at first is not added by a repeat under the same `Idempotency-Key`; it stays among the rejected lines.

**Review.** An independent test found a new fault. A line that had become good was not applied by such a repeat if its point existed. A line that meets a NULL is now sifted by the definition of the first version, and fills it if it was bad then and the field has had no value since (`a_resend_fills_a_field_whose_line_was_bad_at_first`).
It still replaces no value, since that may be a later correction or a later line of the same request; it is then counted and kept.
