-- See README.md for the schemas, the format and the rules.

-- question: last-reading-each-station
-- class: look-up
-- What is the latest reading of every station?
SELECT DISTINCT ON (sensor) sensor, ts, moisture, soil_temp FROM readings WHERE ts <= '{now}' ORDER BY sensor, ts DESC;

SELECT sensor, ts, moisture, soil_temp FROM (SELECT *, row_number() OVER (PARTITION BY sensor ORDER BY ts DESC) AS rn FROM readings WHERE ts <= '{now}') t WHERE rn = 1 ORDER BY sensor;

SELECT DISTINCT r.sensor, r.ts, r.moisture, r.soil_temp FROM readings r JOIN (SELECT sensor, max(ts) AS ts FROM readings WHERE ts <= '{now}' GROUP BY sensor) l ON l.sensor = r.sensor AND l.ts = r.ts ORDER BY r.sensor;

-- question: field-right-now
-- class: look-up
-- What does each station in my field read now?
SELECT DISTINCT ON (sensor) sensor, ts, moisture, air_temp FROM readings WHERE field = {field} AND ts > TIMESTAMP '{now}' - INTERVAL '1 day' AND ts <= '{now}' ORDER BY sensor, ts DESC;

SELECT sensor, ts, moisture, air_temp FROM readings WHERE field = {field} AND ts <= '{now}' AND ts > '{now}'::timestamp - interval '24 hours' QUALIFY row_number() OVER (PARTITION BY sensor ORDER BY ts DESC) = 1 ORDER BY sensor;

-- question: station-last-hundred
-- class: look-up
-- What are this station's last hundred messages?
SELECT ts, battery, rssi, status FROM readings WHERE sensor = '{sensor}' AND ts <= '{now}' ORDER BY ts DESC LIMIT 100;

SELECT ts, battery, rssi, status FROM (SELECT *, row_number() OVER (ORDER BY ts DESC) AS n FROM readings WHERE sensor = '{sensor}' AND ts <= '{now}') t WHERE n <= 100 ORDER BY ts DESC;

-- question: last-location
-- class: look-up
-- In which field was each station of one model last seen?
SELECT DISTINCT ON (r.sensor) r.sensor, r.field, r.ts FROM readings r JOIN sensors s ON s.sensor = r.sensor WHERE s.model = 'probe-2' AND r.ts <= '{now}' ORDER BY r.sensor, r.ts DESC;

SELECT s.sensor, l.field, l.ts FROM sensors s CROSS JOIN LATERAL (SELECT field, ts FROM readings r WHERE r.sensor = s.sensor AND r.ts <= '{now}' ORDER BY ts DESC LIMIT 1) l WHERE s.model = 'probe-2' ORDER BY s.sensor;

-- question: batteries-low-now
-- class: look-up
-- Which stations' latest battery voltage is low?
SELECT * FROM (SELECT DISTINCT ON (sensor) sensor, field, battery FROM readings WHERE ts <= '{now}' ORDER BY sensor, ts DESC) l WHERE battery < {3.25..3.45} ORDER BY sensor;

WITH ranked AS (SELECT sensor, field, battery, row_number() OVER (PARTITION BY sensor ORDER BY ts DESC) AS rn FROM readings WHERE ts <= '{now}') SELECT sensor, field, battery FROM ranked WHERE rn = 1 AND battery < {3.25..3.45} ORDER BY sensor;

-- question: near-capacity-now
-- class: look-up
-- Which stations are now above nine tenths of field capacity?
WITH r AS (SELECT DISTINCT ON (sensor) sensor, field, moisture FROM readings WHERE ts > TIMESTAMP '{now}' - INTERVAL '12 hours' AND ts <= '{now}' ORDER BY sensor, ts DESC) SELECT r.sensor, f.name, r.moisture FROM r JOIN fields f ON f.field = r.field JOIN crops c ON c.crop = f.crop WHERE r.moisture > 0.9 * c.field_capacity ORDER BY 1;

SELECT r.sensor, f.name, r.moisture FROM (SELECT *, row_number() OVER (PARTITION BY sensor ORDER BY ts DESC) AS rn FROM readings WHERE ts <= '{now}' AND ts > '{now}'::timestamp - interval '12 hours') r, fields f, crops c WHERE rn = 1 AND f.field = r.field AND c.crop = f.crop AND r.moisture > 0.9 * c.field_capacity ORDER BY 1;

-- question: status-board
-- class: look-up
-- How many stations are in each state at present?
SELECT status, count(*) AS stations FROM (SELECT DISTINCT ON (sensor) sensor, status FROM readings WHERE ts > TIMESTAMP '{now}' - INTERVAL '2 days' AND ts <= '{now}' ORDER BY sensor, ts DESC) l GROUP BY 1 ORDER BY 1;

SELECT status, count(*) AS stations FROM (SELECT sensor, last(status, ts) AS status FROM readings WHERE ts > TIMESTAMP '{now}' - INTERVAL '2 days' AND ts <= '{now}' GROUP BY sensor) l GROUP BY 1 ORDER BY 1;
-- duckdb
SELECT status, count(*) AS stations FROM (SELECT sensor, arg_max(status, ts) AS status FROM readings WHERE ts > TIMESTAMP '{now}' - INTERVAL '2 days' AND ts <= '{now}' GROUP BY sensor) l GROUP BY 1 ORDER BY 1;

-- question: data-freshness
-- class: look-up
-- How fresh is the data?
SELECT max(ts) AS newest FROM readings WHERE ts <= '{now}';

SELECT ts AS newest FROM readings WHERE ts <= '{now}' ORDER BY ts DESC LIMIT 1;

-- question: last-good-moisture
-- class: look-up
-- What is the last valid moisture of each station in this crop?
SELECT DISTINCT ON (r.sensor) r.sensor, r.ts, r.moisture FROM readings r JOIN fields f ON f.field = r.field WHERE f.crop = '{crop}' AND r.moisture BETWEEN 0 AND 100 AND r.ts > TIMESTAMP '{now}' - INTERVAL '7 days' AND r.ts <= '{now}' ORDER BY r.sensor, r.ts DESC;

SELECT sensor, max(ts) AS ts, arg_max(moisture, ts) AS moisture FROM readings WHERE field IN (SELECT field FROM fields WHERE crop = '{crop}') AND moisture BETWEEN 0 AND 100 AND ts <= '{now}' AND ts > '{now}'::timestamp - interval '7 days' GROUP BY 1 ORDER BY 1;

-- question: reading-as-of
-- class: look-up
-- period: 1h..30d
-- What did this station read at a given moment?
SELECT ts, moisture, air_temp FROM readings WHERE sensor = '{sensor}' AND ts <= '{to}' ORDER BY ts DESC LIMIT 1;

SELECT DISTINCT ON (sensor) ts, moisture, air_temp FROM readings WHERE sensor = '{sensor}' AND ts <= '{to}' ORDER BY sensor, ts DESC;

-- question: two-stations-raw
-- class: look-up
-- period: 3m..15m
-- Overlay the raw readings of two stations.
SELECT ts, sensor, moisture FROM readings WHERE sensor IN ('{sensor}', '{other_sensor}') AND ts >= '{from}' AND ts < '{to}' ORDER BY ts, sensor;

SELECT ts, sensor, moisture FROM readings WHERE (sensor = '{sensor}' OR sensor = '{other_sensor}') AND ts BETWEEN '{from}' AND '{to}' ORDER BY 1, 2;

-- question: field-last-three
-- class: look-up
-- What are the last three readings of each station in the field?
SELECT sensor, ts, moisture FROM (SELECT sensor, ts, moisture, row_number() OVER (PARTITION BY sensor ORDER BY ts DESC) AS n FROM readings WHERE field = {field} AND ts > TIMESTAMP '{now}' - INTERVAL '1 day' AND ts <= '{now}') t WHERE n <= 3 ORDER BY sensor, ts;

WITH recent AS (SELECT * FROM readings WHERE field = {field} AND ts <= '{now}' AND ts > '{now}'::timestamp - interval '1 day'), numbered AS (SELECT *, row_number() OVER w AS n FROM recent WINDOW w AS (PARTITION BY sensor ORDER BY ts DESC)) SELECT sensor, ts, moisture FROM numbered WHERE n < 4 ORDER BY 1, 2;

-- question: dropped-out-since-last-week
-- class: look-up
-- Which stations reported last week but not in the last day?
SELECT sensor FROM readings WHERE ts > TIMESTAMP '{now}' - INTERVAL '8 days' AND ts <= '{now}' EXCEPT SELECT sensor FROM readings WHERE ts > TIMESTAMP '{now}' - INTERVAL '1 day' AND ts <= '{now}' ORDER BY 1;

SELECT sensor FROM readings WHERE ts <= '{now}' AND ts > '{now}'::timestamp - interval '8 days' GROUP BY sensor HAVING max(ts) <= '{now}'::timestamp - interval '1 day' ORDER BY sensor;

-- question: station-first-and-last
-- class: look-up
-- When was this station first and last heard?
SELECT min(ts) AS first_seen, max(ts) AS last_seen FROM readings WHERE sensor = '{sensor}';

SELECT (SELECT ts FROM readings WHERE sensor = '{sensor}' ORDER BY ts LIMIT 1) AS first_seen, (SELECT ts FROM readings WHERE sensor = '{sensor}' ORDER BY ts DESC LIMIT 1) AS last_seen;

-- question: machines-last-point
-- class: look-up
-- What is the latest value of every metric of every machine?
SELECT DISTINCT ON (device, metric) device, metric, ts, value FROM metrics WHERE ts <= '{now}' ORDER BY device, metric, ts DESC;

SELECT DISTINCT device, metric, ts, value FROM metrics WHERE (device, metric, ts) IN (SELECT device, metric, max(ts) FROM metrics WHERE ts <= '{now}' GROUP BY 1, 2) ORDER BY 1, 2;

SELECT device, metric, max(ts) AS ts, arg_max(value, ts) AS value FROM metrics WHERE ts <= '{now}' GROUP BY 1, 2 ORDER BY 1, 2;

-- question: tank-gauge
-- class: look-up
-- How full is my tank?
SELECT value FROM metrics WHERE device = '{tank}' AND metric = 'level_pct' AND ts <= '{now}' ORDER BY ts DESC LIMIT 1;

SELECT value FROM (SELECT value, row_number() OVER (ORDER BY ts DESC) AS rn FROM metrics WHERE metric = 'level_pct' AND device = '{tank}' AND ts <= '{now}') t WHERE rn = 1;
-- duckdb
SELECT value FROM metrics WHERE device = '{tank}' AND metric = 'level_pct' AND ts <= '{now}' ORDER BY ts DESC LIMIT 1;

SELECT last(value, ts) AS value FROM metrics WHERE device = '{tank}' AND metric = 'level_pct' AND ts <= '{now}';
-- duckdb
SELECT arg_max(value, ts) AS value FROM metrics WHERE device = '{tank}' AND metric = 'level_pct' AND ts <= '{now}';

-- question: tanks-low-now
-- class: look-up
-- Which tanks are low now?
SELECT device, value FROM (SELECT DISTINCT ON (device) device, value FROM metrics WHERE metric = 'level_pct' AND ts <= '{now}' ORDER BY device, ts DESC) l WHERE value < {45..70} ORDER BY device;

