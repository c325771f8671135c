# The loss of the floor's checkpoint costs sound later writes

**Status:** fixed

**Found by** an independent test of the operator's tools.

**How it showed.** A repair kept 100 of 595 rows, though every file and every later version was sound.

**Cause.** Without the list of the oldest files, a correction's inputs did not seem to be live. So it was left out, with all that built on it.

**Fix.** While nothing else is lost, what a version replaces is taken to have been live. At first that doubled rows when a merged file and its inputs came back together, which an older test caught. Those are now compared too.

**Test.** `the_loss_of_the_floors_checkpoint_costs_no_later_correction`.

**Cost.** None.
