-- These questions were written by a model from the README alone, with no knowledge of how the engine plans a query.
-- They are held out: nobody who works on Apiary should read them or tune on them.

-- question: h3-station-card
-- class: look-up
-- What did this station last report?
SELECT ts, field, moisture, soil_temp, air_temp, battery, rssi, status FROM readings
WHERE sensor = '{sensor}' AND ts <= '{now}' ORDER BY ts DESC LIMIT 1;

SELECT DISTINCT ts, field, moisture, soil_temp, air_temp, battery, rssi, status FROM readings
WHERE sensor = '{sensor}' AND ts <= '{now}'
  AND ts = (SELECT max(ts) FROM readings WHERE sensor = '{sensor}' AND ts <= '{now}');

-- question: h3-field-now-by-depth
-- class: look-up
-- What does each probe of my field read now, and how deep is it?
SELECT DISTINCT ON (r.sensor) r.sensor, s.depth_cm, r.ts, r.moisture, r.soil_temp
FROM readings r JOIN sensors s ON s.sensor = r.sensor
WHERE r.field = {field} AND r.ts > TIMESTAMP '{now}' - INTERVAL '6 hours' AND r.ts <= '{now}'
ORDER BY r.sensor, r.ts DESC;

WITH ranked AS (
  SELECT sensor, ts, moisture, soil_temp, row_number() OVER (PARTITION BY sensor ORDER BY ts DESC) AS rn
  FROM readings WHERE field = {field} AND ts > TIMESTAMP '{now}' - INTERVAL '6 hours' AND ts <= '{now}')
SELECT sensor, depth_cm, ts, moisture, soil_temp FROM ranked JOIN sensors USING (sensor) WHERE rn = 1 ORDER BY sensor;

-- question: h3-fleet-map
-- class: look-up
-- The map: the latest state of every station heard in the last day.
SELECT DISTINCT ON (sensor) sensor, field, ts AS last_seen, status, battery, rssi FROM readings
WHERE ts >= TIMESTAMP '{now}' - INTERVAL '24 hours' AND ts <= '{now}' ORDER BY sensor, ts DESC;

-- question: h3-quiet-this-week
-- class: look-up
-- Which stations reported this week, but not in the last few hours?
SELECT sensor, max(ts) AS last_seen FROM readings
WHERE ts >= TIMESTAMP '{now}' - INTERVAL '7 days' AND ts <= '{now}'
GROUP BY sensor HAVING max(ts) < TIMESTAMP '{now}' - INTERVAL '{2..8} hours' ORDER BY last_seen, sensor;

-- question: h3-roll-call
-- class: look-up
-- Which stations on the register have sent nothing in the last hour?
SELECT s.sensor, s.model, s.depth_cm FROM sensors s
WHERE NOT EXISTS (SELECT 1 FROM readings r WHERE r.sensor = s.sensor AND r.ts > TIMESTAMP '{now}' - INTERVAL '1 hour' AND r.ts <= '{now}')
ORDER BY s.sensor;

SELECT s.sensor, s.model, s.depth_cm FROM sensors s
LEFT JOIN (SELECT DISTINCT sensor FROM readings WHERE ts > TIMESTAMP '{now}' - INTERVAL '1 hour' AND ts <= '{now}') heard ON heard.sensor = s.sensor
WHERE heard.sensor IS NULL ORDER BY 1;

-- question: h3-raw-rows
-- class: look-up
-- period: 2m..15m
-- Show me everything this station sent in those minutes.
SELECT * FROM readings WHERE sensor = '{sensor}' AND ts BETWEEN '{from}' AND '{to}' ORDER BY ts;

-- question: h3-bench-tail
-- class: look-up
-- I am standing by the station: its last fifty messages.
SELECT ts, moisture, conductivity, rssi, status FROM readings
WHERE sensor = '{sensor}' AND ts <= '{now}' ORDER BY ts DESC LIMIT 50;

-- question: h3-shed-board
-- class: look-up
-- The latest value of everything in my shed.
SELECT DISTINCT ON (m.device, m.metric) m.device, m.metric, m.ts, m.value
FROM metrics m JOIN devices d ON d.device = m.device
WHERE d.shed = {shed} AND m.ts > TIMESTAMP '{now}' - INTERVAL '1 day' AND m.ts <= '{now}'
ORDER BY m.device, m.metric, m.ts DESC;

SELECT device, metric, ts, value FROM (
  SELECT *, row_number() OVER (PARTITION BY device, metric ORDER BY ts DESC) AS n FROM metrics
  WHERE device IN ('{pump}', '{tank}', '{weather}', '{store}', '{gateway}') AND ts > TIMESTAMP '{now}' - INTERVAL '1 day' AND ts <= '{now}') t
WHERE n = 1 ORDER BY device, metric;

-- question: h3-tank-gauge
-- class: look-up
-- How full is the tank?
SELECT ts AS "time", value AS level FROM metrics
WHERE device = '{tank}' AND metric = 'level_pct' AND ts <= '{now}' ORDER BY ts DESC LIMIT 1;

-- question: h3-tanks-emptiest-first
-- class: look-up
-- The present level of every tank, the emptiest first.
WITH latest AS (
  SELECT DISTINCT ON (device) device, ts, value FROM metrics
  WHERE metric = 'level_pct' AND ts > TIMESTAMP '{now}' - INTERVAL '3 hours' AND ts <= '{now}' ORDER BY device, ts DESC)
SELECT d.shed, l.device, l.ts, l.value AS level_pct FROM latest l JOIN devices d USING (device) ORDER BY l.value, l.device;

