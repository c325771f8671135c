# The hour of faults on a machine of its own

## The question

Every hour of faults on 100 nodes has shared its 32 cores with builds and other checks, and [each had queries of over 60 s](the-last-check-of-format-2.md).
Are those the product's, or the crowded machine's? One more machine of 32 cores, which runs nothing else, can tell.

## No verdict

    python -m checker --nodes 100 --duration 1h --seed 9301 --packs --store-first

On `4c37937c` the faults ran for their hour. The checker then ended with an error of its own, before healing or judging: an order to change the store's profile had had no reply from the lab in 300 s.
We guess that the lab was listing the whole store, by then over 11 GB, as it does for stale listings. The question stays open. The machine's load was 100 to 150 even so, with a fifth of its time idle.
