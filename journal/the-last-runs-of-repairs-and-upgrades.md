# The last runs of the seeded repairs and of the upgrades

All were made on the `quick` profile and a crowded machine. Where the head hint rests depends on timing, so a seed that passes once may not always.

| test | build | new seeds | result |
| --- | --- | --- | --- |
| several losses | the last | 1300 to 1307 | clean |
| single losses | the last | 1300 to 1303 | clean |
| the upgrade beside running nodes of e253b37 | the last | | passed |
| the same, of b51c7532 | the last | | passed |
| several losses | before the last three fixes | 1200 to 1225 | 1203, 1205 and 1219 failed |
| several losses | the one before that | the odd ones from 1071 to 1129 | clean |
| several losses | the one before that | 1000 to 1070 | 8 failed, of which 1053 was not mended |

So **the test of several losses is not clean on every new seed**, and eight seeds say little. Each lot so far has shown something, mostly where a change of columns or a replacement is among the lost versions.
[What they showed](bugs/new-a-repair-after-several-losses.md) is mended, but for these four, in none of which a row is doubled or goes unnamed.

- In 1053 and 1203, updates are reported as lost though all is back. In 1205 an append is set aside, since a copy with the mark of a replacement seemed to outdate it. The test asks for more than a name once all is back.
- In 1219 an expiry is lost together with earlier versions. The view then counts just the table's rows, and the test expects it to count the expired ones too. We think that the test is wrong, and have not changed it.

The mend for tables of lines in that page's last table was checked with the script that found it, and has no test in the repository.
