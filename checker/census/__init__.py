"""More clients for a run of random faults, judged by censuses of their tables and without reading any ledger."""
