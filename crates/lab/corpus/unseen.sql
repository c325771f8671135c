-- See README.md for the schemas, the format and the rules.

-- question: station-right-now
-- class: look-up
-- What did this station last report?
SELECT ts, moisture, soil_temp, battery, status FROM readings WHERE sensor = '{sensor}' AND ts <= '{now}' ORDER BY ts DESC LIMIT 1;

SELECT DISTINCT ts, moisture, soil_temp, battery, status FROM readings WHERE sensor = '{sensor}' AND ts = (SELECT max(ts) FROM readings WHERE sensor = '{sensor}' AND ts <= '{now}');

-- question: silent-stations
-- class: look-up
-- Which stations have said nothing for six hours?
SELECT sensor, max(ts) AS last_seen FROM readings WHERE ts <= '{now}' GROUP BY sensor HAVING max(ts) < TIMESTAMP '{now}' - INTERVAL '6 hours' ORDER BY sensor;

WITH seen AS (SELECT sensor, max(ts) AS last_seen FROM readings WHERE ts <= '{now}' GROUP BY 1) SELECT * FROM seen WHERE last_seen + INTERVAL '6 hours' < '{now}' ORDER BY 1;

-- question: registered-but-unheard
-- class: look-up
-- Which registered stations sent nothing in the last day?
SELECT s.sensor, s.model FROM sensors s WHERE NOT EXISTS (SELECT 1 FROM readings r WHERE r.sensor = s.sensor AND r.ts > TIMESTAMP '{now}' - INTERVAL '1 day' AND r.ts <= '{now}') ORDER BY 1;

SELECT sensor, model FROM sensors WHERE sensor NOT IN (SELECT sensor FROM readings WHERE ts <= '{now}' AND ts > '{now}'::timestamp - interval '1 day') ORDER BY sensor;

SELECT s.sensor, s.model FROM sensors s LEFT JOIN (SELECT DISTINCT sensor FROM readings WHERE ts > TIMESTAMP '{now}' - INTERVAL '24 hours' AND ts <= '{now}') r ON r.sensor = s.sensor WHERE r.sensor IS NULL ORDER BY 1;

-- question: station-raw-rows
-- class: look-up
-- period: 2m..15m
-- Show everything this station sent in these minutes.
SELECT * FROM readings WHERE sensor = '{sensor}' AND ts >= '{from}' AND ts < '{to}' ORDER BY ts;

SELECT ts, field, sensor, moisture, soil_temp, air_temp, humidity, conductivity, battery, rain_tips, rssi, status FROM readings WHERE ts BETWEEN '{from}' AND '{to}' AND sensor IN ('{sensor}') ORDER BY ts ASC;

-- question: station-live-panel
-- class: look-up
-- Plot this station's last ten minutes.
SELECT ts AS "time", moisture, soil_temp FROM readings WHERE sensor = '{sensor}' AND ts > TIMESTAMP '{now}' - INTERVAL '10 minutes' AND ts <= '{now}' ORDER BY 1;

SELECT ts, moisture, soil_temp FROM readings WHERE ts BETWEEN '{now}'::timestamp - interval '600 seconds' AND '{now}' AND sensor = '{sensor}' ORDER BY ts;

-- question: last-heard-by-field
-- class: look-up
-- When did we last hear from each field?
SELECT field, max(ts) AS last_seen FROM readings WHERE field IS NOT NULL GROUP BY 1 ORDER BY 1;

SELECT DISTINCT ON (field) field, ts AS last_seen FROM readings WHERE field IS NOT NULL ORDER BY field, ts DESC;

-- question: service-round-list
-- class: look-up
-- For the stations served by my shed, what are the model, battery and signal now?
SELECT DISTINCT ON (r.sensor) r.sensor, s.model, f.name, r.battery, r.rssi FROM readings r JOIN fields f ON f.field = r.field JOIN sensors s ON s.sensor = r.sensor WHERE f.shed = {shed} AND r.ts > TIMESTAMP '{now}' - INTERVAL '3 days' AND r.ts <= '{now}' ORDER BY r.sensor, r.ts DESC;

WITH l AS (SELECT sensor, max(ts) AS ts FROM readings WHERE ts <= '{now}' AND ts > '{now}'::timestamp - interval '3 days' AND field IN (SELECT field FROM fields WHERE shed = {shed}) GROUP BY 1) SELECT DISTINCT r.sensor, s.model, f.name, r.battery, r.rssi FROM l JOIN readings r ON r.sensor = l.sensor AND r.ts = l.ts JOIN fields f ON f.field = r.field JOIN sensors s ON s.sensor = r.sensor ORDER BY 1;

-- question: longest-unheard
-- class: look-up
-- Which twenty stations have been quiet longest?
SELECT sensor, max(ts) AS last_seen FROM readings WHERE ts <= '{now}' GROUP BY sensor ORDER BY last_seen, sensor LIMIT 20;

SELECT * FROM (SELECT DISTINCT ON (sensor) sensor, ts AS last_seen FROM readings WHERE ts <= '{now}' ORDER BY sensor, ts DESC) l ORDER BY last_seen, sensor LIMIT 20;

