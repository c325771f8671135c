-- The probes of `apiary-lab farm`, in the format of README.md. src/bench/mixed/farm/probes.rs says how each is asked.

-- question: latest-reading
-- class: look-up
SELECT * FROM readings WHERE sensor = '{sensor}' AND ts <= '{now}' ORDER BY ts DESC LIMIT 1;

SELECT DISTINCT ON (sensor) sensor, ts, moisture FROM readings WHERE ts <= '{now}' ORDER BY sensor, ts DESC;

-- question: sensor-five-minutes
-- class: look-up
-- period: 5m..5m
SELECT * FROM readings WHERE sensor = '{sensor}' AND ts >= '{from}' AND ts < '{to}' ORDER BY ts;

-- question: sensor-day-by-five-minutes
-- class: routine
-- period: 24h..24h
SELECT date_bin(INTERVAL '5 minutes', ts, TIMESTAMP '2000-01-01 00:00:00') AS t, avg(moisture) FROM readings WHERE sensor = '{sensor}' AND ts >= '{from}' AND ts < '{to}' GROUP BY 1 ORDER BY 1;

-- question: sensor-season-by-hour
-- class: routine
-- period: 179d..180d
SELECT date_trunc('hour', ts) AS hour, avg(moisture) FROM readings WHERE sensor = '{sensor}' AND ts >= '{from}' AND ts < '{to}' GROUP BY 1 ORDER BY 1;

-- question: sensors-unaligned-day
-- class: routine
-- period: 24h..24h
SELECT sensor, avg(moisture) FROM readings WHERE ts >= '{from}' AND ts < '{to}' GROUP BY 1 ORDER BY 1;

-- question: fields-season-by-hour
-- class: routine
-- period: 179d..180d
SELECT date_trunc('hour', ts) AS hour, field, avg(moisture) FROM readings WHERE ts >= '{from}' AND ts < '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

-- question: lowest-battery
-- class: value
-- period: 179d..180d
SELECT DISTINCT ON (sensor) sensor, ts, battery FROM readings WHERE field = {field} AND ts >= '{from}' AND ts < '{to}' ORDER BY sensor, battery, ts;

-- question: fields-week-by-day
-- class: routine
-- period: 6d..7d
SELECT date_trunc('day', ts) AS day, field, avg(moisture) FROM readings WHERE ts >= '{from}' AND ts < '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

-- question: correlation
-- class: scan
SELECT field, corr(moisture, conductivity) FROM readings WHERE moisture > {0.00..9.00} AND ts >= '2026-01-01' AND ts <= '{now}' GROUP BY 1 ORDER BY 1;

-- question: jumps
-- class: scan
SELECT sensor, count(*) FROM (SELECT sensor, moisture - lag(moisture) OVER (PARTITION BY sensor ORDER BY ts) AS step FROM readings WHERE ts >= '2026-01-01' AND ts <= '{now}') t WHERE abs(step) > {1.00..9.00} GROUP BY 1 ORDER BY 1;