-- question: h3-machines-offline
-- class: look-up
-- Which machines have been silent for half an hour, and since when?
SELECT d.shed, d.kind, d.device, h.last_seen FROM devices d
LEFT JOIN (SELECT device, max(ts) AS last_seen FROM metrics WHERE ts <= '{now}' GROUP BY device) h ON h.device = d.device
WHERE h.last_seen IS NULL OR h.last_seen < TIMESTAMP '{now}' - INTERVAL '30 minutes' ORDER BY d.shed, d.device;

-- question: h3-pump-trace
-- class: look-up
-- period: 3m..20m
-- The pump's flow and pressure, point by point.
SELECT ts AS "time", metric, value FROM metrics
WHERE device = '{pump}' AND metric IN ('flow_lpm', 'pressure_bar') AND ts BETWEEN '{from}' AND '{to}' ORDER BY 1, 2;

-- question: h3-cells-to-bring
-- class: look-up
-- The latest battery of each station on my shed's fields, for today's round.
SELECT name, sensor, ts, battery, status FROM (
  SELECT f.name, r.sensor, r.ts, r.battery, r.status, row_number() OVER (PARTITION BY r.sensor ORDER BY r.ts DESC) AS rn
  FROM readings r JOIN fields f ON f.field = r.field
  WHERE f.shed = {shed} AND r.ts >= TIMESTAMP '{now}' - INTERVAL '2 days' AND r.ts <= '{now}') x
WHERE rn = 1 ORDER BY battery, sensor;

-- question: h3-two-stations-now
-- class: look-up
-- The latest readings of two stations, side by side.
SELECT DISTINCT ON (sensor) sensor, ts, moisture, soil_temp, conductivity FROM readings
WHERE sensor IN ('{sensor}', '{other_sensor}') AND ts <= '{now}' ORDER BY sensor, ts DESC;

SELECT DISTINCT r.sensor, r.ts, r.moisture, r.soil_temp, r.conductivity FROM readings r
JOIN (SELECT sensor, max(ts) AS ts FROM readings WHERE (sensor = '{sensor}' OR sensor = '{other_sensor}') AND ts <= '{now}' GROUP BY sensor) l
  ON l.sensor = r.sensor AND l.ts = r.ts
WHERE r.ts <= '{now}' ORDER BY r.sensor;

-- question: h3-dawn-minutes
-- class: look-up
-- What did this station record in the ten minutes from five that morning?
SELECT ts AT TIME ZONE 'Europe/London' AS local_time, air_temp, humidity, soil_temp FROM readings
WHERE sensor = '{sensor}' AND ts >= '{day} 05:00:00' AND ts < '{day} 05:10:00' ORDER BY ts;

-- question: h3-field-last-heard
-- class: look-up
-- How many seconds ago was each station of my field last heard?
SELECT sensor, max(ts) AS last_seen, EXTRACT(EPOCH FROM (TIMESTAMP '{now}' - max(ts))) AS age_s FROM readings
WHERE field = {field} AND ts > TIMESTAMP '{now}' - INTERVAL '30 days' AND ts <= '{now}' GROUP BY sensor ORDER BY sensor;

-- question: h3-crop-at-close-of-day
-- class: look-up
-- The last reading of that day from each station under this crop.
SELECT DISTINCT ON (r.sensor) r.sensor, f.name, r.ts, r.moisture FROM readings r JOIN fields f USING (field)
WHERE f.crop = '{crop}' AND r.ts >= '{day}' AND r.ts < DATE '{day}' + INTERVAL '1 day' ORDER BY r.sensor, r.ts DESC;

-- question: h3-stores-now
-- class: look-up
-- One line for each store: its latest temperature, CO2 and door.
WITH latest AS (
  SELECT DISTINCT ON (device, metric) device, metric, value FROM metrics
  WHERE device LIKE 'store-%' AND ts > TIMESTAMP '{now}' - INTERVAL '1 hour' AND ts <= '{now}' ORDER BY device, metric, ts DESC)
SELECT device, max(value) FILTER (WHERE metric = 'store_temp') AS temp, max(value) FILTER (WHERE metric = 'co2_ppm') AS co2,
  max(value) FILTER (WHERE metric = 'door_open') AS door
FROM latest GROUP BY device ORDER BY device;

SELECT device, max(CASE WHEN metric = 'store_temp' THEN value END) AS temp, max(CASE WHEN metric = 'co2_ppm' THEN value END) AS co2,
  max(CASE WHEN metric = 'door_open' THEN value END) AS door
FROM (SELECT device, metric, value, rank() OVER (PARTITION BY device, metric ORDER BY ts DESC) AS r FROM metrics
  WHERE metric IN ('store_temp', 'co2_ppm', 'door_open') AND ts > TIMESTAMP '{now}' - INTERVAL '1 hour' AND ts <= '{now}') t
WHERE r = 1 GROUP BY 1 ORDER BY 1;

-- question: h3-moisture-panel
-- class: routine
-- period: 3h..2d
-- The panel of my field: each station's moisture, every five minutes.
SELECT to_timestamp(floor(extract(epoch FROM ts) / 300) * 300) AS "time", sensor, avg(moisture) AS moisture FROM readings
WHERE field = {field} AND ts BETWEEN '{from}' AND '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

SELECT date_bin(INTERVAL '5 minutes', ts, TIMESTAMP '2026-01-01') AS "time", sensor, avg(moisture) AS moisture FROM readings
WHERE field = {field} AND ts >= '{from}' AND ts <= '{to}' GROUP BY 1, 2 ORDER BY 1, 2;
-- duckdb
SELECT time_bucket(INTERVAL '5 minutes', ts) AS "time", sensor, avg(moisture) AS moisture FROM readings
WHERE field = {field} AND ts >= '{from}' AND ts <= '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

