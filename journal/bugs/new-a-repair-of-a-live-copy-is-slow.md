# A repair of a live bucket's plain copy takes minutes

**Status:** open, cause not known

**Found by** the history checker's scene `backup`, on 0411698, f851d74f and 85effb34. All three runs were on a crowded machine.

**How it shows.** The scene copies a live bucket in key order, and gives `apiary repair` 120 s. In the last two runs it was stopped in the same table, which has a primary key and some 200 rows in some 50 files.

**What is known.** It is no hang. On a third such copy that table alone was repaired in about 39 s, through the S3 store and beside the load. As a directory, the whole of that copy took 4 s.
So the time goes in requests to the store. We guess at `superseded` in `repair/duplicates.rs`, which searches all earlier files for each file's keys. The requests were not counted.

**Test.** `python -m checker --scenes backup`. None is marked as expected to fail, since nobody has seen it fail on a quiet machine.