WITH l AS (SELECT device, max(ts) AS ts FROM metrics WHERE metric = 'level_pct' AND ts <= '{now}' GROUP BY device) SELECT DISTINCT m.device, m.value FROM metrics m JOIN l USING (device, ts) WHERE m.metric = 'level_pct' AND m.value < {45..70} ORDER BY 1;

-- question: machines-offline
-- class: look-up
-- Which machines have been quiet for half an hour?
SELECT d.device, d.kind FROM devices d WHERE NOT EXISTS (SELECT 1 FROM metrics m WHERE m.device = d.device AND m.ts > TIMESTAMP '{now}' - INTERVAL '30 minutes' AND m.ts <= '{now}') ORDER BY 1;

SELECT d.device, d.kind FROM devices d LEFT JOIN metrics m ON m.device = d.device AND m.ts <= '{now}' AND m.ts > '{now}'::timestamp - interval '30 minutes' WHERE m.device IS NULL ORDER BY 1;

-- question: pump-raw-trace
-- class: look-up
-- period: 5m..20m
-- Show the pump's raw messages.
SELECT ts, metric, value FROM metrics WHERE device = '{pump}' AND ts >= '{from}' AND ts < '{to}' ORDER BY ts, metric;

SELECT m.ts, m.metric, m.value FROM metrics m JOIN devices d ON d.device = m.device WHERE d.kind = 'pump' AND d.shed = {shed} AND m.ts BETWEEN '{from}' AND '{to}' ORDER BY 1, 2;

-- question: field-at-start-of-day
-- class: look-up
-- What was each station in the field reading as that day began?
SELECT DISTINCT ON (sensor) sensor, ts, moisture FROM readings WHERE field = {field} AND ts >= '{day}' AND ts < DATE '{day}' + INTERVAL '1 day' ORDER BY sensor, ts;

SELECT sensor, ts, moisture FROM (SELECT *, row_number() OVER (PARTITION BY sensor ORDER BY ts) AS rn FROM readings WHERE field = {field} AND ts::date = '{day}') t WHERE rn = 1 ORDER BY sensor;

-- question: station-minute-peak
-- class: routine
-- period: 1h..12h
-- What was this station's highest air temperature in each minute?
SELECT date_trunc('minute', ts) AS minute, max(air_temp) FROM readings WHERE sensor = '{sensor}' AND ts >= '{from}' AND ts < '{to}' GROUP BY 1 ORDER BY 1;

SELECT date_bin(INTERVAL '1 minute', ts, TIMESTAMP '2000-01-01 00:00:00') AS minute, max(air_temp) FROM readings WHERE ts BETWEEN '{from}' AND '{to}' AND sensor = '{sensor}' GROUP BY minute ORDER BY minute;

-- question: field-max-all
-- class: routine
-- period: 8h..7d
-- What was the hourly maximum of everything in my field?
SELECT date_trunc('hour', ts) AS hour, max(moisture), max(soil_temp), max(air_temp), max(humidity), max(conductivity), max(battery), max(rain_tips), max(rssi) FROM readings WHERE field = {field} AND ts >= '{from}' AND ts < '{to}' GROUP BY 1 ORDER BY 1;

SELECT date_bin(INTERVAL '1 hour', ts, TIMESTAMP '2000-01-01 00:00:00') AS hour, max(moisture), max(soil_temp), max(air_temp), max(humidity), max(conductivity), max(battery), max(rain_tips), max(rssi) FROM readings WHERE ts BETWEEN '{from}' AND '{to}' AND field = {field} GROUP BY hour ORDER BY hour;

-- question: every-station-hourly
-- class: routine
-- period: 12h..2d
-- What were the hourly means of each station?
SELECT date_trunc('hour', ts) AS hour, sensor, avg(air_temp), avg(humidity), avg(battery) FROM readings WHERE ts >= '{from}' AND ts < '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

WITH h AS (SELECT date_bin(INTERVAL '60 minutes', ts, TIMESTAMP '2000-01-01 00:00:00') AS hour, sensor, air_temp, humidity, battery FROM readings WHERE ts >= '{from}' AND ts < '{to}') SELECT hour, sensor, avg(air_temp), avg(humidity), avg(battery) FROM h GROUP BY hour, sensor ORDER BY hour, sensor;

-- question: last-five-minutes-peak
-- class: routine
-- period: 1h..30d
-- What was the peak humidity in each of the last five minutes before a moment?
SELECT date_trunc('minute', ts) AS minute, max(humidity) FROM readings WHERE ts < '{to}' GROUP BY 1 ORDER BY 1 DESC LIMIT 5;

SELECT * FROM (SELECT date_bin(INTERVAL '1 minute', ts, TIMESTAMP '2000-01-01 00:00:00') AS minute, max(humidity) AS peak FROM readings WHERE ts < '{to}' GROUP BY 1) t ORDER BY minute DESC LIMIT 5;

-- question: local-day-temperatures
-- class: routine
-- period: 14d..180d
-- What were the low, mean and high of each local day in my field?
SELECT (ts AT TIME ZONE 'Europe/London')::date AS day, min(air_temp), avg(air_temp), max(air_temp) FROM readings WHERE field = {field} AND ts >= '{from}' AND ts < '{to}' GROUP BY 1 ORDER BY 1;

SELECT CAST(date_trunc('day', ts AT TIME ZONE 'Europe/London') AS DATE) AS day, min(air_temp), avg(air_temp), max(air_temp) FROM readings WHERE field = {field} AND ts BETWEEN '{from}' AND '{to}' GROUP BY day ORDER BY day;

-- question: degree-days-by-field
-- class: routine
-- period: 30d..180d
-- How many growing degree days has each field gathered?
WITH r AS (SELECT field, date_trunc('day', ts) AS day, (min(air_temp) + max(air_temp)) / 2 AS mean FROM readings WHERE ts >= '{from_day}' AND ts < '{to_day}' GROUP BY 1, 2) SELECT f.name, f.crop, sum(greatest(r.mean - c.base_temp, 0)) AS gdd FROM r JOIN fields f ON f.field = r.field JOIN crops c ON c.crop = f.crop GROUP BY 1, 2 ORDER BY 1, 2;

SELECT name, crop, sum(CASE WHEN mean > base_temp THEN mean - base_temp ELSE 0 END) AS gdd FROM (SELECT f.name, f.crop, c.base_temp, r.ts::date AS day, (max(r.air_temp) + min(r.air_temp)) / 2 AS mean FROM readings r JOIN fields f ON f.field = r.field JOIN crops c ON c.crop = f.crop WHERE r.ts >= '{from_day}' AND r.ts < '{to_day}' GROUP BY 1, 2, 3, 4) t GROUP BY 1, 2 ORDER BY 1, 2;

-- question: crop-weekly-climate
-- class: routine
-- period: 30d..180d
-- What were the weekly temperature and humidity of each crop?
SELECT f.crop, date_trunc('week', r.ts) AS week, avg(r.air_temp), avg(r.humidity) FROM readings r JOIN fields f ON f.field = r.field WHERE r.ts >= '{from}' AND r.ts < '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

SELECT crop, date_trunc('week', ts) AS week, avg(air_temp), avg(humidity) FROM readings JOIN fields USING (field) WHERE ts BETWEEN '{from}' AND '{to}' GROUP BY crop, week ORDER BY crop, week;

-- question: total-readings
-- class: routine
-- How many readings are there, and over what span?
SELECT count(*), min(ts), max(ts) FROM readings;

SELECT sum(n)::bigint, min(lo), max(hi) FROM (SELECT sensor, count(*) AS n, min(ts) AS lo, max(ts) AS hi FROM readings GROUP BY sensor) t;

-- question: ingest-rate
-- class: routine
-- How many messages came in each minute of the last three hours?
SELECT date_trunc('minute', ts) AS "time", count(*) FROM readings WHERE ts > TIMESTAMP '{now}' - INTERVAL '3 hours' AND ts <= '{now}' GROUP BY 1 ORDER BY 1;

SELECT to_timestamp(floor(extract(epoch FROM ts) / 60) * 60) AS "time", count(*) FROM readings WHERE ts <= '{now}' AND ts > '{now}'::timestamp - interval '180 minutes' GROUP BY 1 ORDER BY 1;

-- question: signal-by-model
-- class: routine
-- period: 7d..90d
-- How strong and how steady is each model's signal?
SELECT s.model, avg(r.rssi), stddev(r.rssi), min(r.rssi), count(*) FROM readings r JOIN sensors s ON s.sensor = r.sensor WHERE r.ts >= '{from}' AND r.ts < '{to}' GROUP BY 1 ORDER BY 1;

SELECT model, avg(rssi), stddev_samp(rssi), min(rssi), count(*) FROM sensors s, readings r WHERE s.sensor = r.sensor AND ts BETWEEN '{from}' AND '{to}' GROUP BY model ORDER BY model;

-- question: salinity-by-soil-month
-- class: routine
-- What is the monthly conductivity of each soil?
SELECT f.soil, date_trunc('month', r.ts) AS month, avg(r.conductivity), max(r.conductivity) FROM readings r JOIN fields f ON f.field = r.field GROUP BY 1, 2 ORDER BY 1, 2;

SELECT soil, month, sum(total) / sum(n), max(peak) FROM (SELECT field, date_trunc('month', ts) AS month, sum(conductivity) AS total, count(conductivity) AS n, max(conductivity) AS peak FROM readings GROUP BY 1, 2) r JOIN fields f ON f.field = r.field GROUP BY 1, 2 ORDER BY 1, 2;

-- question: daily-cycle
-- class: routine
-- period: 14d..90d
-- What does the average day look like in my field, by the local clock?
SELECT extract(hour FROM ts AT TIME ZONE 'Europe/London') AS hour, avg(air_temp), avg(humidity) FROM readings WHERE field = {field} AND ts >= '{from}' AND ts < '{to}' GROUP BY 1 ORDER BY 1;

SELECT date_part('hour', local_ts) AS hour, avg(air_temp), avg(humidity) FROM (SELECT ts AT TIME ZONE 'Europe/London' AS local_ts, air_temp, humidity FROM readings WHERE field = {field} AND ts BETWEEN '{from}' AND '{to}') t GROUP BY 1 ORDER BY 1;

-- question: seven-day-mean
-- class: routine
-- period: 30d..180d
-- Plot the farm's daily temperature with its seven-day mean.
WITH d AS (SELECT date_trunc('day', ts) AS day, avg(air_temp) AS t FROM readings WHERE ts >= '{from_day}' AND ts < '{to_day}' GROUP BY 1) SELECT day, t, avg(t) OVER (ORDER BY day ROWS BETWEEN 6 PRECEDING AND CURRENT ROW) AS smooth FROM d ORDER BY day;

SELECT date_trunc('day', ts) AS day, avg(air_temp) AS t, avg(avg(air_temp)) OVER (ORDER BY date_trunc('day', ts) ROWS 6 PRECEDING) AS smooth FROM readings WHERE ts >= '{from_day}' AND ts < '{to_day}' GROUP BY 1 ORDER BY 1;

