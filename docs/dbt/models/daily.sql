{{ config(materialized='table', meta={'with': "time_column = 'day', series = 'field'"}) }}

select date_trunc('day', hour) as day, field, min(moisture) as driest_hour
from {{ ref('hourly') }}
group by 1, 2