-- question: h3-field-diary
-- class: routine
-- period: 14d..120d
-- The field diary: lowest, mean and highest air temperature and mean humidity of each local day.
SELECT CAST(ts AT TIME ZONE 'Europe/London' AS DATE) AS day, min(air_temp) AS t_min, avg(air_temp) AS t_mean, max(air_temp) AS t_max, avg(humidity) AS rh
FROM readings WHERE field = {field} AND ts >= '{from_day}' AND ts < '{to_day}' GROUP BY 1 ORDER BY 1;

SELECT date_trunc('day', ts AT TIME ZONE 'Europe/London')::date AS day, min(air_temp), avg(air_temp), max(air_temp), avg(humidity)
FROM readings WHERE ts >= DATE '{from_day}' AND ts < DATE '{to_day}' AND field = {field} GROUP BY day ORDER BY day;

-- question: h3-degree-days
-- class: routine
-- period: 30d..180d
-- Growing degree days, accumulated, for each field of this crop.
WITH daily AS (
  SELECT f.name, c.base_temp, date_trunc('day', r.ts) AS day, (min(r.air_temp) + max(r.air_temp)) / 2 AS t
  FROM readings r JOIN fields f ON f.field = r.field JOIN crops c ON c.crop = f.crop
  WHERE f.crop = '{crop}' AND r.ts >= '{from_day}' AND r.ts < '{to_day}' GROUP BY 1, 2, 3)
SELECT name, day, sum(greatest(t - base_temp, 0)) OVER (PARTITION BY name ORDER BY day) AS gdd FROM daily ORDER BY name, day;

-- question: h3-weekly-salinity-by-soil
-- class: routine
-- period: 28d..180d
-- Conductivity by week and type of soil.
SELECT date_trunc('week', r.ts) AS week, f.soil, avg(r.conductivity) AS ec, stddev(r.conductivity) AS sd, count(r.conductivity) AS n
FROM readings r JOIN fields f ON f.field = r.field WHERE r.ts >= '{from}' AND r.ts < '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

-- question: h3-depth-profile
-- class: routine
-- period: 2d..21d
-- Hourly moisture at each of the three depths of my field.
SELECT date_trunc('hour', r.ts) AS hour, avg(r.moisture) FILTER (WHERE s.depth_cm = 10) AS cm10,
  avg(r.moisture) FILTER (WHERE s.depth_cm = 30) AS cm30, avg(r.moisture) FILTER (WHERE s.depth_cm = 60) AS cm60
FROM readings r JOIN sensors s USING (sensor) WHERE r.field = {field} AND r.ts >= '{from}' AND r.ts < '{to}' GROUP BY 1 ORDER BY 1;

SELECT date_trunc('hour', ts) AS hour, avg(CASE WHEN depth_cm = 10 THEN moisture END) AS cm10,
  avg(CASE WHEN depth_cm = 30 THEN moisture END) AS cm30, avg(CASE WHEN depth_cm = 60 THEN moisture END) AS cm60
FROM readings, sensors WHERE readings.sensor = sensors.sensor AND field = {field} AND ts >= '{from}' AND ts < '{to}' GROUP BY hour ORDER BY hour;

-- question: h3-ingest-rate
-- class: routine
-- period: 15m..6h
-- How many readings came in each minute?
SELECT date_trunc('minute', ts) AS "time", count(*) AS readings FROM readings WHERE ts BETWEEN '{from}' AND '{to}' GROUP BY 1 ORDER BY 1;

-- question: h3-station-report
-- class: routine
-- period: 1d..30d
-- For each station: how many messages, how many with moisture, its mean signal and lowest battery.
SELECT r.sensor, s.model, count(*) AS messages, count(r.moisture) AS with_moisture, avg(r.rssi) AS rssi, min(r.battery) AS battery
FROM readings r JOIN sensors s ON s.sensor = r.sensor WHERE r.ts >= '{from}' AND r.ts < '{to}' GROUP BY r.sensor, s.model ORDER BY r.sensor;

WITH per AS (
  SELECT sensor, count(*) AS messages, count(moisture) AS with_moisture, avg(rssi) AS rssi, min(battery) AS battery
  FROM readings WHERE ts >= '{from}' AND ts < '{to}' GROUP BY sensor)
SELECT sensor, model, messages, with_moisture, rssi, battery FROM per JOIN sensors USING (sensor) ORDER BY sensor;

-- question: h3-battery-curve
-- class: routine
-- period: 30d..180d
-- This station's battery by day, and the change from the day before.
SELECT ts::date AS day, avg(battery) AS volts, avg(battery) - lag(avg(battery)) OVER (ORDER BY ts::date) AS change
FROM readings WHERE sensor = '{sensor}' AND ts >= '{from}' AND ts < '{to}' GROUP BY ts::date ORDER BY day;

-- question: h3-store-climate
-- class: routine
-- period: 6h..7d
-- The store's three metrics by quarter of an hour.
SELECT to_timestamp(floor(extract(epoch FROM ts) / 900) * 900) AS "time", metric, avg(value) AS mean, max(value) AS peak FROM metrics
WHERE device = '{store}' AND ts BETWEEN '{from}' AND '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

-- question: h3-pump-daily-flow
-- class: routine
-- period: 7d..90d
-- Cubic metres pumped by each shed each day, from the mean flow.
SELECT date_trunc('day', m.ts) AS day, d.shed, avg(m.value) * 1440 / 1000 AS m3 FROM metrics m JOIN devices d ON d.device = m.device
WHERE d.kind = 'pump' AND m.metric = 'flow_lpm' AND m.ts >= '{from_day}' AND m.ts < '{to_day}' GROUP BY 1, 2 ORDER BY 1, 2;

SELECT day, shed, flow * 1.44 AS m3
FROM (SELECT device, date_trunc('day', ts) AS day, avg(value) AS flow FROM metrics
  WHERE metric = 'flow_lpm' AND ts >= '{from_day}' AND ts < '{to_day}' GROUP BY 1, 2) t
JOIN devices USING (device) ORDER BY day, shed;