-- question: battery-day-on-day
-- class: routine
-- period: 7d..45d
-- How much did each battery in the field change from day to day?
WITH d AS (SELECT sensor, ts::date AS day, min(battery) AS v FROM readings WHERE field = {field} AND ts >= '{from_day}' AND ts < '{to_day}' GROUP BY 1, 2) SELECT sensor, day, v - lag(v) OVER (PARTITION BY sensor ORDER BY day) AS change FROM d ORDER BY 1, 2;

SELECT sensor, CAST(ts AS DATE) AS day, min(battery) - lag(min(battery)) OVER (PARTITION BY sensor ORDER BY CAST(ts AS DATE)) AS change FROM readings WHERE field = {field} AND ts >= '{from_day}' AND ts < '{to_day}' GROUP BY 1, 2 ORDER BY 1, 2;

-- question: field-against-farm
-- class: routine
-- period: 7d..90d
-- How far is each field's mean temperature from the mean of the fields?
SELECT field, avg(air_temp) - avg(avg(air_temp)) OVER () AS anomaly FROM readings WHERE ts >= '{from}' AND ts < '{to}' AND field IS NOT NULL GROUP BY 1 ORDER BY 1;

WITH f AS (SELECT field, avg(air_temp) AS t FROM readings WHERE ts >= '{from}' AND ts < '{to}' AND field IS NOT NULL GROUP BY 1) SELECT field, t - (SELECT avg(t) FROM f) AS anomaly FROM f ORDER BY field;

-- question: one-day-summary
-- class: routine
-- Summarise one day for each field.
SELECT field, count(*), min(air_temp), max(air_temp), avg(humidity) FROM readings WHERE ts::date = '{day}' GROUP BY 1 ORDER BY 1;

SELECT field, count(*), min(air_temp), max(air_temp), avg(humidity) FROM readings WHERE ts >= '{day}' AND ts < DATE '{day}' + INTERVAL '1 day' GROUP BY 1 ORDER BY 1;

SELECT field, count(*), min(air_temp), max(air_temp), avg(humidity) FROM readings WHERE date_trunc('day', ts) = '{day}' GROUP BY 1 ORDER BY 1;

-- question: one-local-day-by-hour
-- class: routine
-- Show one local day hour by hour for my shed's fields.
SELECT f.name, date_trunc('hour', r.ts) AS hour, avg(r.air_temp) FROM readings r JOIN fields f ON f.field = r.field WHERE f.shed = {shed} AND (r.ts AT TIME ZONE 'Europe/London')::date = '{day}' GROUP BY 1, 2 ORDER BY 1, 2;

SELECT f.name, date_trunc('hour', r.ts) AS hour, avg(r.air_temp) FROM readings r JOIN fields f ON f.field = r.field WHERE f.shed = {shed} AND r.ts AT TIME ZONE 'Europe/London' >= '{day}' AND r.ts AT TIME ZONE 'Europe/London' < DATE '{day}' + INTERVAL '1 day' GROUP BY 1, 2 ORDER BY 1, 2;

-- question: crop-humidity-panel
-- class: routine
-- period: 1d..14d
-- Plot the humidity of each field of a crop every half hour.
SELECT date_bin(INTERVAL '30 minutes', ts, TIMESTAMP '2000-01-01 00:00:00') AS t, field, avg(humidity) FROM readings WHERE field IN (SELECT field FROM fields WHERE crop = '{crop}') AND ts >= '{from}' AND ts < '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

SELECT date_bin(INTERVAL '30 minutes', r.ts, TIMESTAMP '2000-01-01 00:00:00') AS t, r.field, avg(r.humidity) FROM readings r WHERE EXISTS (SELECT 1 FROM fields f WHERE f.field = r.field AND f.crop = '{crop}') AND r.ts >= '{from}' AND r.ts < '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

SELECT to_timestamp(floor(extract(epoch FROM r.ts) / 1800) * 1800) AS t, r.field, avg(r.humidity) FROM readings r JOIN fields f ON f.field = r.field WHERE f.crop = '{crop}' AND r.ts BETWEEN '{from}' AND '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

-- question: diurnal-range
-- class: routine
-- period: 30d..180d
-- What is each field's mean daily temperature range?
SELECT field, avg(hi - lo) AS swing FROM (SELECT field, ts::date AS day, max(air_temp) AS hi, min(air_temp) AS lo FROM readings WHERE ts >= '{from_day}' AND ts < '{to_day}' GROUP BY 1, 2) d GROUP BY 1 ORDER BY 1;

WITH d AS (SELECT field, max(air_temp) - min(air_temp) AS swing FROM readings WHERE ts >= '{from_day}' AND ts < '{to_day}' GROUP BY field, date_trunc('day', ts)) SELECT field, avg(swing) AS swing FROM d GROUP BY 1 ORDER BY 1;

-- question: hourly-chart-with-holes
-- class: routine
-- period: 2d..14d
-- Plot this station's hourly humidity, keeping the empty hours.
SELECT g.hour, h.humidity FROM generate_series(TIMESTAMP '{from_day}', TIMESTAMP '{to_day}' - INTERVAL '1 hour', INTERVAL '1 hour') AS g(hour) LEFT JOIN (SELECT date_trunc('hour', ts) AS hour, avg(humidity) AS humidity FROM readings WHERE sensor = '{sensor}' AND ts >= '{from_day}' AND ts < '{to_day}' GROUP BY 1) h ON h.hour = g.hour ORDER BY 1;

SELECT time_bucket_gapfill(INTERVAL '1 hour', ts) AS hour, avg(humidity) AS humidity FROM readings WHERE sensor = '{sensor}' AND ts >= '{from_day}' AND ts < '{to_day}' GROUP BY 1 ORDER BY 1;
-- duckdb
SELECT g.hour, h.humidity FROM generate_series(TIMESTAMP '{from_day}', TIMESTAMP '{to_day}' - INTERVAL '1 hour', INTERVAL '1 hour') AS g(hour) LEFT JOIN (SELECT date_trunc('hour', ts) AS hour, avg(humidity) AS humidity FROM readings WHERE sensor = '{sensor}' AND ts >= '{from_day}' AND ts < '{to_day}' GROUP BY 1) h ON h.hour = g.hour ORDER BY 1;

-- question: crop-and-soil-subtotals
-- class: routine
-- period: 14d..180d
-- Give the mean humidity by crop and soil, with subtotals.
SELECT f.crop, f.soil, avg(r.humidity), count(*) FROM readings r JOIN fields f ON f.field = r.field WHERE r.ts >= '{from}' AND r.ts < '{to}' GROUP BY ROLLUP (f.crop, f.soil) ORDER BY 1 NULLS LAST, 2 NULLS LAST;

SELECT crop, soil, avg(humidity), count(*) FROM readings JOIN fields USING (field) WHERE ts BETWEEN '{from}' AND '{to}' GROUP BY GROUPING SETS ((crop, soil), (crop), ()) ORDER BY crop NULLS LAST, soil NULLS LAST;

-- question: stations-that-moved
-- class: routine
-- Which stations have been in more than one field?
SELECT sensor, min(field), max(field) FROM readings GROUP BY sensor HAVING min(field) <> max(field) ORDER BY sensor;

SELECT sensor, min(field), max(field) FROM (SELECT DISTINCT sensor, field FROM readings WHERE field IS NOT NULL) t GROUP BY sensor HAVING count(*) > 1 ORDER BY sensor;

-- question: unassigned-stations
-- class: routine
-- period: 7d..180d
-- How much do stations with no field send?
SELECT sensor, count(*), max(ts) FROM readings WHERE field IS NULL AND ts >= '{from}' AND ts < '{to}' GROUP BY 1 ORDER BY 1;

SELECT r.sensor, count(*), max(r.ts) FROM readings r LEFT JOIN fields f ON f.field = r.field WHERE f.field IS NULL AND r.ts >= '{from}' AND r.ts < '{to}' GROUP BY 1 ORDER BY 1;

-- question: frost-days-by-field
-- class: routine
-- period: 30d..180d
-- On how many local days did each field's minimum fall below zero?
SELECT field, count(*) AS frost_days FROM (SELECT field, (ts AT TIME ZONE 'Europe/London')::date AS day FROM readings WHERE ts >= '{from}' AND ts < '{to}' GROUP BY 1, 2 HAVING min(air_temp) < 0) d GROUP BY 1 ORDER BY 1;

WITH d AS (SELECT field, date_trunc('day', ts AT TIME ZONE 'Europe/London') AS day, min(air_temp) AS lo FROM readings WHERE ts >= '{from}' AND ts < '{to}' GROUP BY 1, 2) SELECT field, count(*) AS frost_days FROM d WHERE lo < 0 GROUP BY 1 ORDER BY 1;

-- question: area-weighted-temperature
-- class: routine
-- period: 14d..120d
-- What is each crop's mean temperature, weighted by hectares?
WITH r AS (SELECT field, avg(air_temp) AS t FROM readings WHERE ts >= '{from}' AND ts < '{to}' GROUP BY field) SELECT f.crop, sum(r.t * f.hectares) / sum(f.hectares) FROM r JOIN fields f ON f.field = r.field GROUP BY 1 ORDER BY 1;

SELECT crop, sum(t * hectares) / sum(hectares) FROM (SELECT f.field, f.crop, f.hectares, avg(r.air_temp) AS t FROM readings r JOIN fields f ON f.field = r.field WHERE r.ts BETWEEN '{from}' AND '{to}' GROUP BY 1, 2, 3) x GROUP BY 1 ORDER BY 1;

-- question: today-so-far
-- class: routine
-- What are today's low and high in each field so far?
SELECT f.name, min(r.air_temp), max(r.air_temp) FROM readings r JOIN fields f ON f.field = r.field WHERE r.ts >= date_trunc('day', TIMESTAMP '{now}') AND r.ts <= '{now}' GROUP BY 1 ORDER BY 1;

SELECT f.name, r.lo, r.hi FROM fields f JOIN (SELECT field, min(air_temp) AS lo, max(air_temp) AS hi FROM readings WHERE ts::date = '{now}'::timestamp::date AND ts <= '{now}' GROUP BY field) r ON r.field = f.field ORDER BY 1;

-- question: all-gateways-hourly
-- class: routine
-- period: 12h..14d
-- What were each gateway's hourly CPU and memory?
SELECT date_trunc('hour', ts) AS hour, device, avg(value) FILTER (WHERE metric = 'cpu_pct') AS cpu, avg(value) FILTER (WHERE metric = 'memory_pct') AS memory FROM metrics WHERE metric IN ('cpu_pct', 'memory_pct') AND ts >= '{from}' AND ts < '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

SELECT date_trunc('hour', ts) AS hour, device, avg(CASE WHEN metric = 'cpu_pct' THEN value END) AS cpu, avg(CASE metric WHEN 'memory_pct' THEN value END) AS memory FROM metrics WHERE device LIKE 'gateway%' AND ts >= '{from}' AND ts < '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

SELECT time_bucket(INTERVAL '1 hour', ts) AS hour, device, avg(value) FILTER (WHERE metric = 'cpu_pct') AS cpu, avg(value) FILTER (WHERE metric = 'memory_pct') AS memory FROM metrics JOIN devices USING (device) WHERE kind = 'gateway' AND ts >= '{from}' AND ts < '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

