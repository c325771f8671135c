# Sweeps came minutes apart on a starved store

**Status:** only a cost, and nothing was changed

**Found by** a rehearsal of the hour of faults, with 32 nodes on a crowded machine. It was not repeated.

**How it showed.** With `--sweep 30s`, sweeps ended from 84 to 356 s apart while `jobs/` grew to 62,000 objects. They caught up once the load stopped.

**Cause.** A sweep lists all of `jobs/` before it deletes anything, since the floors must name each job first. If that takes twice its age, other nodes begin sweeps too, and all but one are wasted.

**Why it stays.** The one that ends first deletes all that it found, so sweeps are late but never starve. At the default age of 20 minutes, a listing would have to take 40 before two overlapped.
Sweeping page by page would need an entry of the floors for each page, and every node reads those.

**Test.** `jobs_go_though_a_sweep_takes_several_times_its_age`, which passes.