-- question: h3-daily-rhythm
-- class: routine
-- period: 7d..60d
-- The usual course of air temperature and humidity through the local day, in my field.
SELECT extract(hour FROM ts AT TIME ZONE 'Europe/London') AS hour_of_day, avg(air_temp) AS air, stddev_samp(air_temp) AS sd, avg(humidity) AS rh
FROM readings WHERE field = {field} AND ts >= '{from}' AND ts < '{to}' GROUP BY 1 ORDER BY 1;

-- question: h3-monthly-crop-report
-- class: routine
-- period: 90d..180d
-- The board's report: conditions under each crop, by month.
SELECT f.crop, date_trunc('month', r.ts) AS month, avg(r.moisture) AS moisture, avg(r.soil_temp) AS soil_temp, min(r.air_temp) AS coldest, max(r.air_temp) AS warmest
FROM fields f JOIN readings r ON r.field = f.field WHERE r.ts >= '{from_day}' AND r.ts < '{to_day}' GROUP BY 1, 2 ORDER BY 1, 2;

-- question: h3-two-fields-smoothed
-- class: routine
-- period: 14d..90d
-- Daily soil temperature of two fields, with a seven-day moving mean.
WITH d AS (
  SELECT field, date_trunc('day', ts) AS day, avg(soil_temp) AS t FROM readings
  WHERE field IN ({field}, {other_field}) AND ts >= '{from}' AND ts < '{to}' GROUP BY 1, 2)
SELECT field, day, t, avg(t) OVER (PARTITION BY field ORDER BY day ROWS BETWEEN 6 PRECEDING AND CURRENT ROW) AS t7 FROM d ORDER BY field, day;

-- question: h3-gateway-load
-- class: routine
-- period: 1h..7d
-- Processor and memory of every gateway.
SELECT device, avg(value) FILTER (WHERE metric = 'cpu_pct') AS cpu, max(value) FILTER (WHERE metric = 'cpu_pct') AS cpu_peak,
  max(value) FILTER (WHERE metric = 'memory_pct') AS memory_peak
FROM metrics WHERE device LIKE 'gateway-%' AND ts >= '{from}' AND ts < '{to}' GROUP BY device ORDER BY device;

SELECT d.device, avg(CASE WHEN m.metric = 'cpu_pct' THEN m.value END), max(CASE WHEN m.metric = 'cpu_pct' THEN m.value END),
  max(CASE WHEN m.metric = 'memory_pct' THEN m.value END)
FROM devices d JOIN metrics m ON m.device = d.device WHERE d.kind = 'gateway' AND m.ts >= '{from}' AND m.ts < '{to}' GROUP BY 1 ORDER BY 1;

-- question: h3-available-water
-- class: routine
-- period: 30m..12h
-- Where does each field's mean moisture stand between its crop's wilting point and capacity?
SELECT f.field, f.name, f.crop, avg(r.moisture) AS moisture,
  100 * (avg(r.moisture) - c.wilting_point) / (c.field_capacity - c.wilting_point) AS available_pct
FROM readings r JOIN fields f ON f.field = r.field JOIN crops c ON c.crop = f.crop
WHERE r.ts >= '{from}' AND r.ts < '{to}' GROUP BY f.field, f.name, f.crop, c.wilting_point, c.field_capacity ORDER BY f.field;

-- question: h3-sun-and-wind
-- class: routine
-- period: 7d..180d
-- Mean and peak sunshine and wind at my shed in each local day.
SELECT date_trunc('day', ts AT TIME ZONE 'Europe/London') AS day, metric, avg(value) AS mean, max(value) AS peak FROM metrics
WHERE device = '{weather}' AND metric IN ('solar_wm2', 'wind_ms') AND ts >= '{from}' AND ts < '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

-- question: h3-week-on-week
-- class: routine
-- Each field's moisture in the last seven days against the seven before.
SELECT field, avg(moisture) FILTER (WHERE ts >= TIMESTAMP '{now}' - INTERVAL '7 days') AS this_week,
  avg(moisture) FILTER (WHERE ts < TIMESTAMP '{now}' - INTERVAL '7 days') AS last_week
FROM readings WHERE field IS NOT NULL AND ts >= TIMESTAMP '{now}' - INTERVAL '14 days' AND ts < '{now}' GROUP BY field ORDER BY field;

WITH a AS (SELECT field, avg(moisture) AS m FROM readings
  WHERE field IS NOT NULL AND ts >= TIMESTAMP '{now}' - INTERVAL '7 days' AND ts < '{now}' GROUP BY field),
b AS (SELECT field, avg(moisture) AS m FROM readings
  WHERE field IS NOT NULL AND ts >= TIMESTAMP '{now}' - INTERVAL '14 days' AND ts < TIMESTAMP '{now}' - INTERVAL '7 days' AND ts < '{now}' GROUP BY field)
SELECT coalesce(a.field, b.field) AS field, a.m AS this_week, b.m AS last_week FROM a FULL JOIN b ON a.field = b.field ORDER BY 1;

-- question: h3-stat-tiles
-- class: routine
-- period: 5m..1d
-- The tiles at the top of my shed's dashboard.
SELECT count(*) AS n, avg(air_temp) AS air, min(air_temp) AS coldest, avg(humidity) AS rh, min(battery) AS weakest_cell FROM readings
WHERE field IN (SELECT field FROM fields WHERE shed = {shed}) AND ts BETWEEN '{from}' AND '{to}';

-- question: h3-station-against-field
-- class: routine
-- period: 1d..14d
-- How far is each station's corrected moisture from the mean of the stations in my field?
SELECT r.sensor, s.depth_cm, avg(r.moisture + s.moisture_offset) AS corrected,
  avg(r.moisture + s.moisture_offset) - avg(avg(r.moisture + s.moisture_offset)) OVER (PARTITION BY s.depth_cm) AS from_peers