-- question: tank-daily-levels
-- class: routine
-- period: 14d..180d
-- What were my tank's daily low, mean and high levels?
SELECT ts::date AS day, min(value), avg(value), max(value) FROM metrics WHERE device = '{tank}' AND metric = 'level_pct' AND ts >= '{from_day}' AND ts < '{to_day}' GROUP BY 1 ORDER BY 1;

SELECT m.ts::date AS day, min(m.value), avg(m.value), max(m.value) FROM metrics m JOIN devices d ON d.device = m.device WHERE d.shed = {shed} AND m.metric = 'level_pct' AND m.ts >= '{from_day}' AND m.ts < '{to_day}' GROUP BY 1 ORDER BY 1;

-- question: weekly-wind
-- class: routine
-- period: 30d..180d
-- What were the mean wind and strongest gust each week?
SELECT date_trunc('week', ts) AS week, avg(value), max(value) FROM metrics WHERE metric = 'wind_ms' AND ts >= '{from}' AND ts < '{to}' GROUP BY 1 ORDER BY 1;

SELECT date_bin(INTERVAL '7 days', ts, TIMESTAMP '2025-12-29 00:00:00') AS week, avg(value), max(value) FROM metrics WHERE metric = 'wind_ms' AND device IN (SELECT device FROM devices WHERE kind = 'weather') AND ts >= '{from}' AND ts < '{to}' GROUP BY 1 ORDER BY 1;

-- question: door-open-share
-- class: routine
-- period: 7d..90d
-- What share of the time is each store's door open, by day of the week?
SELECT device, extract(isodow FROM ts) AS weekday, 100 * avg(value) AS pct FROM metrics WHERE metric = 'door_open' AND ts >= '{from}' AND ts < '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

SELECT device, date_part('isodow', ts) AS weekday, 100 * sum(value) / count(value) AS pct FROM metrics WHERE metric = 'door_open' AND ts BETWEEN '{from}' AND '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

-- question: water-pumped
-- class: routine
-- period: 7d..90d
-- About how many cubic metres did each pump move each day?
SELECT device, day, sum(lpm * 60) / 1000 AS m3 FROM (SELECT device, ts::date AS day, date_trunc('hour', ts) AS hour, avg(value) AS lpm FROM metrics WHERE metric = 'flow_lpm' AND ts >= '{from_day}' AND ts < '{to_day}' GROUP BY 1, 2, 3) h GROUP BY 1, 2 ORDER BY 1, 2;

WITH h AS (SELECT device, date_bin(INTERVAL '1 hour', ts, TIMESTAMP '2000-01-01 00:00:00') AS hour, avg(value) AS lpm FROM metrics WHERE metric = 'flow_lpm' AND ts >= '{from_day}' AND ts < '{to_day}' GROUP BY 1, 2) SELECT device, hour::date AS day, sum(lpm) * 0.06 AS m3 FROM h GROUP BY 1, 2 ORDER BY 1, 2;

-- question: shed-all-metrics
-- class: routine
-- period: 6h..7d
-- Plot every metric of my shed by the quarter hour.
SELECT date_bin(INTERVAL '15 minutes', m.ts, TIMESTAMP '2000-01-01 00:00:00') AS t, m.metric, avg(m.value) FROM metrics m JOIN devices d ON d.device = m.device WHERE d.shed = {shed} AND m.ts >= '{from}' AND m.ts < '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

SELECT date_bin(INTERVAL '15 minutes', ts, TIMESTAMP '2000-01-01 00:00:00') AS t, metric, avg(value) FROM metrics WHERE device IN (SELECT device FROM devices WHERE shed = {shed}) AND ts BETWEEN '{from}' AND '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

-- question: co2-carried-forward
-- class: routine
-- period: 1d..7d
-- Plot my store's hourly CO2, carrying the last value over holes.
WITH h AS (SELECT date_trunc('hour', ts) AS hour, avg(value) AS v FROM metrics WHERE device = '{store}' AND metric = 'co2_ppm' AND ts >= '{from_day}' AND ts < '{to_day}' GROUP BY 1), j AS (SELECT g.hour, h.v, count(h.v) OVER (ORDER BY g.hour) AS grp FROM generate_series(TIMESTAMP '{from_day}', TIMESTAMP '{to_day}' - INTERVAL '1 hour', INTERVAL '1 hour') AS g(hour) LEFT JOIN h ON h.hour = g.hour) SELECT hour, max(v) OVER (PARTITION BY grp) AS co2 FROM j ORDER BY hour;

SELECT time_bucket_gapfill(INTERVAL '1 hour', ts) AS hour, locf(avg(value)) AS co2 FROM metrics WHERE device = '{store}' AND metric = 'co2_ppm' AND ts >= '{from_day}' AND ts < '{to_day}' GROUP BY 1 ORDER BY 1;
-- duckdb
WITH h AS (SELECT date_trunc('hour', ts) AS hour, avg(value) AS v FROM metrics WHERE device = '{store}' AND metric = 'co2_ppm' AND ts >= '{from_day}' AND ts < '{to_day}' GROUP BY 1) SELECT g.hour, last_value(h.v IGNORE NULLS) OVER (ORDER BY g.hour) AS co2 FROM generate_series(TIMESTAMP '{from_day}', TIMESTAMP '{to_day}' - INTERVAL '1 hour', INTERVAL '1 hour') AS g(hour) LEFT JOIN h ON h.hour = g.hour ORDER BY 1;

-- question: depth-profile-by-crop
-- class: routine
-- period: 7d..60d
-- What is the conductivity at each depth under each crop?
SELECT f.crop, avg(r.conductivity) FILTER (WHERE s.depth_cm = 10) AS shallow, avg(r.conductivity) FILTER (WHERE s.depth_cm = 30) AS middle, avg(r.conductivity) FILTER (WHERE s.depth_cm = 60) AS deep FROM readings r JOIN fields f ON f.field = r.field JOIN sensors s ON s.sensor = r.sensor WHERE r.ts >= '{from}' AND r.ts < '{to}' GROUP BY 1 ORDER BY 1;

SELECT crop, avg(CASE WHEN depth_cm = 10 THEN conductivity END) AS shallow, avg(CASE WHEN depth_cm = 30 THEN conductivity END) AS middle, avg(CASE WHEN depth_cm = 60 THEN conductivity END) AS deep FROM readings JOIN sensors USING (sensor) JOIN fields USING (field) WHERE ts BETWEEN '{from}' AND '{to}' GROUP BY 1 ORDER BY 1;

-- question: valid-moisture-daily
-- class: value
-- period: 14d..180d
-- What was each field's daily moisture, leaving out error codes?
SELECT field, date_trunc('day', ts) AS day, avg(moisture), min(moisture) FROM readings WHERE moisture BETWEEN 0 AND 100 AND ts >= '{from}' AND ts < '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

SELECT field, date_bin(INTERVAL '1 day', ts, TIMESTAMP '2000-01-01 00:00:00') AS day, avg(moisture), min(moisture) FROM readings WHERE moisture <> -999 AND ts BETWEEN '{from}' AND '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

-- question: valid-moisture-panel
-- class: value
-- period: 1d..30d
-- Plot the hourly moisture of each station in my field, without faults.
SELECT date_trunc('hour', ts) AS hour, sensor, avg(moisture) FROM readings WHERE field = {field} AND ts >= '{from}' AND ts < '{to}' AND moisture > 0 GROUP BY 1, 2 ORDER BY 1, 2;

SELECT date_trunc('hour', ts) AS hour, sensor, avg(nullif(moisture, -999)) FROM readings WHERE field = {field} AND ts >= '{from}' AND ts < '{to}' GROUP BY 1, 2 HAVING max(moisture) > 0 ORDER BY 1, 2;

SELECT time_bucket(INTERVAL '1 hour', ts) AS hour, sensor, avg(moisture) FROM readings WHERE field = {field} AND ts BETWEEN '{from}' AND '{to}' AND moisture BETWEEN 0 AND 100 GROUP BY hour, sensor ORDER BY hour, sensor;

-- question: soil-warmth-by-depth
-- class: value
-- period: 30d..180d
-- How has the soil warmed at each depth, without error codes?
SELECT s.depth_cm, date_trunc('week', r.ts) AS week, avg(r.soil_temp) FROM readings r JOIN sensors s ON s.sensor = r.sensor WHERE r.soil_temp NOT IN (85, -127) AND r.ts >= '{from}' AND r.ts < '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

SELECT depth_cm, date_trunc('week', ts) AS week, avg(CASE WHEN soil_temp > -50 AND soil_temp < 60 THEN soil_temp END) FROM readings JOIN sensors USING (sensor) WHERE ts >= '{from}' AND ts < '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

-- question: last-frost
-- class: value
-- When was the last frost in each field?
SELECT f.name, max(r.ts) AS last_frost FROM readings r JOIN fields f ON f.field = r.field WHERE r.air_temp <= 0 AND r.ts <= '{now}' GROUP BY 1 ORDER BY 1;

SELECT DISTINCT ON (f.name) f.name, r.ts AS last_frost FROM readings r JOIN fields f ON f.field = r.field WHERE r.air_temp <= 0 AND r.ts <= '{now}' ORDER BY f.name, r.ts DESC;

-- question: hours-below-wilting
-- class: value
-- period: 14d..120d
-- In how many hours did each field have a reading below its wilting point?
SELECT f.name, count(DISTINCT date_trunc('hour', r.ts)) AS hours FROM readings r JOIN fields f ON f.field = r.field JOIN crops c ON c.crop = f.crop WHERE r.moisture > 0 AND r.moisture < c.wilting_point AND r.ts >= '{from}' AND r.ts < '{to}' GROUP BY 1 ORDER BY 1;

WITH r AS (SELECT field, date_trunc('hour', ts) AS hour, min(moisture) AS lo FROM readings WHERE moisture > 0 AND ts >= '{from}' AND ts < '{to}' GROUP BY 1, 2) SELECT f.name, count(*) AS hours FROM r JOIN fields f ON f.field = r.field JOIN crops c ON c.crop = f.crop WHERE r.lo < c.wilting_point GROUP BY 1 ORDER BY 1;

-- question: time-in-comfort-band
-- class: value
-- period: 7d..90d
-- What share of each crop's readings lay between wilting point and field capacity?
SELECT f.crop, avg(CASE WHEN r.moisture BETWEEN c.wilting_point AND c.field_capacity THEN 1.0 ELSE 0.0 END) AS share FROM readings r JOIN fields f ON f.field = r.field JOIN crops c ON c.crop = f.crop WHERE r.moisture BETWEEN 0 AND 100 AND r.ts >= '{from}' AND r.ts < '{to}' GROUP BY 1 ORDER BY 1;

SELECT f.crop, (count(*) FILTER (WHERE r.moisture >= c.wilting_point AND r.moisture <= c.field_capacity))::float8 / count(*) AS share FROM readings r JOIN fields f ON f.field = r.field JOIN crops c ON c.crop = f.crop WHERE r.moisture >= 0 AND r.ts >= '{from}' AND r.ts < '{to}' GROUP BY 1 ORDER BY 1;