-- question: shed-overview
-- class: look-up
-- What do the machines of my shed show now?
SELECT DISTINCT ON (m.device, m.metric) m.device, m.metric, m.value FROM metrics m JOIN devices d ON d.device = m.device WHERE d.shed = {shed} AND m.ts > TIMESTAMP '{now}' - INTERVAL '12 hours' AND m.ts <= '{now}' ORDER BY m.device, m.metric, m.ts DESC;

SELECT device, metric, value FROM (SELECT *, row_number() OVER (PARTITION BY device, metric ORDER BY ts DESC) AS rn FROM metrics WHERE device IN ('{pump}', '{tank}', '{weather}', '{store}', '{gateway}') AND ts <= '{now}' AND ts > '{now}'::timestamp - interval '12 hours') t WHERE rn = 1 ORDER BY 1, 2;

-- question: gateway-uptimes
-- class: look-up
-- How long has each gateway been up?
SELECT DISTINCT ON (device) device, value / 3600.0 AS hours_up FROM metrics WHERE metric = 'uptime_s' AND ts > TIMESTAMP '{now}' - INTERVAL '1 day' AND ts <= '{now}' ORDER BY device, ts DESC;

SELECT device, value / 3600.0 AS hours_up FROM (SELECT *, row_number() OVER (PARTITION BY device ORDER BY ts DESC) AS rn FROM metrics WHERE device LIKE 'gateway-%' AND metric = 'uptime_s' AND ts <= '{now}' AND ts > '{now}'::timestamp - interval '1 day') t WHERE rn = 1 ORDER BY 1;

-- question: eight-stations-five-peaks
-- class: routine
-- period: 1h..12h
-- What were the peaks of five measures over eight stations, every five minutes?
SELECT date_bin(INTERVAL '5 minutes', ts, TIMESTAMP '2000-01-01 00:00:00') AS t, max(moisture), max(soil_temp), max(air_temp), max(humidity), max(conductivity) FROM readings WHERE sensor IN ('{sensor}', '{other_sensor}', 'sensor-0112', 'sensor-0487', 'sensor-0903', 'sensor-1350', 'sensor-1777', 'sensor-2301') AND ts >= '{from}' AND ts < '{to}' GROUP BY 1 ORDER BY 1;

SELECT time_bucket(INTERVAL '5 minutes', ts) AS t, max(moisture), max(soil_temp), max(air_temp), max(humidity), max(conductivity) FROM readings WHERE sensor = ANY (ARRAY['{sensor}', '{other_sensor}', 'sensor-0112', 'sensor-0487', 'sensor-0903', 'sensor-1350', 'sensor-1777', 'sensor-2301']) AND ts >= '{from}' AND ts < '{to}' GROUP BY t ORDER BY t;

-- question: degree-day-curve
-- class: routine
-- Plot my field's degree days above 5 °C since New Year.
SELECT ts::date AS day, sum(greatest((min(air_temp) + max(air_temp)) / 2 - 5, 0)) OVER (ORDER BY ts::date) AS gdd FROM readings WHERE field = {field} AND ts >= '2026-01-01' AND ts <= '{now}' GROUP BY ts::date ORDER BY 1;

WITH daily AS (SELECT CAST(ts AS DATE) AS day, min(air_temp) AS lo, max(air_temp) AS hi FROM readings WHERE field = {field} AND ts BETWEEN '2026-01-01' AND '{now}' GROUP BY 1) SELECT day, sum(greatest((lo + hi) / 2 - 5, 0)) OVER (ORDER BY day ROWS UNBOUNDED PRECEDING) AS gdd FROM daily ORDER BY day;

-- question: rows-per-day
-- class: routine
-- How many readings do we hold for each day?
SELECT ts::date AS day, count(*) FROM readings GROUP BY 1 ORDER BY 1;

SELECT CAST(date_trunc('day', ts) AS DATE) AS day, count(1) AS readings FROM readings GROUP BY day ORDER BY day;

-- question: salinity-by-depth
-- class: routine
-- period: 14d..120d
-- How did conductivity move at each depth in my field?
SELECT date_trunc('day', r.ts) AS day, s.depth_cm, avg(r.conductivity) FROM readings r JOIN sensors s ON s.sensor = r.sensor WHERE r.field = {field} AND r.ts >= '{from}' AND r.ts < '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

WITH mine AS (SELECT * FROM readings WHERE field = {field} AND ts >= '{from}' AND ts < '{to}') SELECT date_bin(INTERVAL '1 day', ts, TIMESTAMP '2000-01-01 00:00:00') AS day, depth_cm, avg(conductivity) FROM mine JOIN sensors USING (sensor) GROUP BY 1, 2 ORDER BY 1, 2;

-- question: two-fields-side-by-side
-- class: routine
-- period: 3d..60d
-- How does my field's hourly temperature compare with another's?
SELECT date_trunc('hour', ts) AS hour, avg(air_temp) FILTER (WHERE field = {field}) AS mine, avg(air_temp) FILTER (WHERE field = {other_field}) AS theirs FROM readings WHERE field IN ({field}, {other_field}) AND ts >= '{from}' AND ts < '{to}' GROUP BY 1 ORDER BY 1;

SELECT date_trunc('hour', ts) AS hour, avg(CASE WHEN field = {field} THEN air_temp END) AS mine, avg(CASE WHEN field = {other_field} THEN air_temp END) AS theirs FROM readings WHERE (field = {field} OR field = {other_field}) AND ts BETWEEN '{from}' AND '{to}' GROUP BY 1 ORDER BY 1;