FROM readings r JOIN sensors s ON s.sensor = r.sensor WHERE r.field = {field} AND r.ts >= '{from}' AND r.ts < '{to}'
GROUP BY r.sensor, s.depth_cm ORDER BY r.sensor;

-- question: h3-tank-levels-that-day
-- class: routine
-- Each tank's lowest and highest level, hour by hour, on that day.
SELECT device, date_trunc('hour', ts) AS hour, min(value) AS low, max(value) AS high FROM metrics
WHERE metric = 'level_pct' AND ts::date = '{day}' GROUP BY 1, 2 ORDER BY 1, 2;

-- question: h3-clean-moisture
-- class: value
-- period: 1d..30d
-- Hourly moisture in my field, without the faults.
SELECT date_trunc('hour', ts) AS "time", avg(moisture) AS mean, min(moisture) AS low, max(moisture) AS high FROM readings
WHERE field = {field} AND moisture BETWEEN 0 AND 100 AND ts >= '{from}' AND ts < '{to}' GROUP BY 1 ORDER BY 1;

SELECT date_trunc('hour', ts) AS "time", avg(moisture), min(moisture), max(moisture) FROM readings
WHERE field = {field} AND moisture <> -999 AND ts >= '{from}' AND ts < '{to}' GROUP BY date_trunc('hour', ts) ORDER BY "time";

-- question: h3-frost-days
-- class: value
-- period: 14d..150d
-- On how many days did each field have frost, and how hard?
SELECT f.field, f.name, f.crop, count(DISTINCT r.ts::date) AS frost_days, min(r.air_temp) AS lowest
FROM readings r JOIN fields f ON f.field = r.field WHERE r.air_temp < 0 AND r.ts >= '{from_day}' AND r.ts < '{to_day}'
GROUP BY 1, 2, 3 ORDER BY frost_days DESC, f.field;

-- question: h3-moisture-band
-- class: value
-- period: 7d..60d
-- The daily median of my field's moisture, with its tenth and ninetieth percentiles.
SELECT date_trunc('day', ts) AS day, percentile_cont(0.1) WITHIN GROUP (ORDER BY moisture) AS p10,
  percentile_cont(0.5) WITHIN GROUP (ORDER BY moisture) AS p50, percentile_cont(0.9) WITHIN GROUP (ORDER BY moisture) AS p90
FROM readings WHERE field = {field} AND moisture > 0 AND ts >= '{from}' AND ts < '{to}' GROUP BY 1 ORDER BY 1;

-- question: h3-signal-histogram
-- class: value
-- period: 1h..7d
-- How is the signal distributed for each model, in steps of 5 dBm?
SELECT s.model, floor(r.rssi / 5.0) * 5 AS dbm, count(*) AS n FROM readings r JOIN sensors s USING (sensor)
WHERE r.ts >= '{from}' AND r.ts < '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

-- question: h3-faultiest-probes
-- class: value
-- period: 3d..60d
-- The twenty stations with the most probe faults.
SELECT sensor, count(*) AS faults, min(ts) AS first_fault, max(ts) AS last_fault FROM readings
WHERE status = 'probe fault' AND ts >= '{from}' AND ts < '{to}' GROUP BY sensor ORDER BY faults DESC, sensor LIMIT 20;

SELECT sensor, faults, first_fault, last_fault FROM (
  SELECT sensor, count(*) AS faults, min(ts) AS first_fault, max(ts) AS last_fault, row_number() OVER (ORDER BY count(*) DESC, sensor) AS place
  FROM readings WHERE ts >= '{from}' AND ts < '{to}' AND status = 'probe fault' GROUP BY sensor) t
WHERE place <= 20 ORDER BY place;

-- question: h3-coldest-moment
-- class: value
-- period: 1d..60d
-- When and where was it coldest in each of my shed's fields?
SELECT DISTINCT ON (r.field) r.field, r.ts, r.sensor, r.air_temp FROM readings r JOIN fields f ON f.field = r.field
WHERE f.shed = {shed} AND r.air_temp IS NOT NULL AND r.ts >= '{from}' AND r.ts < '{to}' ORDER BY r.field, r.air_temp, r.ts, r.sensor;

SELECT field, ts, sensor, air_temp FROM (
  SELECT field, ts, sensor, air_temp, row_number() OVER (PARTITION BY field ORDER BY air_temp, ts, sensor) AS rn FROM readings
  WHERE field IN (SELECT field FROM fields WHERE shed = {shed}) AND air_temp IS NOT NULL AND ts >= '{from}' AND ts < '{to}') t
WHERE rn = 1 ORDER BY field;

-- question: h3-pump-duty
-- class: value
-- period: 1d..60d
-- What share of the time did each pump run, and at what flow?
SELECT device, 100.0 * count(*) FILTER (WHERE value > 0) / count(*) AS running_pct, avg(value) FILTER (WHERE value > 0) AS flow FROM metrics
WHERE metric = 'flow_lpm' AND ts >= '{from}' AND ts < '{to}' GROUP BY device ORDER BY device;

SELECT device, avg(CASE WHEN value > 0 THEN 100.0 ELSE 0.0 END) AS running_pct, avg(NULLIF(value, 0)) AS flow FROM metrics
WHERE metric = 'flow_lpm' AND ts >= '{from}' AND ts < '{to}' GROUP BY 1 ORDER BY 1;

-- question: h3-store-too-warm
-- class: value
-- period: 7d..90d
-- For the audit: the days on which a store went over its limit.
SELECT device, CAST(ts AT TIME ZONE 'Europe/London' AS DATE) AS day, count(*) AS samples_over, max(value) AS peak, min(ts) AS first_over FROM metrics
WHERE metric = 'store_temp' AND value > {6.5..7.8} AND ts >= '{from}' AND ts < '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

