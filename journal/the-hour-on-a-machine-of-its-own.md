# The hour of faults on a machine of its own

## The question

Every hour of faults on 100 nodes has shared its 32 cores with builds and other checks, and [each had queries of over 60 s](the-last-check-of-format-2.md).
Are those the product's, or the crowded machine's? One more machine of 32 cores, which runs nothing else, can tell.