-- question: completeness-by-station
-- class: routine
-- period: 7d..90d
-- What share of each station's readings has a moisture value?
SELECT sensor, count(*) AS n, 100.0 * count(moisture)::float8 / count(*) AS pct FROM readings WHERE ts >= '{from}' AND ts < '{to}' GROUP BY 1 ORDER BY 1;

SELECT sensor, n, 100.0 * filled::float8 / n AS pct FROM (SELECT sensor, count(*) AS n, count(moisture) AS filled FROM readings WHERE ts BETWEEN '{from}' AND '{to}' GROUP BY sensor) t ORDER BY sensor;

-- question: chattiest-stations
-- class: routine
-- period: 1d..30d
-- Which stations send most?
SELECT sensor, count(*) AS n FROM readings WHERE ts >= '{from}' AND ts < '{to}' GROUP BY sensor ORDER BY n DESC, sensor LIMIT 25;

SELECT sensor, n FROM (SELECT sensor, count(*) AS n, row_number() OVER (ORDER BY count(*) DESC, sensor) AS pos FROM readings WHERE ts >= '{from}' AND ts < '{to}' GROUP BY sensor) t WHERE pos <= 25 ORDER BY n DESC, sensor;

-- question: station-life-history
-- class: routine
-- Plot this station's battery and signal over its whole life.
SELECT date_trunc('day', ts) AS day, avg(battery), min(battery), avg(rssi) FROM readings WHERE sensor = '{sensor}' GROUP BY 1 ORDER BY 1;

SELECT date_bin(INTERVAL '24 hours', ts, TIMESTAMP '2000-01-01 00:00:00') AS day, avg(battery), min(battery), avg(rssi) FROM readings WHERE sensor = '{sensor}' GROUP BY day ORDER BY day;

-- question: week-on-week
-- class: routine
-- How does each field's temperature this week compare with last week's?
SELECT field, avg(air_temp) FILTER (WHERE ts > TIMESTAMP '{now}' - INTERVAL '7 days') AS this_week, avg(air_temp) FILTER (WHERE ts <= TIMESTAMP '{now}' - INTERVAL '7 days') AS last_week FROM readings WHERE ts > TIMESTAMP '{now}' - INTERVAL '14 days' AND ts <= '{now}' AND field IS NOT NULL GROUP BY 1 ORDER BY 1;

WITH a AS (SELECT field, avg(air_temp) AS t FROM readings WHERE ts > TIMESTAMP '{now}' - INTERVAL '7 days' AND ts <= '{now}' GROUP BY 1), b AS (SELECT field, avg(air_temp) AS t FROM readings WHERE ts > TIMESTAMP '{now}' - INTERVAL '14 days' AND ts <= TIMESTAMP '{now}' - INTERVAL '7 days' GROUP BY 1) SELECT a.field, a.t AS this_week, b.t AS last_week FROM a LEFT JOIN b ON b.field = a.field WHERE a.field IS NOT NULL ORDER BY 1;

-- question: impossible-dates
-- class: routine
-- Which stations have sent impossible dates?
SELECT sensor, count(*) FROM readings WHERE ts < '2026-01-01' OR ts >= '2027-01-01' GROUP BY 1 ORDER BY 1;

SELECT sensor, count(*) FROM readings WHERE extract(year FROM ts) <> 2026 GROUP BY 1 ORDER BY 1;

-- question: daily-activity-by-model
-- class: routine
-- period: 7d..45d
-- For how many hours a day is a station of each model reporting?
WITH r AS (SELECT sensor, date_trunc('hour', ts) AS hour FROM readings WHERE ts >= '{from_day}' AND ts < '{to_day}' GROUP BY 1, 2), d AS (SELECT s.model, r.sensor, r.hour::date AS day, count(*) AS hours FROM r JOIN sensors s ON s.sensor = r.sensor GROUP BY 1, 2, 3) SELECT model, day, avg(hours) FROM d GROUP BY 1, 2 ORDER BY 1, 2;

SELECT model, day, avg(hours) FROM (SELECT s.model, r.sensor, r.ts::date AS day, count(DISTINCT date_trunc('hour', r.ts)) AS hours FROM readings r JOIN sensors s ON s.sensor = r.sensor WHERE r.ts >= '{from_day}' AND r.ts < '{to_day}' GROUP BY 1, 2, 3) d GROUP BY 1, 2 ORDER BY 1, 2;

-- question: field-daily-heatmap
-- class: routine
-- period: 30d..180d
-- Draw a heat map of daily humidity, field by field.
SELECT date_trunc('day', ts) AS day, field, avg(humidity), stddev(humidity) FROM readings WHERE ts >= '{from}' AND ts < '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

SELECT time_bucket(INTERVAL '1 day', ts) AS day, field, avg(humidity), stddev_samp(humidity) FROM readings WHERE ts BETWEEN '{from}' AND '{to}' GROUP BY day, field ORDER BY day, field;

-- question: gateway-cpu-panel
-- class: routine
-- period: 1h..24h
-- Plot my gateway's peak CPU each minute.
SELECT date_trunc('minute', ts) AS minute, max(value) FROM metrics WHERE device = '{gateway}' AND metric = 'cpu_pct' AND ts >= '{from}' AND ts < '{to}' GROUP BY 1 ORDER BY 1;

