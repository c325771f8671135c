# When eight changes met

Scans' jobs and plans, light and value questions, the spellings, stopping statements, the forwarder and the write path were built side by side. They were first merged halfway, and that merge ran on [the whole farm](the-farm-a-third-time.md).
Only the farm showed the worst fault: two scans that left their tiles. Before the merge, no one of them had run every suite.

| what failed on the merge | cause | what was done |
| --- | --- | --- |
| the program's own tests did not build | a test called a method that had been replaced | It asserts the same share of tasks through the new one. |
| the engine's tests did not build | a statement's future had become too deep for the compiler's proof of `Send` | That test program has a higher limit. |
| `each_module_uses_only_those_before_it` | `oversight` and `engine` used each other | `oversight` is given the four parts that it needs, and lies below. |
| the story `views` | it lists the tables of `system` | It expects `queries` too. |
| `planning_that_hardly_allocates_stops_when_its_client_hangs_up` | its statement now plans in 3 s, so there was nothing to hang up on | It sends `NOT IN` for `IN`, which still takes over 24 s. Its limits are the same. Eight such conditions in a row were tried first, and ran out of memory. |

Four tests of memory and one of Postgres failed too, but only with their temporary folder in memory. Three of those fail that way on 4f9ef176 as well.
The program now maps about 198 MiB, and its test allows 200.