-- question: median-moisture-by-field
-- class: value
-- period: 7d..180d
-- What is each field's median moisture?
SELECT field, percentile_cont(0.5) WITHIN GROUP (ORDER BY moisture) FROM readings WHERE moisture BETWEEN 0 AND 100 AND ts >= '{from}' AND ts < '{to}' GROUP BY 1 ORDER BY 1;

SELECT field, median(moisture) FROM readings WHERE moisture >= 0 AND ts BETWEEN '{from}' AND '{to}' GROUP BY 1 ORDER BY 1;

-- question: moisture-band-chart
-- class: value
-- period: 14d..120d
-- Plot the daily 10th, 50th and 90th percentiles of moisture in my field.
SELECT ts::date AS day, percentile_cont(0.1) WITHIN GROUP (ORDER BY moisture) AS p10, percentile_cont(0.5) WITHIN GROUP (ORDER BY moisture) AS p50, percentile_cont(0.9) WITHIN GROUP (ORDER BY moisture) AS p90 FROM readings WHERE field = {field} AND moisture BETWEEN 0 AND 100 AND ts >= '{from_day}' AND ts < '{to_day}' GROUP BY 1 ORDER BY 1;

WITH ok AS (SELECT CAST(ts AS DATE) AS day, moisture FROM readings WHERE field = {field} AND moisture > -999 AND ts >= '{from_day}' AND ts < '{to_day}') SELECT day, percentile_cont(0.1) WITHIN GROUP (ORDER BY moisture) AS p10, median(moisture) AS p50, percentile_cont(0.9) WITHIN GROUP (ORDER BY moisture) AS p90 FROM ok GROUP BY 1 ORDER BY 1;

-- question: moisture-histogram
-- class: value
-- period: 7d..180d
-- How is moisture distributed under this crop?
SELECT floor(r.moisture / 2) * 2 AS bin, count(*) FROM readings r JOIN fields f ON f.field = r.field WHERE f.crop = '{crop}' AND r.moisture BETWEEN 0 AND 100 AND r.ts >= '{from}' AND r.ts < '{to}' GROUP BY 1 ORDER BY 1;

SELECT (width_bucket(moisture, 0, 128, 64) - 1) * 2 AS bin, count(*) FROM readings WHERE field IN (SELECT field FROM fields WHERE crop = '{crop}') AND moisture BETWEEN 0 AND 100 AND ts >= '{from}' AND ts < '{to}' GROUP BY 1 ORDER BY 1;
-- duckdb
SELECT floor(moisture / 2) * 2 AS bin, count(*) FROM readings WHERE field IN (SELECT field FROM fields WHERE crop = '{crop}') AND moisture BETWEEN 0 AND 100 AND ts >= '{from}' AND ts < '{to}' GROUP BY 1 ORDER BY 1;

-- question: signal-grades
-- class: value
-- period: 1d..60d
-- How many messages had a good, fair or poor signal?
SELECT CASE WHEN rssi >= -75 THEN 'good' WHEN rssi >= -100 THEN 'fair' ELSE 'poor' END AS grade, count(*) FROM readings WHERE ts >= '{from}' AND ts < '{to}' GROUP BY 1 ORDER BY 1;

SELECT CASE WHEN rssi < -100 THEN 'poor' WHEN rssi < -75 THEN 'fair' ELSE 'good' END AS grade, sum(n)::bigint FROM (SELECT rssi, count(*) AS n FROM readings WHERE ts >= '{from}' AND ts < '{to}' GROUP BY rssi) t GROUP BY 1 ORDER BY 1;

-- question: three-driest-per-crop
-- class: value
-- period: 2d..30d
-- Which three stations got driest under each crop?
WITH lo AS (SELECT f.crop, r.sensor, min(r.moisture) AS m FROM readings r JOIN fields f ON f.field = r.field WHERE r.moisture > 0 AND r.ts >= '{from}' AND r.ts < '{to}' GROUP BY 1, 2) SELECT crop, sensor, m FROM (SELECT *, row_number() OVER (PARTITION BY crop ORDER BY m, sensor) AS n FROM lo) t WHERE n <= 3 ORDER BY crop, m, sensor;

SELECT crop, sensor, m FROM (SELECT crop, sensor, min(moisture) AS m, rank() OVER (PARTITION BY crop ORDER BY min(moisture), sensor) AS n FROM readings JOIN fields USING (field) WHERE moisture BETWEEN 0 AND 100 AND ts >= '{from}' AND ts < '{to}' GROUP BY crop, sensor) t WHERE n <= 3 ORDER BY 1, 3, 2;

-- question: error-codes-by-station
-- class: value
-- period: 7d..180d
-- Which stations sent most error codes?
SELECT sensor, count(*) AS faults FROM readings WHERE (moisture = -999 OR soil_temp IN (85, -127)) AND ts >= '{from}' AND ts < '{to}' GROUP BY sensor ORDER BY faults DESC, sensor LIMIT 50;

SELECT sensor, sum(CASE WHEN moisture < 0 OR soil_temp = 85 OR soil_temp = -127 THEN 1 ELSE 0 END) AS faults FROM readings WHERE ts >= '{from}' AND ts < '{to}' GROUP BY sensor HAVING sum(CASE WHEN moisture < 0 OR soil_temp = 85 OR soil_temp = -127 THEN 1 ELSE 0 END) > 0 ORDER BY 2 DESC, 1 LIMIT 50;

-- question: fault-rate-by-model
-- class: value
-- What share of each model's readings are probe faults?
SELECT s.model, (count(*) FILTER (WHERE r.status = 'probe fault'))::float8 / count(*) AS rate FROM readings r JOIN sensors s ON s.sensor = r.sensor GROUP BY 1 ORDER BY 1;

SELECT model, avg((status = 'probe fault')::int) AS rate FROM readings JOIN sensors USING (sensor) GROUP BY 1 ORDER BY 1;

-- question: warnings-per-day
-- class: value
-- period: 14d..180d
-- How many readings, from how many stations, were not ok each day?
SELECT date_trunc('day', ts) AS day, status, count(*), count(DISTINCT sensor) FROM readings WHERE status <> 'ok' AND ts >= '{from}' AND ts < '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

SELECT day, status, sum(n)::bigint, count(*) FROM (SELECT date_trunc('day', ts) AS day, status, sensor, count(*) AS n FROM readings WHERE status IN ('low battery', 'calibrating', 'probe fault') AND ts >= '{from}' AND ts < '{to}' GROUP BY 1, 2, 3) t GROUP BY 1, 2 ORDER BY 1, 2;

-- question: batteries-that-dipped
-- class: value
-- period: 2d..60d
-- Which stations' batteries dipped too low?
SELECT s.sensor, s.model FROM sensors s WHERE EXISTS (SELECT 1 FROM readings r WHERE r.sensor = s.sensor AND r.battery < {3.15..3.35} AND r.ts >= '{from}' AND r.ts < '{to}') ORDER BY 1;

SELECT DISTINCT s.sensor, s.model FROM readings r JOIN sensors s ON s.sensor = r.sensor WHERE r.battery < {3.15..3.35} AND r.ts >= '{from}' AND r.ts < '{to}' ORDER BY 1;

SELECT sensor, model FROM sensors WHERE sensor IN (SELECT sensor FROM readings WHERE ts >= '{from}' AND ts < '{to}' GROUP BY sensor HAVING min(battery) < {3.15..3.35}) ORDER BY 1;

-- question: salinity-alarms
-- class: value
-- period: 7d..90d
-- Which stations passed the salinity limit, and how often?
SELECT sensor, count(*), max(conductivity), min(ts) FROM readings WHERE conductivity > {1.40..1.80} AND ts >= '{from}' AND ts < '{to}' GROUP BY 1 ORDER BY 1;

SELECT r.sensor, count(*), max(r.conductivity), min(r.ts) FROM readings r JOIN sensors s ON s.sensor = r.sensor WHERE s.model <> 'probe-0' AND r.conductivity > {1.40..1.80} AND r.ts BETWEEN '{from}' AND '{to}' GROUP BY 1 ORDER BY 1;

-- question: weak-signal-percentile
-- class: value
-- period: 3d..45d
-- Which stations have the worst 5th percentile of signal?
SELECT sensor, percentile_disc(0.05) WITHIN GROUP (ORDER BY rssi) AS p5 FROM readings WHERE ts >= '{from}' AND ts < '{to}' GROUP BY sensor ORDER BY p5, sensor LIMIT 30;

SELECT sensor, min(rssi) AS p5 FROM (SELECT sensor, rssi, cume_dist() OVER (PARTITION BY sensor ORDER BY rssi) AS c FROM readings WHERE ts >= '{from}' AND ts < '{to}') t WHERE c >= 0.05 GROUP BY sensor ORDER BY p5, sensor LIMIT 30;

-- question: calibrated-moisture
-- class: value
-- period: 7d..90d
-- What is the calibrated daily moisture at each depth in my field?
SELECT r.ts::date AS day, s.depth_cm, avg(r.moisture + s.moisture_offset) FROM readings r JOIN sensors s ON s.sensor = r.sensor WHERE r.field = {field} AND r.status = 'ok' AND r.moisture BETWEEN 0 AND 100 AND r.ts >= '{from_day}' AND r.ts < '{to_day}' GROUP BY 1, 2 ORDER BY 1, 2;

WITH c AS (SELECT ts, depth_cm, moisture + moisture_offset AS m FROM readings JOIN sensors USING (sensor) WHERE field = {field} AND status = 'ok' AND moisture >= 0) SELECT CAST(ts AS DATE) AS day, depth_cm, avg(m) FROM c WHERE ts >= '{from_day}' AND ts < '{to_day}' GROUP BY 1, 2 ORDER BY 1, 2;

-- question: fields-spared-frost
-- class: value
-- period: 7d..90d
-- Which fields escaped a hard frost?
SELECT f.field, f.name FROM fields f WHERE NOT EXISTS (SELECT 1 FROM readings r WHERE r.field = f.field AND r.air_temp < -4 AND r.ts >= '{from}' AND r.ts < '{to}') ORDER BY 1;

SELECT field, name FROM fields WHERE field NOT IN (SELECT field FROM readings WHERE air_temp < -4 AND field IS NOT NULL AND ts >= '{from}' AND ts < '{to}') ORDER BY 1;

-- question: chill-hours
-- class: value
-- period: 60d..180d
-- In how many hours did each field of a crop record between 0 and 7 °C?
SELECT r.field, count(DISTINCT date_trunc('hour', r.ts)) FROM readings r JOIN fields f ON f.field = r.field WHERE f.crop = '{crop}' AND r.air_temp BETWEEN 0 AND 7 AND r.ts >= '{from}' AND r.ts < '{to}' GROUP BY 1 ORDER BY 1;

SELECT field, count(*) FROM (SELECT field, date_trunc('hour', ts) FROM readings WHERE field IN (SELECT field FROM fields WHERE crop = '{crop}') AND air_temp >= 0 AND air_temp <= 7 AND ts >= '{from}' AND ts < '{to}' GROUP BY 1, 2) h GROUP BY 1 ORDER BY 1;