SELECT to_timestamp(floor(extract(epoch FROM ts) / 60) * 60) AS minute, max(value) FROM metrics WHERE ts BETWEEN '{from}' AND '{to}' AND metric = 'cpu_pct' AND device = '{gateway}' GROUP BY 1 ORDER BY 1;

-- question: daily-sunshine
-- class: routine
-- period: 30d..180d
-- How much sun fell on each shed each local day, in MJ per square metre?
SELECT d.shed, (m.ts AT TIME ZONE 'Europe/London')::date AS day, avg(m.value) * 0.0864 AS mj FROM metrics m JOIN devices d ON d.device = m.device WHERE m.metric = 'solar_wm2' AND m.ts >= '{from}' AND m.ts < '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

WITH m AS (SELECT device, date_trunc('day', ts AT TIME ZONE 'Europe/London')::date AS day, avg(value) AS w FROM metrics WHERE metric = 'solar_wm2' AND ts >= '{from}' AND ts < '{to}' GROUP BY 1, 2) SELECT d.shed, m.day, m.w * 0.0864 AS mj FROM m JOIN devices d ON d.device = m.device ORDER BY 1, 2;

-- question: metric-inventory
-- class: routine
-- What metrics do we have, how many rows of each, and in what range?
SELECT metric, count(*), min(value), max(value) FROM metrics GROUP BY 1 ORDER BY 1;

SELECT metric, sum(n)::bigint, min(lo), max(hi) FROM (SELECT device, metric, count(*) AS n, min(value) AS lo, max(value) AS hi FROM metrics GROUP BY 1, 2) t GROUP BY 1 ORDER BY 1;

-- question: machine-messages-by-kind
-- class: routine
-- period: 7d..180d
-- How many rows does each kind of machine send each day?
SELECT d.kind, date_trunc('day', m.ts) AS day, count(*) FROM metrics m JOIN devices d ON d.device = m.device WHERE m.ts >= '{from}' AND m.ts < '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

SELECT split_part(device, '-', 1) AS kind, date_trunc('day', ts) AS day, count(*) FROM metrics WHERE ts >= '{from}' AND ts < '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

-- question: device-picker
-- class: routine
-- Which machines and metrics can the dashboard offer?
SELECT DISTINCT device, metric FROM metrics ORDER BY 1, 2;

SELECT device, metric FROM metrics GROUP BY device, metric ORDER BY device, metric;

-- question: frost-report
-- class: value
-- period: 30d..180d
-- Which fields had frost, first and last when, and how hard?
SELECT field, min(ts), max(ts), min(air_temp), count(*) FROM readings WHERE air_temp < 0 AND ts >= '{from}' AND ts < '{to}' GROUP BY 1 ORDER BY 1;

WITH frost AS (SELECT * FROM readings WHERE air_temp < 0) SELECT field, min(ts), max(ts), min(air_temp), count(*) FROM frost WHERE ts BETWEEN '{from}' AND '{to}' GROUP BY 1 ORDER BY 1;

-- question: coldest-moment-by-field
-- class: value
-- period: 7d..180d
-- When was each field at its coldest?
SELECT DISTINCT ON (field) field, ts, air_temp FROM readings WHERE ts >= '{from}' AND ts < '{to}' AND air_temp IS NOT NULL AND field IS NOT NULL ORDER BY field, air_temp, ts;

WITH lo AS (SELECT field, min(air_temp) AS t FROM readings WHERE ts >= '{from}' AND ts < '{to}' GROUP BY field) SELECT r.field, min(r.ts) AS ts, lo.t AS air_temp FROM readings r JOIN lo ON lo.field = r.field AND lo.t = r.air_temp WHERE r.ts >= '{from}' AND r.ts < '{to}' GROUP BY r.field, lo.t ORDER BY 1;

SELECT field, ts, air_temp FROM (SELECT field, ts, air_temp, row_number() OVER (PARTITION BY field ORDER BY air_temp, ts) AS rn FROM readings WHERE ts >= '{from}' AND ts < '{to}' AND air_temp IS NOT NULL AND field IS NOT NULL) t WHERE rn = 1 ORDER BY field;

-- question: time-of-daily-high
-- class: value
-- period: 7d..90d
-- At what time did my field reach each day's high?
SELECT DISTINCT ON (ts::date) ts::date AS day, ts, air_temp FROM readings WHERE field = {field} AND ts >= '{from_day}' AND ts < '{to_day}' AND air_temp IS NOT NULL ORDER BY ts::date, air_temp DESC, ts;

SELECT ts::date AS day, ts, air_temp FROM readings WHERE field = {field} AND ts >= '{from_day}' AND ts < '{to_day}' AND air_temp IS NOT NULL QUALIFY row_number() OVER (PARTITION BY ts::date ORDER BY air_temp DESC, ts) = 1 ORDER BY 1;

-- question: hottest-ever
-- class: value
-- What are the ten hottest readings on record?
SELECT ts, sensor, air_temp FROM readings WHERE air_temp IS NOT NULL ORDER BY air_temp DESC, ts, sensor LIMIT 10;

SELECT ts, sensor, air_temp FROM readings ORDER BY air_temp DESC NULLS LAST, ts, sensor FETCH FIRST 10 ROWS ONLY;