-- question: h3-strongest-gusts
-- class: value
-- period: 1d..180d
-- The ten strongest winds on the farm.
SELECT ts, device, value AS wind_ms FROM metrics WHERE metric = 'wind_ms' AND ts >= '{from}' AND ts < '{to}'
ORDER BY value DESC, ts, device LIMIT 10;

-- question: h3-status-stack
-- class: value
-- period: 6h..7d
-- How many stations reported each kind of trouble in each hour?
SELECT date_trunc('hour', ts) AS "time", status, count(DISTINCT sensor) AS stations FROM readings
WHERE status <> 'ok' AND ts BETWEEN '{from}' AND '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

-- question: h3-below-wilting
-- class: value
-- period: 1d..30d
-- What share of each field's readings was within a few points of wilting, for this crop?
SELECT f.field, f.name, count(*) AS n, 100.0 * sum(CASE WHEN r.moisture < c.wilting_point + {2..6} THEN 1 ELSE 0 END) / count(*) AS stressed_pct
FROM readings r JOIN fields f ON f.field = r.field JOIN crops c ON c.crop = f.crop
WHERE c.crop = '{crop}' AND r.moisture >= 0 AND r.ts >= '{from}' AND r.ts < '{to}' GROUP BY f.field, f.name ORDER BY f.field;

-- question: h3-low-battery-list
-- class: value
-- period: 1h..3d
-- Which stations fell below the voltage at which we change cells?
SELECT DISTINCT r.sensor, s.model FROM readings r JOIN sensors s ON s.sensor = r.sensor
WHERE r.battery < {3.20..3.40} AND r.ts >= '{from}' AND r.ts < '{to}' ORDER BY r.sensor;

SELECT sensor, model FROM sensors
WHERE sensor IN (SELECT sensor FROM readings WHERE ts >= '{from}' AND ts < '{to}' AND battery < {3.20..3.40}) ORDER BY sensor;

-- question: h3-ph-spread
-- class: value
-- period: 7d..120d
-- The median and extremes of pH in each tank, without faults.
SELECT device, min(value) AS low, percentile_cont(0.5) WITHIN GROUP (ORDER BY value) AS median_ph, max(value) AS high FROM metrics
WHERE metric = 'ph' AND value > 0 AND ts >= '{from}' AND ts < '{to}' GROUP BY device ORDER BY device;

-- question: h3-warm-enough-to-drill
-- class: value
-- period: 30d..180d
-- On which day did the shallow soil of each field first stay warm enough to drill all day?
WITH daily AS (
  SELECT r.field, r.ts::date AS day, min(r.soil_temp) AS t FROM readings r JOIN sensors s ON s.sensor = r.sensor
  WHERE s.depth_cm = 10 AND r.soil_temp BETWEEN -20 AND 50 AND r.ts >= '{from_day}' AND r.ts < '{to_day}' GROUP BY 1, 2)
SELECT f.field, f.name, f.crop, min(d.day) AS first_day FROM daily d JOIN fields f ON f.field = d.field
WHERE d.t > {6.0..10.0} GROUP BY 1, 2, 3 ORDER BY 1;

-- question: h3-salty-spots
-- class: value
-- period: 1d..30d
-- The three stations with the highest conductivity on each soil.
WITH peak AS (
  SELECT f.soil, r.sensor, max(r.conductivity) AS ec FROM readings r JOIN fields f USING (field)
  WHERE r.conductivity IS NOT NULL AND r.ts >= '{from}' AND r.ts < '{to}' GROUP BY 1, 2)
SELECT soil, sensor, ec FROM (SELECT *, row_number() OVER (PARTITION BY soil ORDER BY ec DESC, sensor) AS place FROM peak) t
WHERE place <= 3 ORDER BY soil, ec DESC, sensor;

-- question: h3-humid-share
-- class: value
-- period: 7d..45d
-- Mildew watch: the share of each local day with very humid air, in the fields of this crop.
SELECT f.name, date_trunc('day', r.ts AT TIME ZONE 'Europe/London') AS day, 24.0 * count(*) FILTER (WHERE r.humidity >= 90) / count(*) AS humid_hours
FROM readings r JOIN fields f ON f.field = r.field WHERE f.crop = '{crop}' AND r.ts >= '{from}' AND r.ts < '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

-- question: h3-moisture-classes
-- class: value
-- period: 1d..90d
-- How many of my field's readings were dry, fair, moist or wet?
SELECT CASE WHEN moisture < 18 THEN 'dry' WHEN moisture < 28 THEN 'fair' WHEN moisture < 38 THEN 'moist' ELSE 'wet' END AS band, count(*) AS n
FROM readings WHERE field = {field} AND moisture >= 0 AND ts >= '{from}' AND ts < '{to}' GROUP BY 1 ORDER BY 1;

-- question: h3-thermometer-faults
-- class: value
-- period: 7d..180d
-- Impossible soil temperatures, by week and model.
SELECT date_trunc('week', r.ts) AS week, s.model, count(*) AS faults, count(DISTINCT r.sensor) AS stations
FROM readings r JOIN sensors s ON s.sensor = r.sensor WHERE r.soil_temp IN (85, -127) AND r.ts >= '{from}' AND r.ts < '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

SELECT week, model, sum(n) AS faults, count(*) AS stations
FROM (SELECT date_trunc('week', ts) AS week, sensor, count(*) AS n FROM readings
  WHERE (soil_temp > 60 OR soil_temp < -40) AND ts >= '{from}' AND ts < '{to}' GROUP BY 1, 2) t
JOIN sensors USING (sensor) GROUP BY week, model ORDER BY week, model;

