# A time without seconds, in a named zone, is an hour out

**Status:** fixed

**How it showed.** In a CSV, JSON or Arrow body, `1999-07-01T12:00 Europe/Paris` was stored as 11:00 UTC, and with `:00` behind it as 10:00. `12:00.5`, which is 12:00:30, was stored as 12:00:00.5.

**Cause.** A time without seconds was read like one whose year has five digits: in the year from 2000 to 2399 that has the same calendar. The zone had other rules then. And `:00` was put in before whatever followed the minutes.

**Fix.** Years from 0 to 9999 are read as they are, and a fraction of a minute is refused, as it is in SQL (`rows/scalar.rs`).

**Test.** `a_time_without_seconds_has_the_zone_of_its_own_year_and_no_fraction` in that file.

**Cost.** A body with a fraction of a minute gets 400.

**Review.** An independent review sent 13 times in CSV to real nodes, among them the years 0 and 9999, offsets, and a day and an hour that do not exist. Only the two above and one in 2450 changed, which now agrees with the same time with seconds.