-- question: latest-faults
-- class: value
-- What are the fifty latest probe faults?
SELECT ts, sensor, field FROM readings WHERE status = 'probe fault' AND ts <= '{now}' ORDER BY ts DESC, sensor LIMIT 50;

WITH faults AS (SELECT ts, sensor, field FROM readings WHERE status LIKE '%fault%') SELECT * FROM faults WHERE ts <= '{now}' ORDER BY ts DESC, sensor LIMIT 50;

-- question: stations-reporting-daily
-- class: value
-- period: 14d..180d
-- How many different stations reported each day?
SELECT ts::date AS day, count(DISTINCT sensor) FROM readings WHERE ts >= '{from_day}' AND ts < '{to_day}' GROUP BY 1 ORDER BY 1;

SELECT day, count(*) FROM (SELECT DISTINCT CAST(ts AS DATE) AS day, sensor FROM readings WHERE ts >= '{from_day}' AND ts < '{to_day}') t GROUP BY 1 ORDER BY 1;

-- question: station-humid-rows
-- class: value
-- period: 6h..24h
-- Show this station's readings with high humidity.
SELECT * FROM readings WHERE sensor = '{sensor}' AND humidity > {65.0..80.0} AND ts >= '{from}' AND ts < '{to}' ORDER BY ts;

SELECT * FROM (SELECT * FROM readings WHERE ts BETWEEN '{from}' AND '{to}' AND sensor = '{sensor}') t WHERE humidity > {65.0..80.0} ORDER BY ts;

-- question: battery-quartiles
-- class: value
-- period: 2d..60d
-- What are the quartiles of battery voltage for each model?
SELECT s.model, percentile_cont(0.25) WITHIN GROUP (ORDER BY r.battery), percentile_cont(0.5) WITHIN GROUP (ORDER BY r.battery), percentile_cont(0.75) WITHIN GROUP (ORDER BY r.battery) FROM readings r JOIN sensors s ON s.sensor = r.sensor WHERE r.ts >= '{from}' AND r.ts < '{to}' GROUP BY 1 ORDER BY 1;

SELECT model, q[1], q[2], q[3] FROM (SELECT model, percentile_cont(ARRAY[0.25, 0.5, 0.75]) WITHIN GROUP (ORDER BY battery) AS q FROM readings JOIN sensors USING (sensor) WHERE ts >= '{from}' AND ts < '{to}' GROUP BY model) t ORDER BY model;

-- question: data-quality-summary
-- class: value
-- period: 14d..180d
-- How many missing and faulty values were there each week?
SELECT date_trunc('week', ts) AS week, count(*), count(*) FILTER (WHERE moisture IS NULL), count(*) FILTER (WHERE moisture = -999), count(*) FILTER (WHERE soil_temp IN (85, -127)), count(*) FILTER (WHERE air_temp IS NULL) FROM readings WHERE ts >= '{from}' AND ts < '{to}' GROUP BY 1 ORDER BY 1;

SELECT date_trunc('week', ts) AS week, count(*), count(*) - count(moisture), count(CASE WHEN moisture = -999 THEN 1 END), count(CASE WHEN soil_temp NOT BETWEEN -40 AND 60 THEN 1 END), count(*) - count(air_temp) FROM readings WHERE ts BETWEEN '{from}' AND '{to}' GROUP BY 1 ORDER BY 1;

-- question: dry-alert
-- class: value
-- Which fields had dry readings in the last hour?
SELECT f.name, count(*), min(r.moisture) FROM readings r JOIN fields f ON f.field = r.field WHERE r.moisture BETWEEN 0 AND {20.0..26.0} AND r.ts > TIMESTAMP '{now}' - INTERVAL '1 hour' AND r.ts <= '{now}' GROUP BY 1 ORDER BY 1;

SELECT f.name, t.n, t.lo FROM (SELECT field, count(*) AS n, min(moisture) AS lo FROM readings WHERE moisture >= 0 AND moisture <= {20.0..26.0} AND ts <= '{now}' AND ts > '{now}'::timestamp - interval '60 minutes' GROUP BY 1) t JOIN fields f USING (field) ORDER BY 1;

-- question: cpu-p95
-- class: value
-- period: 7d..90d
-- What is each gateway's 95th percentile of CPU?
SELECT device, percentile_cont(0.95) WITHIN GROUP (ORDER BY value) FROM metrics WHERE metric = 'cpu_pct' AND ts >= '{from}' AND ts < '{to}' GROUP BY 1 ORDER BY 1;

SELECT device, percentile_cont(0.95) WITHIN GROUP (ORDER BY value) FILTER (WHERE metric = 'cpu_pct') FROM metrics WHERE device LIKE 'gateway-%' AND ts BETWEEN '{from}' AND '{to}' GROUP BY 1 ORDER BY 1;

-- question: pump-duty
-- class: value
-- period: 14d..180d
-- What share of the time does each pump run, and at what flow?
SELECT device, avg(CASE WHEN value > 0 THEN 1.0 ELSE 0.0 END) AS duty, avg(CASE WHEN value > 0 THEN value END) AS flow FROM metrics WHERE metric = 'flow_lpm' AND ts >= '{from}' AND ts < '{to}' GROUP BY 1 ORDER BY 1;