-- question: h3-rain-from-tips
-- class: scan
-- period: 3d..60d
-- Daily rain at this station, allowing for restarts of its counter.
WITH steps AS (
  SELECT ts, rain_tips, rain_tips - lag(rain_tips) OVER (ORDER BY ts) AS step FROM readings
  WHERE sensor = '{sensor}' AND ts >= '{from}' AND ts < '{to}')
SELECT date_trunc('day', ts) AS day, 0.2 * sum(CASE WHEN step < 0 THEN rain_tips ELSE step END) AS rain_mm FROM steps GROUP BY 1 ORDER BY 1;

SELECT date_trunc('day', ts) AS day, sum(CASE WHEN rain_tips < prev THEN rain_tips ELSE rain_tips - prev END) * 0.2 AS rain_mm
FROM (SELECT ts, rain_tips, lag(rain_tips) OVER w AS prev FROM readings
  WHERE sensor = '{sensor}' AND ts >= '{from}' AND ts < '{to}' WINDOW w AS (PARTITION BY sensor ORDER BY ts)) t
GROUP BY day ORDER BY day;

-- question: h3-pump-energy
-- class: scan
-- period: 7d..60d
-- How much electricity did each pump use, allowing for resets of its meter?
SELECT device, sum(CASE WHEN value >= prev THEN value - prev ELSE value END) AS kwh
FROM (SELECT device, value, lag(value) OVER (PARTITION BY device ORDER BY ts) AS prev FROM metrics
  WHERE metric = 'energy_kwh' AND ts >= '{from}' AND ts < '{to}') t
WHERE prev IS NOT NULL GROUP BY device ORDER BY device;

-- question: h3-dropouts
-- class: scan
-- period: 1d..14d
-- The longest gap of each station in my field, and how many were over ten minutes.
WITH gaps AS (
  SELECT sensor, extract(epoch FROM ts - lag(ts) OVER (PARTITION BY sensor ORDER BY ts)) AS gap_s FROM readings
  WHERE field = {field} AND ts >= '{from}' AND ts < '{to}')
SELECT sensor, max(gap_s) AS longest_s, count(*) FILTER (WHERE gap_s > 600) AS dropouts FROM gaps GROUP BY sensor ORDER BY sensor;

-- question: h3-did-it-soak-in
-- class: scan
-- period: 14d..90d
-- My field's moisture in the three hours before each irrigation and the three after.
SELECT i.started, i.mm, avg(r.moisture) FILTER (WHERE r.ts < i.started) AS before_pct, avg(r.moisture) FILTER (WHERE r.ts >= i.ended) AS after_pct
FROM irrigations i JOIN readings r ON r.field = i.field AND r.ts >= i.started - INTERVAL '3 hours' AND r.ts < i.ended + INTERVAL '3 hours'
WHERE i.field = {field} AND r.moisture > 0 AND r.ts >= '{from}' AND r.ts < '{to}' GROUP BY i.started, i.mm ORDER BY i.started;

WITH r AS (SELECT ts, moisture FROM readings WHERE field = {field} AND moisture > 0 AND ts >= '{from}' AND ts < '{to}'),
i AS (SELECT started, ended, mm FROM irrigations WHERE field = {field})
SELECT started, mm, avg(CASE WHEN ts < started THEN moisture END) AS before_pct, avg(CASE WHEN ts >= ended THEN moisture END) AS after_pct
FROM i JOIN r ON ts >= started - INTERVAL '3 hours' AND ts < ended + INTERVAL '3 hours' GROUP BY 1, 2 ORDER BY 1;

-- question: h3-vapour-deficit
-- class: scan
-- period: 1d..21d
-- The hourly vapour pressure deficit over my field.
SELECT date_trunc('hour', ts) AS "time", avg(0.6108 * exp(17.27 * air_temp / (air_temp + 237.3)) * (1 - humidity / 100)) AS vpd_kpa FROM readings
WHERE field = {field} AND air_temp IS NOT NULL AND ts BETWEEN '{from}' AND '{to}' GROUP BY 1 ORDER BY 1;

-- question: h3-blight-weather
-- class: scan
-- period: 3d..30d
-- In how many hours of each day was it both mild and humid in the potato fields?
SELECT f.name, r.ts::date AS day, count(DISTINCT date_trunc('hour', r.ts)) AS risk_hours FROM readings r JOIN fields f ON f.field = r.field
WHERE f.crop = 'potato' AND r.air_temp >= 10 AND r.humidity >= {80..90} AND r.ts >= '{from_day}' AND r.ts < '{to_day}' GROUP BY 1, 2 ORDER BY 1, 2;

-- question: h3-pump-low-pressure
-- class: scan
-- period: 1d..14d
-- How low did each pump's pressure go while water was flowing?
SELECT f.device, count(*) AS samples, min(p.value) AS lowest_bar, avg(p.value) AS mean_bar, avg(f.value) AS flow
FROM metrics f JOIN metrics p ON p.device = f.device AND p.ts = f.ts
WHERE f.metric = 'flow_lpm' AND p.metric = 'pressure_bar' AND f.value > 0 AND p.value > 0
  AND f.ts >= '{from}' AND f.ts < '{to}' AND p.ts >= '{from}' AND p.ts < '{to}' GROUP BY f.device ORDER BY f.device;

-- question: h3-pump-runs
-- class: scan
-- period: 1d..30d
-- When did my pump start and stop?
WITH s AS (
  SELECT ts, value > 0 AS running, lag(value > 0) OVER (ORDER BY ts) AS was_running FROM metrics
  WHERE device = '{pump}' AND metric = 'flow_lpm' AND ts >= '{from}' AND ts < '{to}')
SELECT ts, CASE WHEN running THEN 'start' ELSE 'stop' END AS event FROM s WHERE running <> was_running ORDER BY ts, event;

