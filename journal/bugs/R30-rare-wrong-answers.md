# R30: sums of durations wrap at a day, and other rare wrong answers

**Status:** fixed

Independent tests of everyday use, of hostile input and of recovery found these, but for the selector, which was in the journal.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Three runs of ten hours came to `06:00`. | A total of differences was one count, later split into days. | A statement that takes such a total apart adds intervals instead. | the example in `total_spans.rs` |
| `->> '1'` gave an array's second item. | The arrows were planned as paths. | They have functions of their own. | the example in `json.rs` |
| `selector_first(ts, at)['value']` followed the session's zone. | A struct had one meaning for all its times. | It remembers which fields are of `TIMESTAMP` columns. | `each_field_of_a_selector_follows_the_zone_as_its_column_does` |
| `RESTORE ... TO TIMESTAMP` and `AS OF` took a time that the connection had shown for UTC. | They are read before there is a session. | The instant is written into the text first. | `a_time_in_a_tables_past_is_read_in_the_sessions_zone` |
| A day in a `RANGE` frame had 24 hours in every zone. | DataFusion finds a frame's ends in UTC. | Such a call finds its own frames (`time_zone/frames.rs`), and so holds its partition in memory. | `a_day_in_a_range_frame_is_as_long_as_in_the_sessions_zone`, `verdicts/sessions.sql` |
| `unnest` of a struct within an expression gave 500. | DataFusion refuses it by an assertion. | It gets 400. | `rare_forms_are_refused_for_a_reason` |
| `arrow_cast` to an unknown zone, or to the calendar's last hour in Madrid, gave 500. | DataFusion and Arrow panic as they show those. | Both are refused. | `a_type_with_an_unknown_zone_is_refused`, `a_local_time_beyond_the_calendar_is_an_error` |

Always adding intervals would be simpler, but pandas would then get offsets where it gets `Timedelta`s today, in every such query.

Ordering a frame by local time would be wrong in the repeated hour.

[DataFusion's rare forms](K19-fixes-in-later-datafusion.md#the-rarest) are answered or refused. `UNION BY NAME` under `EXCEPT` no longer has more than one plan: three such queries were planned twelve times each, and one has joined `a_query_with_keys_that_it_does_not_select_has_one_plan`.
