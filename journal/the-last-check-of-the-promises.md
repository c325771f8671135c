# The last check of the promises

The question: do the promises hold under random faults on idle machines, where a late query is the product's own? Each run has a machine of 8 cores to itself.