-- question: first-warm-soil
-- class: value
-- When did the shallow soil of each field first reach sowing temperature?
SELECT r.field, min(r.ts) FROM readings r JOIN sensors s ON s.sensor = r.sensor WHERE s.depth_cm = 10 AND r.soil_temp >= {8..12} AND r.soil_temp < 85 AND r.ts >= '2026-01-01' GROUP BY 1 ORDER BY 1;

SELECT DISTINCT ON (field) field, ts FROM readings WHERE sensor IN (SELECT sensor FROM sensors WHERE depth_cm = 10) AND soil_temp >= {8..12} AND soil_temp <> 85 AND ts >= '2026-01-01' ORDER BY field, ts;

-- question: stuck-stations
-- class: value
-- period: 2d..14d
-- Which stations showed one humidity only for a three-hour block?
SELECT sensor, date_bin(INTERVAL '3 hours', ts, TIMESTAMP '2000-01-01 00:00:00') AS block FROM readings WHERE ts >= '{from}' AND ts < '{to}' GROUP BY 1, 2 HAVING count(DISTINCT humidity) = 1 AND count(*) > 5 ORDER BY 1, 2;

SELECT sensor, block FROM (SELECT sensor, date_bin(INTERVAL '3 hours', ts, TIMESTAMP '2000-01-01 00:00:00') AS block, min(humidity) AS lo, max(humidity) AS hi, count(*) AS n FROM readings WHERE ts >= '{from}' AND ts < '{to}' GROUP BY 1, 2) t WHERE lo = hi AND n > 5 ORDER BY 1, 2;

-- question: waterlogged-by-soil
-- class: value
-- period: 14d..180d
-- How many stations on each soil were waterlogged each week?
SELECT f.soil, date_trunc('week', r.ts) AS week, count(DISTINCT r.sensor) FROM readings r JOIN fields f ON f.field = r.field WHERE r.moisture > {36.0..42.0} AND r.ts >= '{from}' AND r.ts < '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

WITH r AS (SELECT DISTINCT field, sensor, date_trunc('week', ts) AS week FROM readings WHERE moisture > {36.0..42.0} AND ts >= '{from}' AND ts < '{to}') SELECT f.soil, r.week, count(DISTINCT r.sensor) FROM r JOIN fields f ON f.field = r.field GROUP BY 1, 2 ORDER BY 1, 2;

-- question: temperature-heatmap
-- class: value
-- period: 7d..90d
-- Draw each day's histogram of air temperature over the farm.
SELECT date_trunc('day', ts) AS day, floor(air_temp) AS degree, count(*) FROM readings WHERE air_temp IS NOT NULL AND ts >= '{from}' AND ts < '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

SELECT date_bin(INTERVAL '1 day', ts, TIMESTAMP '2000-01-01 00:00:00') AS day, floor(air_temp) AS degree, count(air_temp) FROM readings WHERE ts BETWEEN '{from}' AND '{to}' GROUP BY 1, 2 HAVING count(air_temp) > 0 ORDER BY 1, 2;

-- question: gateway-high-cpu
-- class: value
-- period: 6h..24h
-- Show the moments when my gateway's CPU was high.
SELECT ts, value FROM metrics WHERE device = '{gateway}' AND metric = 'cpu_pct' AND value > {45..75} AND ts >= '{from}' AND ts < '{to}' ORDER BY ts;

SELECT m.ts, m.value FROM metrics m JOIN devices d ON d.device = m.device WHERE d.shed = {shed} AND m.metric = 'cpu_pct' AND m.value > {45..75} AND m.ts BETWEEN '{from}' AND '{to}' ORDER BY 1;

-- question: store-too-warm
-- class: value
-- period: 14d..180d
-- On which days was each store too warm?
SELECT device, ts::date AS day, count(*), max(value) FROM metrics WHERE metric = 'store_temp' AND value > {6.5..7.5} AND ts >= '{from_day}' AND ts < '{to_day}' GROUP BY 1, 2 ORDER BY 1, 2;

WITH warm AS (SELECT device, ts, value FROM metrics WHERE metric = 'store_temp' AND value > {6.5..7.5}) SELECT device, CAST(ts AS DATE) AS day, count(*), max(value) FROM warm WHERE ts::date >= '{from_day}' AND ts::date < '{to_day}' GROUP BY 1, 2 ORDER BY 1, 2;

-- question: machine-faults
-- class: value
-- Which machines have sent fault codes?
SELECT device, metric, count(*), max(ts) FROM metrics WHERE value = -999 GROUP BY 1, 2 ORDER BY 1, 2;

SELECT device, metric, count(*), max(ts) FROM metrics WHERE metric IN ('pressure_bar', 'ph', 'store_temp') AND value < -900 GROUP BY 1, 2 ORDER BY 1, 2;

-- question: strongest-gust
-- class: value
-- period: 7d..180d
-- When was the strongest gust at each weather station?
SELECT DISTINCT ON (device) device, ts, value FROM metrics WHERE metric = 'wind_ms' AND ts >= '{from}' AND ts < '{to}' ORDER BY device, value DESC, ts;

SELECT device, min(ts) AS ts, value FROM (SELECT device, ts, value, max(value) OVER (PARTITION BY device) AS top FROM metrics WHERE metric = 'wind_ms' AND ts >= '{from}' AND ts < '{to}') t WHERE value = top GROUP BY device, value ORDER BY device;

SELECT device, ts, value FROM metrics WHERE metric = 'wind_ms' AND ts >= '{from}' AND ts < '{to}' QUALIFY row_number() OVER (PARTITION BY device ORDER BY value DESC, ts) = 1 ORDER BY device;

-- question: co2-peaks
-- class: value
-- period: 7d..90d
-- What were the twenty highest CO2 readings?
SELECT ts, device, value FROM metrics WHERE metric = 'co2_ppm' AND ts >= '{from}' AND ts < '{to}' ORDER BY value DESC, ts, device LIMIT 20;

SELECT ts, device, value FROM (SELECT *, row_number() OVER (ORDER BY value DESC, ts, device) AS n FROM metrics WHERE metric = 'co2_ppm' AND ts BETWEEN '{from}' AND '{to}') t WHERE n <= 20 ORDER BY value DESC, ts, device;

-- question: median-working-pressure
-- class: value
-- period: 30d..180d
-- Is my pump's median working pressure drifting from week to week?
SELECT date_trunc('week', ts) AS week, percentile_cont(0.5) WITHIN GROUP (ORDER BY value) FROM metrics WHERE device = '{pump}' AND metric = 'pressure_bar' AND value > 1 AND ts >= '{from}' AND ts < '{to}' GROUP BY 1 ORDER BY 1;

SELECT date_trunc('week', ts) AS week, median(value) FROM metrics WHERE device = '{pump}' AND metric = 'pressure_bar' AND value > 1 AND ts BETWEEN '{from}' AND '{to}' GROUP BY week ORDER BY week;

-- question: lowest-battery-moment
-- class: value
-- period: 14d..180d
-- When was each battery in my field at its lowest?
SELECT DISTINCT ON (sensor) sensor, ts, battery FROM readings WHERE field = {field} AND ts >= '{from}' AND ts < '{to}' ORDER BY sensor, battery, ts;

SELECT sensor, ts, battery FROM (SELECT *, row_number() OVER (PARTITION BY sensor ORDER BY battery, ts) AS n FROM readings WHERE field = {field} AND ts BETWEEN '{from}' AND '{to}') t WHERE n = 1 ORDER BY sensor;

-- question: blight-hours
-- class: scan
-- period: 14d..120d
-- How many warm and humid hours did each potato field have?
SELECT f.name, count(DISTINCT date_trunc('hour', r.ts)) FROM readings r JOIN fields f ON f.field = r.field WHERE f.crop = 'potato' AND r.air_temp >= 10 AND r.humidity >= {75..90} AND r.ts >= '{from}' AND r.ts < '{to}' GROUP BY 1 ORDER BY 1;

WITH r AS (SELECT field, date_trunc('hour', ts) AS hour, bool_or(air_temp >= 10 AND humidity >= {75..90}) AS risk FROM readings WHERE ts >= '{from}' AND ts < '{to}' GROUP BY 1, 2) SELECT f.name, count(*) FROM r JOIN fields f ON f.field = r.field WHERE r.risk AND f.crop = 'potato' GROUP BY 1 ORDER BY 1;

-- question: rain-from-tips
-- class: scan
-- period: 7d..120d
-- How much rain did each gauge in my field catch each day, allowing for restarts?
WITH d AS (SELECT sensor, ts, rain_tips, lag(rain_tips) OVER (PARTITION BY sensor ORDER BY ts) AS prev FROM readings WHERE field = {field} AND ts >= '{from_day}' AND ts < '{to_day}') SELECT sensor, ts::date AS day, 0.2 * sum(CASE WHEN rain_tips >= prev THEN rain_tips - prev WHEN rain_tips < prev THEN rain_tips ELSE 0 END) AS mm FROM d GROUP BY 1, 2 ORDER BY 1, 2;

SELECT sensor, ts::date AS day, 0.2 * sum(CASE WHEN step < 0 THEN rain_tips ELSE coalesce(step, 0) END) AS mm FROM (SELECT sensor, ts, rain_tips, rain_tips - lag(rain_tips) OVER w AS step FROM readings WHERE field = {field} AND ts >= '{from_day}' AND ts < '{to_day}' WINDOW w AS (PARTITION BY sensor ORDER BY ts)) t GROUP BY 1, 2 ORDER BY 1, 2;

-- question: station-restarts
-- class: scan
-- period: 7d..90d
-- How often did each station restart?
SELECT sensor, count(*) FROM (SELECT sensor, rain_tips, lag(rain_tips) OVER (PARTITION BY sensor ORDER BY ts) AS prev FROM readings WHERE ts >= '{from}' AND ts < '{to}') t WHERE rain_tips < prev GROUP BY 1 ORDER BY 1;

WITH n AS (SELECT sensor, lead(rain_tips) OVER (PARTITION BY sensor ORDER BY ts) < rain_tips AS reset FROM readings WHERE ts >= '{from}' AND ts < '{to}') SELECT sensor, count(*) FROM n WHERE reset GROUP BY 1 ORDER BY 1;

-- question: station-outages
-- class: scan
-- When has this station ever been off the air for more than ten minutes?
SELECT prev, ts FROM (SELECT ts, lag(ts) OVER (ORDER BY ts) AS prev FROM readings WHERE sensor = '{sensor}') t WHERE ts - prev > INTERVAL '10 minutes' ORDER BY ts;

WITH g AS (SELECT ts, lead(ts) OVER (ORDER BY ts) AS next_ts FROM readings WHERE sensor = '{sensor}') SELECT ts, next_ts FROM g WHERE extract(epoch FROM next_ts - ts) > 600 ORDER BY ts;

-- question: time-weighted-moisture
-- class: scan
-- period: 7d..90d
-- What is the time-weighted moisture of each station in my field?
WITH s AS (SELECT sensor, moisture, extract(epoch FROM lead(ts) OVER (PARTITION BY sensor ORDER BY ts) - ts) AS dt FROM readings WHERE field = {field} AND moisture BETWEEN 0 AND 100 AND ts >= '{from}' AND ts < '{to}') SELECT sensor, sum(moisture * dt) / nullif(sum(dt), 0) FROM s GROUP BY 1 ORDER BY 1;

