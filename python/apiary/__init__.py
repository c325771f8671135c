"""Ask an Apiary swarm in SQL, and write to it, from Arrow, pandas or Polars.

    farm = apiary.Client(["http://shed-1:8470", "http://shed-2:8470"])
    frame = farm.sql("SELECT field, avg(moisture) FROM readings GROUP BY field").to_pandas()
"""

from ._client import Answer, Client, Written
from ._errors import Error, Refused, Unavailable
from ._progress import Progress

__all__ = ["Answer", "Client", "Error", "Progress", "Refused", "Unavailable", "Written"]