SELECT device, (count(*) FILTER (WHERE value > 0))::float8 / count(*) AS duty, avg(nullif(value, 0)) AS flow FROM metrics WHERE metric = 'flow_lpm' AND ts BETWEEN '{from}' AND '{to}' GROUP BY 1 ORDER BY 1;

-- question: tank-ph-valid
-- class: value
-- period: 14d..120d
-- What was each tank's weekly pH, without faults?
SELECT device, date_trunc('week', ts) AS week, min(value), avg(value), max(value) FROM metrics WHERE metric = 'ph' AND value BETWEEN 0 AND 14 AND ts >= '{from}' AND ts < '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

SELECT device, date_trunc('week', ts) AS week, min(nullif(value, -999)), avg(nullif(value, -999)), max(nullif(value, -999)) FROM metrics WHERE metric = 'ph' AND ts >= '{from}' AND ts < '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

-- question: wind-histogram
-- class: value
-- period: 30d..180d
-- How is the wind at my shed distributed?
SELECT floor(value) AS ms, count(*) AS n, count(*)::float8 / sum(count(*)) OVER () AS share FROM metrics WHERE device = '{weather}' AND metric = 'wind_ms' AND ts >= '{from}' AND ts < '{to}' GROUP BY 1 ORDER BY 1;

WITH w AS (SELECT floor(value) AS ms FROM metrics WHERE device = '{weather}' AND metric = 'wind_ms' AND ts >= '{from}' AND ts < '{to}') SELECT ms, count(*) AS n, count(*)::float8 / (SELECT count(*) FROM w) AS share FROM w GROUP BY 1 ORDER BY 1;

-- question: night-frost-by-crop
-- class: value
-- period: 30d..180d
-- How many stations under each crop froze in the small hours, night by night?
SELECT f.crop, (r.ts AT TIME ZONE 'Europe/London')::date AS night, count(DISTINCT r.sensor), min(r.air_temp) FROM readings r JOIN fields f ON f.field = r.field WHERE r.air_temp < 0 AND extract(hour FROM r.ts AT TIME ZONE 'Europe/London') < 6 AND r.ts >= '{from}' AND r.ts < '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

WITH r AS (SELECT ts AT TIME ZONE 'Europe/London' AS t, field, sensor, air_temp FROM readings WHERE air_temp < 0 AND ts >= '{from}' AND ts < '{to}') SELECT f.crop, r.t::date AS night, count(DISTINCT r.sensor), min(r.air_temp) FROM r JOIN fields f ON f.field = r.field WHERE date_part('hour', r.t) BETWEEN 0 AND 5 GROUP BY 1, 2 ORDER BY 1, 2;

-- question: vapour-pressure-deficit
-- class: scan
-- period: 7d..120d
-- What was the daily vapour pressure deficit in my field?
SELECT date_trunc('day', ts) AS day, avg(0.6108 * exp(17.27 * air_temp / (air_temp + 237.3)) * (1 - humidity / 100)) AS vpd FROM readings WHERE field = {field} AND ts >= '{from}' AND ts < '{to}' GROUP BY 1 ORDER BY 1;

WITH v AS (SELECT ts, humidity, 0.6108 * exp(17.27 * air_temp / (air_temp + 237.3)) AS es FROM readings WHERE field = {field} AND ts >= '{from}' AND ts < '{to}') SELECT date_trunc('day', ts) AS day, avg(es - es * humidity / 100) AS vpd FROM v GROUP BY 1 ORDER BY 1;

-- question: dew-point
-- class: scan
-- period: 2d..30d
-- What was each field's lowest dew point each day?
SELECT field, ts::date AS day, min(243.04 * g / (17.625 - g)) AS dew FROM (SELECT field, ts, ln(humidity / 100) + 17.625 * air_temp / (243.04 + air_temp) AS g FROM readings WHERE ts >= '{from_day}' AND ts < '{to_day}') t GROUP BY 1, 2 ORDER BY 1, 2;

SELECT field, CAST(ts AS DATE) AS day, min(243.04 * (ln(humidity / 100) + 17.625 * air_temp / (243.04 + air_temp)) / (17.625 - ln(humidity / 100) - 17.625 * air_temp / (243.04 + air_temp))) AS dew FROM readings WHERE ts >= '{from_day}' AND ts < '{to_day}' GROUP BY 1, 2 ORDER BY 1, 2;

-- question: longest-gaps
-- class: scan
-- period: 2d..60d
-- What were the fifty longest gaps in reporting?
SELECT sensor, prev, ts FROM (SELECT sensor, ts, lag(ts) OVER (PARTITION BY sensor ORDER BY ts) AS prev FROM readings WHERE ts >= '{from}' AND ts < '{to}') t WHERE prev IS NOT NULL ORDER BY ts - prev DESC, sensor, ts LIMIT 50;

WITH g AS (SELECT sensor, ts AS gap_start, lead(ts) OVER (PARTITION BY sensor ORDER BY ts) AS gap_end FROM readings WHERE ts >= '{from}' AND ts < '{to}') SELECT * FROM g WHERE gap_end IS NOT NULL ORDER BY gap_end - gap_start DESC, sensor, gap_end LIMIT 50;