SELECT sensor, sum(prev * extract(epoch FROM ts - prev_ts)) / nullif(sum(extract(epoch FROM ts - prev_ts)), 0) FROM (SELECT sensor, ts, lag(ts) OVER w AS prev_ts, lag(moisture) OVER w AS prev FROM readings WHERE field = {field} AND moisture BETWEEN 0 AND 100 AND ts >= '{from}' AND ts < '{to}' WINDOW w AS (PARTITION BY sensor ORDER BY ts)) t GROUP BY 1 ORDER BY 1;

-- question: before-and-after-irrigation
-- class: scan
-- period: 14d..120d
-- What was my field's moisture in the six hours before and after each irrigation?
SELECT i.started, avg(r.moisture) FILTER (WHERE r.ts < i.started) AS before_pct, avg(r.moisture) FILTER (WHERE r.ts >= i.ended) AS after_pct FROM irrigations i JOIN readings r ON r.field = i.field AND r.ts >= i.started - INTERVAL '6 hours' AND r.ts < i.ended + INTERVAL '6 hours' WHERE i.field = {field} AND i.started >= '{from}' AND i.started < '{to}' AND r.moisture > 0 GROUP BY 1 ORDER BY 1;

SELECT i.started, (SELECT avg(moisture) FROM readings r WHERE r.field = i.field AND r.moisture > 0 AND r.ts >= i.started - INTERVAL '6 hours' AND r.ts < i.started) AS before_pct, (SELECT avg(moisture) FROM readings r WHERE r.field = i.field AND r.moisture > 0 AND r.ts >= i.ended AND r.ts < i.ended + INTERVAL '6 hours') AS after_pct FROM irrigations i WHERE i.field = {field} AND i.started >= '{from}' AND i.started < '{to}' ORDER BY 1;

-- question: drying-curve-by-soil
-- class: scan
-- period: 14d..60d
-- How does each soil dry in the three days after an irrigation?
SELECT f.soil, floor(extract(epoch FROM r.ts - i.ended) / 21600) AS quarter_day, avg(r.moisture) FROM readings r JOIN fields f ON f.field = r.field JOIN irrigations i ON i.field = r.field AND r.ts >= i.ended AND r.ts < i.ended + INTERVAL '3 days' WHERE r.moisture BETWEEN 0 AND 100 AND r.ts >= '{from}' AND r.ts < '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

WITH i AS (SELECT field, soil, ended FROM irrigations JOIN fields USING (field)) SELECT i.soil, floor(extract(epoch FROM r.ts - i.ended) / 21600) AS quarter_day, avg(r.moisture) FROM i, readings r WHERE r.field = i.field AND r.ts >= i.ended AND r.ts < i.ended + INTERVAL '72 hours' AND r.moisture >= 0 AND r.ts >= '{from}' AND r.ts < '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

-- question: moisture-outside-irrigation
-- class: scan
-- period: 7d..60d
-- What is the moisture of each field of a crop when it is not being irrigated?
SELECT r.field, avg(r.moisture) FROM readings r JOIN fields f ON f.field = r.field WHERE f.crop = '{crop}' AND r.moisture BETWEEN 0 AND 100 AND r.ts >= '{from}' AND r.ts < '{to}' AND NOT EXISTS (SELECT 1 FROM irrigations i WHERE i.field = r.field AND r.ts BETWEEN i.started AND i.ended) GROUP BY 1 ORDER BY 1;

SELECT r.field, avg(r.moisture) FROM readings r JOIN fields f ON f.field = r.field LEFT JOIN irrigations i ON i.field = r.field AND r.ts >= i.started AND r.ts <= i.ended WHERE i.field IS NULL AND f.crop = '{crop}' AND r.moisture BETWEEN 0 AND 100 AND r.ts >= '{from}' AND r.ts < '{to}' GROUP BY 1 ORDER BY 1;

-- question: reading-at-irrigation-start
-- class: scan
-- period: 14d..120d
-- What was the last moisture in my field before each irrigation began?
SELECT i.started, (SELECT r.moisture FROM readings r WHERE r.field = i.field AND r.moisture > 0 AND r.ts <= i.started AND r.ts > i.started - INTERVAL '12 hours' ORDER BY r.ts DESC, r.sensor LIMIT 1) AS moisture FROM irrigations i WHERE i.field = {field} AND i.started BETWEEN '{from}' AND '{to}' ORDER BY 1;

SELECT i.started, l.moisture FROM irrigations i LEFT JOIN LATERAL (SELECT r.moisture FROM readings r WHERE r.field = i.field AND r.moisture > 0 AND r.ts <= i.started AND r.ts > i.started - INTERVAL '12 hours' ORDER BY r.ts DESC, r.sensor LIMIT 1) l ON true WHERE i.field = {field} AND i.started BETWEEN '{from}' AND '{to}' ORDER BY 1;

-- question: battery-changes
-- class: scan
-- period: 30d..180d
-- When were batteries changed?
SELECT sensor, ts FROM (SELECT sensor, ts, battery - lag(battery) OVER (PARTITION BY sensor ORDER BY ts) AS rise FROM readings WHERE ts >= '{from}' AND ts < '{to}') t WHERE rise > 0.5 ORDER BY sensor, ts;

SELECT sensor, ts FROM readings WHERE ts >= '{from}' AND ts < '{to}' QUALIFY battery - lag(battery) OVER (PARTITION BY sensor ORDER BY ts) > 0.5 ORDER BY sensor, ts;

-- question: battery-drain-rate
-- class: scan
-- period: 7d..30d
-- How fast is each battery draining, in volts a day?
SELECT sensor, regr_slope(battery, extract(epoch FROM ts - TIMESTAMP '{from}') / 86400) FROM readings WHERE ts >= '{from}' AND ts < '{to}' GROUP BY 1 HAVING count(*) > 5 ORDER BY 1;

SELECT sensor, covar_pop(battery, days) / var_pop(days) FROM (SELECT sensor, battery, extract(epoch FROM ts - TIMESTAMP '{from}') / 86400 AS days FROM readings WHERE ts >= '{from}' AND ts < '{to}') t GROUP BY 1 HAVING count(*) > 5 ORDER BY 1;

-- question: breakdown-frequency
-- class: scan
-- period: 14d..90d
-- How often does each model go into a probe fault?
WITH r AS (SELECT sensor, status, lag(status) OVER (PARTITION BY sensor ORDER BY ts) AS prev FROM readings WHERE ts >= '{from}' AND ts < '{to}') SELECT s.model, count(*) FROM r JOIN sensors s ON s.sensor = r.sensor WHERE r.status = 'probe fault' AND r.prev <> 'probe fault' GROUP BY 1 ORDER BY 1;

SELECT model, count(*) FROM (SELECT s.model, r.status, lead(r.status) OVER (PARTITION BY r.sensor ORDER BY r.ts) AS next_status FROM readings r JOIN sensors s ON s.sensor = r.sensor WHERE r.ts >= '{from}' AND r.ts < '{to}') t WHERE status <> 'probe fault' AND next_status = 'probe fault' GROUP BY 1 ORDER BY 1;

-- question: duplicate-messages
-- class: scan
-- period: 1d..30d
-- How many messages arrived more than once each day?
SELECT ts::date AS day, count(*) FROM (SELECT sensor, ts FROM readings WHERE ts >= '{from}' AND ts < '{to}' GROUP BY sensor, ts HAVING count(*) > 1) d GROUP BY 1 ORDER BY 1;

SELECT ts::date AS day, count(*) FROM (SELECT ts, row_number() OVER (PARTITION BY sensor, ts) AS n FROM readings WHERE ts >= '{from}' AND ts < '{to}') d WHERE n = 2 GROUP BY 1 ORDER BY 1;

-- question: smoothed-trace
-- class: scan
-- period: 30m..2h
-- Plot this station's moisture with a ten-minute moving mean.
SELECT ts, moisture, avg(moisture) OVER (ORDER BY ts RANGE BETWEEN INTERVAL '10 minutes' PRECEDING AND CURRENT ROW) FROM readings WHERE sensor = '{sensor}' AND moisture BETWEEN 0 AND 100 AND ts >= '{from}' AND ts < '{to}' ORDER BY ts;

WITH r AS (SELECT ts, moisture FROM readings WHERE sensor = '{sensor}' AND moisture >= 0 AND ts >= '{from}' AND ts < '{to}') SELECT ts, moisture, avg(moisture) OVER w FROM r WINDOW w AS (ORDER BY ts RANGE INTERVAL '600 seconds' PRECEDING) ORDER BY ts;

-- question: moisture-salinity-correlation
-- class: scan
-- period: 14d..180d
-- How closely does conductivity follow moisture on each soil?
SELECT f.soil, corr(r.moisture, r.conductivity) FROM readings r JOIN fields f ON f.field = r.field WHERE r.moisture BETWEEN 0 AND 100 AND r.ts >= '{from}' AND r.ts < '{to}' GROUP BY 1 ORDER BY 1;

SELECT soil, covar_samp(moisture, conductivity) / (stddev(moisture) * stddev(conductivity)) FROM readings JOIN fields USING (field) WHERE moisture >= 0 AND conductivity IS NOT NULL AND ts >= '{from}' AND ts < '{to}' GROUP BY 1 ORDER BY 1;

-- question: wind-at-each-reading
-- class: scan
-- period: 1d..14d
-- How humid is this station at each wind speed, taking the last wind reported by my shed?
WITH u AS (SELECT ts, 0 AS src, value AS wind, NULL::float8 AS humidity FROM metrics WHERE device = '{weather}' AND metric = 'wind_ms' AND ts >= '{from}' AND ts < '{to}' UNION ALL SELECT ts, 1, NULL, humidity FROM readings WHERE sensor = '{sensor}' AND ts >= '{from}' AND ts < '{to}'), g AS (SELECT *, count(wind) OVER (ORDER BY ts, src) AS grp FROM u), c AS (SELECT src, humidity, max(wind) OVER (PARTITION BY grp) AS wind FROM g) SELECT floor(wind) AS ms, avg(humidity) FROM c WHERE src = 1 AND wind IS NOT NULL GROUP BY 1 ORDER BY 1;

SELECT floor(w.value) AS ms, avg(r.humidity) FROM (SELECT ts, humidity FROM readings WHERE sensor = '{sensor}' AND ts >= '{from}' AND ts < '{to}') r ASOF JOIN (SELECT ts, value FROM metrics WHERE device = '{weather}' AND metric = 'wind_ms' AND ts >= '{from}' AND ts < '{to}') w ON r.ts >= w.ts GROUP BY 1 ORDER BY 1;

-- question: pump-starts
-- class: scan
-- period: 7d..120d
-- How many times did each pump start?
SELECT device, count(*) FROM (SELECT device, value, lag(value) OVER (PARTITION BY device ORDER BY ts) AS prev FROM metrics WHERE metric = 'flow_lpm' AND ts >= '{from}' AND ts < '{to}') t WHERE value > 0 AND prev = 0 GROUP BY 1 ORDER BY 1;

