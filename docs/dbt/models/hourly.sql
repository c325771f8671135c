select date_trunc('hour', ts) as hour, field, avg(moisture) as moisture
from {{ source('public', 'readings') }}
group by 1, 2