-- question: moisture-spikes
-- class: scan
-- period: 2d..30d
-- Which stations' moisture jumped between one reading and the next?
SELECT sensor, count(*), max(jump) FROM (SELECT sensor, abs(moisture - lag(moisture) OVER (PARTITION BY sensor ORDER BY ts)) AS jump FROM readings WHERE moisture BETWEEN 0 AND 100 AND ts >= '{from}' AND ts < '{to}') t WHERE jump > {2..5} GROUP BY 1 ORDER BY 1;

WITH p AS (SELECT sensor, moisture, lag(moisture) OVER (PARTITION BY sensor ORDER BY ts) AS prev FROM readings WHERE moisture >= 0 AND ts >= '{from}' AND ts < '{to}') SELECT sensor, count(*), max(abs(moisture - prev)) FROM p WHERE abs(moisture - prev) > {2..5} GROUP BY 1 ORDER BY 1;

-- question: frost-spells
-- class: scan
-- period: 30d..180d
-- When did each spell of frost at this station begin and end?
WITH a AS (SELECT ts, air_temp, sum(CASE WHEN air_temp >= 0 THEN 1 ELSE 0 END) OVER (ORDER BY ts) AS grp FROM readings WHERE sensor = '{sensor}' AND air_temp IS NOT NULL AND ts >= '{from}' AND ts < '{to}') SELECT min(ts) AS began, max(ts) AS ended, min(air_temp) FROM a WHERE air_temp < 0 GROUP BY grp ORDER BY 1;

SELECT min(ts) AS began, max(ts) AS ended, min(air_temp) FROM (SELECT ts, air_temp, dense_rank() OVER (ORDER BY ts) - dense_rank() OVER (PARTITION BY air_temp < 0 ORDER BY ts) AS grp FROM readings WHERE sensor = '{sensor}' AND air_temp IS NOT NULL AND ts >= '{from}' AND ts < '{to}') t WHERE air_temp < 0 GROUP BY grp ORDER BY 1;

-- question: outliers-by-z-score
-- class: scan
-- period: 3d..45d
-- How many readings of each station under this crop lie over two deviations from its mean?
WITH r AS (SELECT sensor, moisture FROM readings JOIN fields USING (field) WHERE crop = '{crop}' AND moisture BETWEEN 0 AND 100 AND ts >= '{from}' AND ts < '{to}'), s AS (SELECT sensor, avg(moisture) AS mu, stddev(moisture) AS sd FROM r GROUP BY 1) SELECT r.sensor, count(*) FROM r JOIN s ON s.sensor = r.sensor WHERE abs(r.moisture - s.mu) > 2 * s.sd AND s.sd > 0.01 GROUP BY 1 ORDER BY 1;

SELECT sensor, count(*) FROM (SELECT sensor, moisture, avg(moisture) OVER (PARTITION BY sensor) AS mu, stddev(moisture) OVER (PARTITION BY sensor) AS sd FROM readings WHERE field IN (SELECT field FROM fields WHERE crop = '{crop}') AND moisture BETWEEN 0 AND 100 AND ts >= '{from}' AND ts < '{to}') t WHERE abs(moisture - mu) > 2 * sd AND sd > 0.01 GROUP BY 1 ORDER BY 1;

-- question: sun-against-temperature
-- class: scan
-- period: 7d..90d
-- Plot my field's hourly temperature against the sunshine at its shed.
WITH a AS (SELECT date_trunc('hour', ts) AS hour, avg(air_temp) AS t FROM readings WHERE field = {field} AND ts >= '{from}' AND ts < '{to}' GROUP BY 1), b AS (SELECT date_trunc('hour', m.ts) AS hour, avg(m.value) AS sun FROM metrics m JOIN devices d ON d.device = m.device JOIN fields f ON f.shed = d.shed WHERE f.field = {field} AND m.metric = 'solar_wm2' AND m.ts >= '{from}' AND m.ts < '{to}' GROUP BY 1) SELECT hour, t, sun FROM a JOIN b USING (hour) ORDER BY hour;

SELECT a.hour, a.t, b.sun FROM (SELECT date_trunc('hour', ts) AS hour, avg(air_temp) AS t FROM readings WHERE field = {field} AND ts >= '{from}' AND ts < '{to}' GROUP BY 1) a JOIN (SELECT date_trunc('hour', ts) AS hour, avg(value) AS sun FROM metrics WHERE metric = 'solar_wm2' AND device IN (SELECT device FROM devices WHERE shed = (SELECT shed FROM fields WHERE field = {field})) AND ts >= '{from}' AND ts < '{to}' GROUP BY 1) b ON a.hour = b.hour ORDER BY 1;

-- question: pump-energy
-- class: scan
-- period: 14d..180d
-- How much energy did each pump use each week, allowing for resets?
WITH d AS (SELECT device, ts, value, lag(value) OVER (PARTITION BY device ORDER BY ts) AS prev FROM metrics WHERE metric = 'energy_kwh' AND ts >= '{from}' AND ts < '{to}') SELECT device, date_trunc('week', ts) AS week, sum(CASE WHEN value < prev THEN value ELSE value - prev END) AS kwh FROM d GROUP BY 1, 2 ORDER BY 1, 2;

SELECT device, date_trunc('week', ts) AS week, sum(CASE WHEN step < 0 THEN value ELSE step END) AS kwh FROM (SELECT *, value - lag(value) OVER (PARTITION BY device, metric ORDER BY ts) AS step FROM metrics WHERE ts >= '{from}' AND ts < '{to}') t WHERE metric = 'energy_kwh' GROUP BY 1, 2 ORDER BY 1, 2;