WITH s AS (SELECT device, value > 0 AS running, lag(value > 0) OVER (PARTITION BY device ORDER BY ts) AS was FROM metrics WHERE metric = 'flow_lpm' AND ts >= '{from}' AND ts < '{to}') SELECT device, count(*) FROM s WHERE running AND NOT was GROUP BY 1 ORDER BY 1;

-- question: long-pump-runs
-- class: scan
-- period: 7d..60d
-- Which pump runs lasted more than an hour?
WITH a AS (SELECT device, ts, value, count(*) FILTER (WHERE value = 0) OVER (PARTITION BY device ORDER BY ts) AS run FROM metrics WHERE metric = 'flow_lpm' AND ts >= '{from}' AND ts < '{to}') SELECT device, min(ts) AS began, max(ts) AS ended FROM a WHERE value > 0 GROUP BY device, run HAVING max(ts) - min(ts) > INTERVAL '1 hour' ORDER BY 1, 2;

WITH a AS (SELECT device, ts, value, lag(value, 1, 0) OVER (PARTITION BY device ORDER BY ts) AS prev FROM metrics WHERE metric = 'flow_lpm' AND ts >= '{from}' AND ts < '{to}'), b AS (SELECT device, ts, sum(CASE WHEN prev = 0 THEN 1 ELSE 0 END) OVER (PARTITION BY device ORDER BY ts) AS run FROM a WHERE value > 0), c AS (SELECT device, min(ts) AS began, max(ts) AS ended FROM b GROUP BY device, run) SELECT * FROM c WHERE ended > began + INTERVAL '60 minutes' ORDER BY 1, 2;

-- question: store-with-door-open
-- class: scan
-- period: 7d..90d
-- How warm is my store with the door open and shut?
SELECT door, avg(temp) FROM (SELECT ts, max(CASE WHEN metric = 'door_open' THEN value END) AS door, max(CASE WHEN metric = 'store_temp' THEN value END) AS temp FROM metrics WHERE device = '{store}' AND ts >= '{from}' AND ts < '{to}' GROUP BY ts) t WHERE temp > -999 AND door IS NOT NULL GROUP BY 1 ORDER BY 1;

WITH d AS (SELECT DISTINCT ts, value FROM metrics WHERE device = '{store}' AND metric = 'door_open' AND ts >= '{from}' AND ts < '{to}'), t AS (SELECT DISTINCT ts, value FROM metrics WHERE device = '{store}' AND metric = 'store_temp' AND value <> -999 AND ts >= '{from}' AND ts < '{to}') SELECT d.value AS door, avg(t.value) FROM d JOIN t USING (ts) GROUP BY 1 ORDER BY 1;

-- question: gateway-reboots
-- class: scan
-- When has each gateway rebooted?
SELECT device, ts FROM (SELECT device, ts, value, lag(value) OVER (PARTITION BY device ORDER BY ts) AS prev FROM metrics WHERE metric = 'uptime_s' AND ts >= '2026-01-01' AND ts <= '{now}') t WHERE value < prev ORDER BY 1, 2;

WITH u AS (SELECT device, ts, value - lag(value) OVER (PARTITION BY device ORDER BY ts) AS step FROM metrics WHERE metric = 'uptime_s' AND ts BETWEEN '2026-01-01' AND '{now}') SELECT device, ts FROM u WHERE step < 0 ORDER BY device, ts;

-- question: tank-open-and-close
-- class: scan
-- period: 7d..90d
-- What level did each tank open and close each day at?
SELECT DISTINCT device, ts::date AS day, first_value(value) OVER w AS opened, last_value(value) OVER w AS closed FROM metrics WHERE metric = 'level_pct' AND ts >= '{from_day}' AND ts < '{to_day}' WINDOW w AS (PARTITION BY device, ts::date ORDER BY ts ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING) ORDER BY 1, 2;

SELECT device, ts::date AS day, first(value, ts) AS opened, last(value, ts) AS closed FROM metrics WHERE metric = 'level_pct' AND ts >= '{from_day}' AND ts < '{to_day}' GROUP BY 1, 2 ORDER BY 1, 2;
-- duckdb
SELECT device, ts::date AS day, arg_min(value, ts) AS opened, arg_max(value, ts) AS closed FROM metrics WHERE metric = 'level_pct' AND ts >= '{from_day}' AND ts < '{to_day}' GROUP BY 1, 2 ORDER BY 1, 2;

SELECT device, ts::date AS day, (array_agg(value ORDER BY ts))[1] AS opened, (array_agg(value ORDER BY ts DESC))[1] AS closed FROM metrics WHERE metric = 'level_pct' AND ts >= '{from_day}' AND ts < '{to_day}' GROUP BY 1, 2 ORDER BY 1, 2;

-- question: pumped-against-planned
-- class: scan
-- period: 14d..90d
-- How does the flow during each irrigation of my shed's fields compare with the plan?
SELECT i.field, i.started, i.mm * f.hectares * 10 AS planned_m3, avg(m.value) AS lpm FROM irrigations i JOIN fields f ON f.field = i.field JOIN devices d ON d.shed = f.shed AND d.kind = 'pump' JOIN metrics m ON m.device = d.device AND m.ts BETWEEN i.started AND i.ended WHERE f.shed = {shed} AND m.metric = 'flow_lpm' AND i.started BETWEEN '{from}' AND '{to}' GROUP BY 1, 2, 3 ORDER BY 1, 2;

WITH plan AS (SELECT field, started, ended, mm * hectares * 10 AS planned_m3 FROM irrigations JOIN fields USING (field) WHERE shed = {shed} AND started BETWEEN '{from}' AND '{to}') SELECT p.field, p.started, p.planned_m3, avg(m.value) AS lpm FROM plan p JOIN metrics m ON m.ts >= p.started AND m.ts <= p.ended WHERE m.device = '{pump}' AND m.metric = 'flow_lpm' GROUP BY 1, 2, 3 ORDER BY 1, 2;

-- question: longest-flat-line
-- class: scan
-- period: 3d..30d
-- What is the longest each station in my field has stayed on one soil temperature?
WITH a AS (SELECT sensor, ts, CASE WHEN soil_temp = lag(soil_temp) OVER (PARTITION BY sensor ORDER BY ts) THEN 0 ELSE 1 END AS changed FROM readings WHERE field = {field} AND ts >= '{from}' AND ts < '{to}'), b AS (SELECT sensor, ts, sum(changed) OVER (PARTITION BY sensor ORDER BY ts) AS run FROM a), c AS (SELECT sensor, extract(epoch FROM max(ts) - min(ts)) AS secs FROM b GROUP BY sensor, run) SELECT sensor, max(secs) FROM c GROUP BY 1 ORDER BY 1;

SELECT sensor, max(secs) FROM (SELECT sensor, extract(epoch FROM max(ts) - min(ts)) AS secs FROM (SELECT sensor, ts, soil_temp, dense_rank() OVER (PARTITION BY sensor ORDER BY ts) - dense_rank() OVER (PARTITION BY sensor, soil_temp ORDER BY ts) AS run FROM readings WHERE field = {field} AND ts >= '{from}' AND ts < '{to}') a GROUP BY sensor, soil_temp, run) b GROUP BY 1 ORDER BY 1;

-- question: station-against-neighbours
-- class: scan
-- period: 3d..30d
-- How far does each station in my field stray from the field's hourly mean?
WITH h AS (SELECT date_trunc('hour', ts) AS hour, avg(air_temp) AS t FROM readings WHERE field = {field} AND ts >= '{from}' AND ts < '{to}' GROUP BY 1) SELECT r.sensor, avg(abs(r.air_temp - h.t)) FROM readings r JOIN h ON h.hour = date_trunc('hour', r.ts) WHERE r.field = {field} AND r.ts >= '{from}' AND r.ts < '{to}' GROUP BY 1 ORDER BY 1;

SELECT sensor, avg(abs(diff)) FROM (SELECT sensor, air_temp - avg(air_temp) OVER (PARTITION BY date_trunc('hour', ts)) AS diff FROM readings WHERE field = {field} AND ts >= '{from}' AND ts < '{to}') t GROUP BY 1 ORDER BY 1;

-- question: net-moisture-change
-- class: scan
-- period: 2d..30d
-- How much moisture did each station gain or lose over the period?
WITH a AS (SELECT DISTINCT ON (sensor) sensor, moisture FROM readings WHERE moisture BETWEEN 0 AND 100 AND ts >= '{from}' AND ts < '{to}' ORDER BY sensor, ts), b AS (SELECT DISTINCT ON (sensor) sensor, moisture FROM readings WHERE moisture BETWEEN 0 AND 100 AND ts >= '{from}' AND ts < '{to}' ORDER BY sensor, ts DESC) SELECT sensor, b.moisture - a.moisture AS change FROM a JOIN b USING (sensor) ORDER BY sensor;

SELECT sensor, arg_max(moisture, ts) - arg_min(moisture, ts) AS change FROM readings WHERE moisture BETWEEN 0 AND 100 AND ts >= '{from}' AND ts < '{to}' GROUP BY 1 ORDER BY 1;

-- question: still-frost-hours
-- class: scan
-- period: 30d..180d
-- In how many hours did each field freeze while the wind at its shed stayed light?
WITH r AS (SELECT field, date_trunc('hour', ts) AS hour FROM readings WHERE air_temp < 0 AND ts >= '{from}' AND ts < '{to}' GROUP BY 1, 2), w AS (SELECT d.shed, date_trunc('hour', m.ts) AS hour FROM metrics m JOIN devices d ON d.device = m.device WHERE m.metric = 'wind_ms' AND m.ts >= '{from}' AND m.ts < '{to}' GROUP BY 1, 2 HAVING max(m.value) < 5) SELECT f.name, count(*) FROM r JOIN fields f ON f.field = r.field JOIN w ON w.shed = f.shed AND w.hour = r.hour GROUP BY 1 ORDER BY 1;

SELECT f.name, count(DISTINCT date_trunc('hour', r.ts)) FROM readings r JOIN fields f ON f.field = r.field WHERE r.air_temp < 0 AND r.ts >= '{from}' AND r.ts < '{to}' AND (f.shed, date_trunc('hour', r.ts)) IN (SELECT d.shed, date_trunc('hour', m.ts) FROM metrics m JOIN devices d ON d.device = m.device WHERE m.metric = 'wind_ms' AND m.ts >= '{from}' AND m.ts < '{to}' GROUP BY 1, 2 HAVING max(m.value) < 5) GROUP BY 1 ORDER BY 1;

-- question: station-moves
-- class: scan
-- period: 30d..180d
-- When did stations move, from which field to which?
SELECT sensor, ts, prev, field FROM (SELECT sensor, ts, field, lag(field) OVER (PARTITION BY sensor ORDER BY ts) AS prev FROM readings WHERE ts >= '{from}' AND ts < '{to}') t WHERE field <> prev ORDER BY 1, 2;

WITH stays AS (SELECT sensor, field, min(ts) AS ts FROM readings WHERE ts >= '{from}' AND ts < '{to}' GROUP BY 1, 2), m AS (SELECT sensor, ts, lag(field) OVER (PARTITION BY sensor ORDER BY ts) AS prev, field FROM stays) SELECT * FROM m WHERE prev <> field ORDER BY 1, 2;
