# R44: the console wrote to the wrong table, doubled an INSERT, and showed what was not so

**Status:** fixed

**Found by** an independent test in a browser.

| how it showed | cause | fix |
| --- | --- | --- |
| A file went to another table. | An upload that ended drew its own table again, and a missing name fell back to the first table. | Only the address chooses the table, and the form names it. |
| An `INSERT` doubled after a reload, a 500, a 502 or a 504. | Its id was kept only in the page, and only after 429 or 503. | The browser stores the id, by a hash of the text, until the outcome has been shown. Only a node's own 4xx settles an earlier doubt. |
| "Nothing was added" or "Added" was false, or a refusal vanished. | The same list of statuses. A repeated key is answered like a new one. Each drawing made a new form. | One test of doubt serves statements and files. A version from before the request means a repeat. Forms are kept. |
| A past question stood above another's rows. An example cancelled a write. | Replacing the text took no notice of the statement in hand. | It clears the answer, and is refused while a change runs. |
| A line crossed days without readings. | Nothing marked a gap. | A line breaks after one and a half of its usual steps, which is the lower quartile. The median would be a gap itself in `1, 2, 5, 9`. |

Questions get a new id each time, since an old one would bring back old rows. A browser's storage belongs to one address, so a change that is run again on another node's page has a new id.

**Tests.** `crates/apiary/tests/console/mishaps.py`.

**Cost.** One more request for each upload. Readings at very uneven times are drawn mostly as dots.