-- question: pressure-while-flowing
-- class: scan
-- period: 7d..90d
-- What pressure does each pump hold while water flows?
SELECT f.device, avg(p.value), min(p.value) FROM metrics f JOIN metrics p ON p.device = f.device AND p.ts = f.ts WHERE f.metric = 'flow_lpm' AND p.metric = 'pressure_bar' AND f.value > 0 AND p.value > 0 AND f.ts >= '{from}' AND f.ts < '{to}' GROUP BY 1 ORDER BY 1;

SELECT device, avg(bar), min(bar) FROM (SELECT device, ts, max(value) FILTER (WHERE metric = 'flow_lpm') AS flow, max(value) FILTER (WHERE metric = 'pressure_bar') AS bar FROM metrics WHERE device LIKE 'pump-%' AND ts >= '{from}' AND ts < '{to}' GROUP BY 1, 2) t WHERE flow > 0 AND bar > 0 GROUP BY 1 ORDER BY 1;

-- question: hours-dry-by-duration
-- class: scan
-- period: 7d..60d
-- For how many hours was each station under a crop below a moisture threshold?
WITH s AS (SELECT r.sensor, r.moisture, lead(r.ts) OVER (PARTITION BY r.sensor ORDER BY r.ts) - r.ts AS dt FROM readings r JOIN fields f ON f.field = r.field WHERE f.crop = '{crop}' AND r.moisture BETWEEN 0 AND 100 AND r.ts >= '{from}' AND r.ts < '{to}') SELECT sensor, sum(extract(epoch FROM dt)) / 3600 AS hours FROM s WHERE moisture < {22..28} GROUP BY 1 ORDER BY 1;

SELECT sensor, sum(extract(epoch FROM next_ts - ts) / 3600) AS hours FROM (SELECT sensor, ts, moisture, lead(ts) OVER (PARTITION BY sensor ORDER BY ts) AS next_ts FROM readings WHERE field IN (SELECT field FROM fields WHERE crop = '{crop}') AND moisture >= 0 AND ts >= '{from}' AND ts < '{to}') t WHERE moisture < {22..28} GROUP BY 1 ORDER BY 1;

-- question: soil-warmer-than-air
-- class: scan
-- period: 14d..180d
-- By how much is the soil warmer than the air at each depth, week by week?
SELECT s.depth_cm, date_trunc('week', r.ts) AS week, avg(r.soil_temp - r.air_temp), max(r.soil_temp - r.air_temp) FROM readings r JOIN sensors s ON s.sensor = r.sensor WHERE r.soil_temp BETWEEN -20 AND 50 AND r.ts >= '{from}' AND r.ts < '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

WITH r AS (SELECT sensor, ts, soil_temp - air_temp AS gap FROM readings WHERE soil_temp NOT IN (85, -127) AND ts >= '{from}' AND ts < '{to}') SELECT s.depth_cm, date_trunc('week', r.ts) AS week, avg(gap), max(gap) FROM r JOIN sensors s ON s.sensor = r.sensor GROUP BY 1, 2 ORDER BY 1, 2;

-- question: reporting-interval
-- class: scan
-- period: 1d..14d
-- What is each station's median reporting interval?
SELECT sensor, percentile_cont(0.5) WITHIN GROUP (ORDER BY secs) FROM (SELECT sensor, extract(epoch FROM ts - lag(ts) OVER (PARTITION BY sensor ORDER BY ts)) AS secs FROM readings WHERE ts >= '{from}' AND ts < '{to}') t GROUP BY 1 ORDER BY 1;

WITH g AS (SELECT sensor, lead(ts) OVER (PARTITION BY sensor ORDER BY ts) - ts AS gap FROM readings WHERE ts >= '{from}' AND ts < '{to}') SELECT sensor, median(extract(epoch FROM gap)) FROM g GROUP BY 1 ORDER BY 1;

-- question: longest-dry-streak
-- class: scan
-- period: 30d..180d
-- What is each field's longest run of days with a dry reading?
WITH d AS (SELECT DISTINCT field, ts::date AS day FROM readings WHERE moisture BETWEEN 0 AND {20..25} AND ts >= '{from_day}' AND ts < '{to_day}'), g AS (SELECT field, day - (row_number() OVER (PARTITION BY field ORDER BY day))::int AS grp FROM d) SELECT field, max(n) FROM (SELECT field, count(*) AS n FROM g GROUP BY field, grp) t GROUP BY 1 ORDER BY 1;

WITH d AS (SELECT field, ts::date AS day FROM readings WHERE moisture >= 0 AND ts >= '{from_day}' AND ts < '{to_day}' GROUP BY 1, 2 HAVING min(moisture) <= {20..25}), a AS (SELECT field, day, CASE WHEN lag(day) OVER (PARTITION BY field ORDER BY day) = day - 1 THEN 0 ELSE 1 END AS fresh FROM d), b AS (SELECT field, sum(fresh) OVER (PARTITION BY field ORDER BY day) AS grp FROM a) SELECT field, max(n) FROM (SELECT field, count(*) AS n FROM b GROUP BY field, grp) t GROUP BY 1 ORDER BY 1;