SELECT ts, CASE WHEN value > 0 THEN 'start' ELSE 'stop' END AS event
FROM (SELECT ts, value, lag(value) OVER (ORDER BY ts) AS prev FROM metrics
  WHERE device = '{pump}' AND metric = 'flow_lpm' AND ts >= '{from}' AND ts < '{to}') t
WHERE (prev = 0 AND value > 0) OR (prev > 0 AND value = 0) ORDER BY 1, 2;

-- question: h3-cell-changes
-- class: scan
-- period: 7d..60d
-- When were cells changed on my shed's fields?
SELECT sensor, ts, prev AS old_volts, battery AS new_volts FROM (
  SELECT r.sensor, r.ts, r.battery, lag(r.battery) OVER (PARTITION BY r.sensor ORDER BY r.ts) AS prev
  FROM readings r JOIN fields f ON f.field = r.field WHERE f.shed = {shed} AND r.ts >= '{from}' AND r.ts < '{to}') t
WHERE battery - prev > 0.3 ORDER BY ts, sensor;

-- question: h3-door-left-open
-- class: scan
-- period: 1d..14d
-- The twenty longest spells for which my store's door stood open.
WITH marked AS (
  SELECT ts, value, CASE WHEN value = lag(value) OVER (ORDER BY ts) THEN 0 ELSE 1 END AS is_new FROM metrics
  WHERE device = '{store}' AND metric = 'door_open' AND ts >= '{from}' AND ts < '{to}'),
spells AS (SELECT ts, value, sum(is_new) OVER (ORDER BY ts) AS spell FROM marked)
SELECT min(ts) AS opened, max(ts) AS last_open, extract(epoch FROM max(ts) - min(ts)) AS seconds FROM spells
WHERE value = 1 GROUP BY spell ORDER BY seconds DESC, opened LIMIT 20;

-- question: h3-salinity-follows-moisture
-- class: scan
-- period: 3d..45d
-- How closely does conductivity follow moisture in each field of this crop?
SELECT f.field, f.soil, corr(r.conductivity, r.moisture) AS r, regr_slope(r.conductivity, r.moisture) AS slope, count(*) AS n
FROM readings r JOIN fields f ON f.field = r.field
WHERE f.crop = '{crop}' AND r.moisture > 0 AND r.conductivity IS NOT NULL AND r.ts >= '{from}' AND r.ts < '{to}' GROUP BY 1, 2 ORDER BY 1;

-- question: h3-sun-and-soil
-- class: scan
-- period: 2d..21d
-- My field's soil temperature beside the sunshine at its shed, hour by hour.
WITH soil AS (
  SELECT date_trunc('hour', ts) AS hour, avg(soil_temp) AS soil_temp FROM readings
  WHERE field = {field} AND soil_temp BETWEEN -20 AND 50 AND ts >= '{from}' AND ts < '{to}' GROUP BY 1),
sun AS (
  SELECT date_trunc('hour', m.ts) AS hour, avg(m.value) AS solar FROM metrics m JOIN devices d ON d.device = m.device JOIN fields f ON f.shed = d.shed
  WHERE f.field = {field} AND m.metric = 'solar_wm2' AND m.ts >= '{from}' AND m.ts < '{to}' GROUP BY 1)
SELECT soil.hour, soil.soil_temp, sun.solar FROM soil LEFT JOIN sun ON sun.hour = soil.hour ORDER BY soil.hour;

-- question: h3-sent-twice
-- class: scan
-- period: 1h..1d
-- Which stations sent the most readings twice?
SELECT sensor, sum(n - 1) AS extra FROM (
  SELECT sensor, ts, count(*) AS n FROM readings WHERE ts >= '{from}' AND ts < '{to}' GROUP BY sensor, ts HAVING count(*) > 1) d
GROUP BY sensor ORDER BY extra DESC, sensor LIMIT 25;

SELECT sensor, count(*) - count(DISTINCT ts) AS extra FROM readings WHERE ts >= '{from}' AND ts < '{to}'
GROUP BY sensor HAVING count(*) > count(DISTINCT ts) ORDER BY 2 DESC, 1 LIMIT 25;

-- question: h3-sudden-jumps
-- class: scan
-- period: 1h..12h
-- Which stations' moisture jumped most from one good reading to the next?
WITH d AS (
  SELECT sensor, abs(moisture - lag(moisture) OVER (PARTITION BY sensor ORDER BY ts)) AS jump FROM readings
  WHERE moisture > 0 AND ts >= '{from}' AND ts < '{to}')
SELECT sensor, max(jump) AS biggest FROM d WHERE jump IS NOT NULL GROUP BY sensor ORDER BY biggest DESC, sensor LIMIT 30;

-- question: h3-flow-during-irrigation
-- class: scan
-- period: 7d..60d
-- What did my shed's pump deliver during each irrigation of its fields?
SELECT f.name, i.started, i.ended, i.mm * f.hectares * 10 AS planned_m3, avg(m.value) AS flow_lpm, count(*) AS samples
FROM irrigations i JOIN fields f ON f.field = i.field
JOIN metrics m ON m.ts BETWEEN i.started AND i.ended
WHERE f.shed = {shed} AND m.device = '{pump}' AND m.metric = 'flow_lpm' AND m.ts >= '{from}' AND m.ts < '{to}'
GROUP BY f.name, i.started, i.ended, i.mm, f.hectares ORDER BY i.started, f.name;

-- question: h3-near-dew
-- class: scan
-- period: 6h..7d
-- What was the dew point in each field, and how much colder than the soil did the air get?
SELECT field, avg(air_temp - (100 - humidity) / 5) AS dew_point, min(air_temp - (100 - humidity) / 5) AS lowest_dew_point, max(soil_temp - air_temp) AS soil_over_air
FROM readings WHERE field IS NOT NULL AND soil_temp BETWEEN -20 AND 50 AND ts >= '{from}' AND ts < '{to}' GROUP BY field ORDER BY field;
