# Two fields of one line shared a renamed column, and one was lost

**Status:** fixed

**Found by** an independent test of writes.

**How it showed.** A sensor sent `calibrated` and `moisture`. The second was dropped, and the first was given its name. Each later line got 204, and stored only its last field.

**Cause.** A renamed column takes its old name and its new one, and the decoder took the two for one field that is repeated.

**Fix.** A line that has both with different values shows that they are two fields. The one that did not make the column then gets its own, such as `moisture_2`, for good.
Equal values part nothing, since a sensor may send both names while a fleet is changed over. Rejecting the line would have stopped the sensor.

**Test.** `two_fields_of_a_line_that_differ_do_not_share_a_renamed_column`.

**Cost.** A comparison for each field of a line, in a table that has had a rename. It was not timed.
