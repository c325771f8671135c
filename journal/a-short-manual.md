# A short manual

At `bcca14fe` the manual had 115,700 words, and all Markdown outside this journal 130,800. Over half was internals, which restated the code's constants, so every change of a timing outdated a page.
The benchmarks quoted five commits, and open bugs stood in three places. The aim was under 70,000 words, with no reason, limit, format or upgrade step lost.

| option | why, or why not |
| --- | --- |
| Delete the detail, and trust the code's comments. | Nobody had checked that each fact stands in a comment, and checking thousands would have taken longer than the rewrite. |
| Shorten every page evenly. | The user's pages are mostly rules that programs rely on, and had little to spare. |
| State each rule in the manual, and move the long accounts here. | Chosen. |

So most of the saving is text that moved, and not text that went. The pages in [mechanisms/](mechanisms) have the long accounts as of that commit, under their old names, and [one page](changes-by-release.md) has the full changelog.
They will go stale as any entry does. Where they differ from the code or the manual, those hold. Older entries that linked to a section which has left the manual now link to its copy there.

The numbered promises and invariants stay in the manual, and are a fifth of it. J4 and J5 lost constants that bear only on speed. The manual says *take over* for *step in*, *speculative attempt* for *stand-by*, and *stored aggregates* for *figures*; the code still has the older words.
