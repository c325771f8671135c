-- These questions are model-written, without sight of the optimiser; README.md has the schemas, the format and the rules.

-- question: farm-probe-swap-check
-- class: look-up
-- I have just reseated this probe: what has it sent in the last few minutes?
SELECT * FROM readings WHERE sensor = '{sensor}' AND ts > TIMESTAMP '{now}' - INTERVAL '{2..10} minutes' AND ts <= '{now}' ORDER BY ts DESC;

-- question: farm-two-radios
-- class: look-up
-- period: 2m..10m
-- What signal and voltage did these two stations report, message by message?
SELECT ts, sensor, rssi, battery FROM readings WHERE (sensor = '{sensor}' OR sensor = '{other_sensor}') AND ts >= '{from}' AND ts < '{to}' ORDER BY ts, sensor;

SELECT ts, sensor, rssi, battery FROM readings WHERE sensor = ANY (ARRAY['{sensor}', '{other_sensor}']) AND ts >= '{from}' AND ts < '{to}' ORDER BY 1, 2;

-- question: farm-shed-frost-board
-- class: look-up
-- What is the air temperature at each station of my shed's fields right now?
SELECT DISTINCT ON (r.sensor) r.sensor, f.name, r.ts, r.air_temp FROM readings r JOIN fields f ON f.field = r.field WHERE f.shed = {shed} AND r.ts > TIMESTAMP '{now}' - INTERVAL '15 minutes' AND r.ts <= '{now}' ORDER BY r.sensor, r.ts DESC;

WITH latest AS (SELECT sensor, field, ts, air_temp, row_number() OVER (PARTITION BY sensor ORDER BY ts DESC) AS n FROM readings WHERE field IN (SELECT field FROM fields WHERE shed = {shed}) AND ts > '{now}'::timestamp - interval '15 minutes' AND ts <= '{now}') SELECT sensor, name, ts, air_temp FROM latest JOIN fields USING (field) WHERE n = 1 ORDER BY sensor;

-- question: farm-cells-to-pack
-- class: look-up
-- Which 25 stations have the flattest cells now, so that I can pack the van?
SELECT sensor, last(battery, ts) AS volts, max(ts) AS heard FROM readings WHERE ts > TIMESTAMP '{now}' - INTERVAL '1 day' AND ts <= '{now}' GROUP BY sensor ORDER BY volts, sensor LIMIT 25;
-- duckdb
SELECT sensor, arg_max(battery, ts) AS volts, max(ts) AS heard FROM readings WHERE ts > TIMESTAMP '{now}' - INTERVAL '1 day' AND ts <= '{now}' GROUP BY sensor ORDER BY volts, sensor LIMIT 25;

SELECT sensor, battery AS volts, ts AS heard FROM (SELECT sensor, battery, ts, ROW_NUMBER() OVER (PARTITION BY sensor ORDER BY ts DESC) AS seq FROM readings WHERE ts > TIMESTAMP '{now}' - INTERVAL '24 hours' AND ts <= '{now}') x WHERE seq = 1 ORDER BY volts, sensor FETCH FIRST 25 ROWS ONLY;

-- question: farm-drilling-morning
-- class: look-up
-- What did each station of my field last read before six on the morning that we drilled?
SELECT DISTINCT ON (sensor) sensor, ts, soil_temp, moisture FROM readings WHERE field = {field} AND ts >= '{day} 00:00:00' AND ts < '{day} 06:00:00' ORDER BY sensor, ts DESC;

SELECT sensor, max(ts) AS ts, max_by(soil_temp, ts) AS soil_temp, last(moisture ORDER BY ts) AS moisture FROM readings WHERE field = {field} AND ts >= DATE '{day}' AND ts < DATE '{day}' + INTERVAL '6 hours' GROUP BY sensor ORDER BY sensor;

-- question: farm-pump-trip-log
-- class: look-up
-- period: 5m..20m
-- What exactly did my pump report around the time that it tripped?
SELECT ts AS "time", metric, value FROM metrics WHERE device = '{pump}' AND metric IN ('flow_lpm', 'pressure_bar') AND ts BETWEEN '{from}' AND '{to}' ORDER BY 1, 2;

-- question: farm-link-band
-- class: routine
-- period: 2h..24h
-- What are this station's worst, mean and best signal every two minutes?
SELECT date_bin(INTERVAL '2 minutes', ts, TIMESTAMP '1970-01-01 00:00:00') AS time, min(rssi) AS worst, avg(rssi) AS mean, max(rssi) AS best FROM readings WHERE sensor = '{sensor}' AND ts >= '{from}' AND ts <= '{to}' GROUP BY 1 ORDER BY 1;
-- duckdb
SELECT time_bucket(INTERVAL '2 minutes', ts) AS time, min(rssi) AS worst, avg(rssi) AS mean, max(rssi) AS best FROM readings WHERE sensor = '{sensor}' AND ts >= '{from}' AND ts <= '{to}' GROUP BY 1 ORDER BY 1;

SELECT to_timestamp(floor(extract(epoch FROM ts) / 120) * 120) AS time, min(rssi) AS worst, avg(rssi) AS mean, max(rssi) AS best FROM readings WHERE sensor = '{sensor}' AND ts BETWEEN '{from}' AND '{to}' GROUP BY 1 ORDER BY 1;

-- question: farm-stuck-probes
-- class: routine
-- period: 2h..5h
-- Which stations' moisture has not moved at all?
SELECT sensor, count(moisture) AS n, min(moisture) AS stuck_at FROM readings WHERE ts >= '{from}' AND ts < '{to}' GROUP BY sensor HAVING min(moisture) = max(moisture) AND count(moisture) > 10 ORDER BY sensor;

SELECT sensor, n, lo AS stuck_at FROM (SELECT sensor, count(moisture) AS n, min(moisture) AS lo, max(moisture) - min(moisture) AS spread FROM readings WHERE ts >= '{from}' AND ts < '{to}' GROUP BY ALL) t WHERE spread = 0 AND n > 10 ORDER BY sensor;

-- question: farm-odd-probe-out
-- class: routine
-- period: 4h..24h
-- How far is each station's soil temperature from the mean of its field's stations, in my shed?
SELECT field, sensor, avg(soil_temp) AS mean, stddev(soil_temp) AS sd, avg(soil_temp) - avg(avg(soil_temp)) OVER (PARTITION BY field) AS departure FROM readings WHERE field IN (SELECT field FROM fields WHERE shed = {shed}) AND ts >= '{from}' AND ts < '{to}' GROUP BY field, sensor ORDER BY field, sensor;

-- question: farm-blank-values-by-model
-- class: routine
-- period: 6h..24h
-- What share of each model's messages had no moisture or no air temperature?
SELECT s.model, count(*) AS messages, CAST(count(*) - count(r.moisture) AS DOUBLE) / count(*) AS no_moisture, CAST(count(*) - count(r.air_temp) AS DOUBLE) / count(*) AS no_air_temp FROM readings r LEFT JOIN sensors s ON r.sensor = s.sensor WHERE r.ts >= '{from}' AND r.ts < '{to}' GROUP BY s.model ORDER BY s.model;

-- question: farm-seedbed-warming
-- class: routine
-- period: 21d..90d
-- What is the five-day running mean of my field's soil temperature at 10 cm?
SELECT day, temp, avg(temp) OVER (ORDER BY day ROWS BETWEEN 4 PRECEDING AND CURRENT ROW) AS five_day FROM (SELECT CAST(ts AS DATE) AS day, avg(soil_temp) AS temp FROM readings WHERE field = {field} AND sensor IN (SELECT sensor FROM sensors WHERE depth_cm = 10) AND ts >= '{from_day}' AND ts < '{to_day}' GROUP BY 1) d ORDER BY day;

SELECT r.ts::date AS day, avg(r.soil_temp) AS temp, avg(avg(r.soil_temp)) OVER (ORDER BY r.ts::date ROWS 4 PRECEDING) AS five_day FROM readings r JOIN sensors s ON s.sensor = r.sensor AND s.depth_cm = 10 WHERE r.field = {field} AND r.ts >= '{from_day}' AND r.ts < '{to_day}' GROUP BY r.ts::date ORDER BY 1;

-- question: farm-salinity-report
-- class: routine
-- period: 60d..180d
-- What were mean and peak conductivity by month and crop, with a total for each month?
SELECT to_char(r.ts, 'YYYY-MM') AS month, f.crop, avg(r.conductivity) AS mean_ec, max(r.conductivity) AS peak_ec FROM readings r JOIN fields f ON f.field = r.field WHERE r.ts >= '{from_day}' AND r.ts < '{to_day}' GROUP BY GROUPING SETS ((to_char(r.ts, 'YYYY-MM'), f.crop), (to_char(r.ts, 'YYYY-MM'))) ORDER BY month, crop NULLS LAST;
-- duckdb
SELECT strftime(r.ts, '%Y-%m') AS month, f.crop, avg(r.conductivity) AS mean_ec, max(r.conductivity) AS peak_ec FROM readings r JOIN fields f ON f.field = r.field WHERE r.ts >= '{from_day}' AND r.ts < '{to_day}' GROUP BY GROUPING SETS ((strftime(r.ts, '%Y-%m'), f.crop), (strftime(r.ts, '%Y-%m'))) ORDER BY month, crop NULLS LAST;

-- question: farm-cell-discharge
-- class: routine
-- period: 30d..180d
-- How has this station's lowest voltage gone from day to day?
SELECT date_trunc('day', ts AT TIME ZONE 'Europe/London') AS day, min(battery) AS volts, count(*) AS messages FROM readings WHERE sensor = '{sensor}' AND ts >= '{from}' AND ts < '{to}' GROUP BY 1 ORDER BY 1;

SELECT date_trunc('day', "source"."ts" AT TIME ZONE 'Europe/London') AS "day", MIN("source"."battery") AS "volts", COUNT(*) AS "messages" FROM (SELECT * FROM "readings" WHERE "ts" >= '{from}' AND "ts" < '{to}') AS "source" WHERE "source"."sensor" = '{sensor}' GROUP BY date_trunc('day', "source"."ts" AT TIME ZONE 'Europe/London') ORDER BY "day" ASC;

-- question: farm-sunshine-totals
-- class: routine
-- period: 14d..120d
-- How many megajoules of sun fell on a square metre at my shed each day, and in all?
SELECT day, mj, sum(mj) OVER (ORDER BY day) AS mj_to_date FROM (SELECT CAST(ts AT TIME ZONE 'Europe/London' AS DATE) AS day, avg(value) * 0.0864 AS mj FROM metrics WHERE device = '{weather}' AND metric = 'solar_wm2' AND ts >= '{from_day}' AND ts < '{to_day}' GROUP BY 1) d ORDER BY day;

-- question: farm-irrigate-next
-- class: value
-- period: 2h..12h
-- In which fields were readings under the trigger point, and what share of them?
SELECT field, count(*) FILTER (WHERE moisture < {20.0..28.0}) AS dry, CAST(count(*) FILTER (WHERE moisture < {20.0..28.0}) AS DOUBLE) / count(*) AS share FROM readings WHERE moisture BETWEEN 0 AND 100 AND field IS NOT NULL AND ts >= '{from}' AND ts < '{to}' GROUP BY field HAVING min(moisture) < {20.0..28.0} ORDER BY dry DESC, field;

SELECT * FROM (SELECT field, count(CASE WHEN moisture < {20.0..28.0} THEN 1 END) AS dry, avg(CASE WHEN moisture < {20.0..28.0} THEN 1e0 ELSE 0e0 END) AS share FROM readings WHERE moisture >= 0 AND field IS NOT NULL AND ts >= '{from}' AND ts < '{to}' GROUP BY field) t WHERE dry > 0 ORDER BY dry DESC, field;

-- question: farm-blight-hours
-- class: value
-- period: 7d..28d
-- In how many hours of each day did each potato field see high humidity?
SELECT r.field, r.ts::date AS day, count(DISTINCT date_trunc('hour', r.ts)) AS humid_hours FROM readings r JOIN fields f ON f.field = r.field WHERE f.crop = 'potato' AND r.humidity >= {88..93} AND r.ts >= '{from_day}' AND r.ts < '{to_day}' GROUP BY 1, 2 ORDER BY 1, 2;

-- question: farm-clean-daily-range
-- class: value
-- period: 14d..90d
-- With the fault code taken out, what were each field's low, mean and high moisture each day?
SELECT field, date_trunc('day', ts) AS day, min(nullif(moisture, -999)) AS low, avg(nullif(moisture, -999)) AS mean, max(nullif(moisture, -999)) AS high FROM readings WHERE ts >= '{from_day}' AND ts < '{to_day}' GROUP BY 1, 2 ORDER BY 1 NULLS LAST, 2;

WITH clean AS (SELECT ts, field, CASE WHEN moisture < 0 THEN NULL ELSE moisture END AS vwc FROM readings WHERE ts >= '{from_day}' AND ts < '{to_day}') SELECT field, time_bucket('1 day', ts) AS day, min(vwc) AS low, avg(vwc) AS mean, max(vwc) AS high FROM clean GROUP BY 1, 2 ORDER BY 1 NULLS LAST, 2;

-- question: farm-station-status-history
-- class: value
-- period: 30d..180d
-- Which states has this station been in, how often, and from when to when?
SELECT status, count(*) AS messages, min(ts) AS first_seen, max(ts) AS last_seen FROM readings WHERE sensor = '{sensor}' AND ts >= '{from}' AND ts < '{to}' GROUP BY status ORDER BY status;

-- question: farm-cells-gone-low
-- class: value
-- period: 14d..60d
-- How many stations of each model dropped under the voltage limit each week?
SELECT date_trunc('week', r.ts) AS week, s.model, count(DISTINCT r.sensor) AS stations FROM readings r JOIN sensors s ON s.sensor = r.sensor WHERE r.battery < {3.20..3.40} AND r.ts >= '{from}' AND r.ts < '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

SELECT week, model, count(*) AS stations FROM (SELECT DISTINCT date_trunc('week', ts) AS week, sensor FROM readings WHERE battery < {3.20..3.40} AND ts >= '{from}' AND ts < '{to}') low JOIN sensors USING (sensor) GROUP BY week, model ORDER BY week, model;

-- question: farm-store-excursions
-- class: value
-- period: 6h..24h
-- Which cold stores went over their limit, how far, and from when to when?
SELECT device, count(*) AS samples, max(value) AS warmest, min(ts) AS first_over, max(ts) AS last_over FROM metrics WHERE metric = 'store_temp' AND value > {6.0..7.5} AND ts >= '{from}' AND ts < '{to}' GROUP BY device ORDER BY warmest DESC, device;

-- question: h2-morning-round
-- class: look-up
-- Before I walk my field: what did each of its stations last say, since yesterday?
SELECT DISTINCT ON (sensor) sensor, ts, moisture, soil_temp, status FROM readings
WHERE field = {field} AND ts > TIMESTAMP '{now}' - INTERVAL '24 hours' AND ts <= '{now}'
ORDER BY sensor, ts DESC;

SELECT t.sensor, t.ts, t.moisture, t.soil_temp, t.status
FROM (SELECT r.*, row_number() OVER (PARTITION BY r.sensor ORDER BY r.ts DESC) AS rn FROM readings r
      WHERE r.field = {field} AND r.ts > TIMESTAMP '{now}' - INTERVAL '1 day' AND r.ts <= '{now}') t
WHERE t.rn = 1 ORDER BY t.sensor;

-- question: h2-standing-at-the-station
-- class: look-up
-- I am standing at this station. What is the very last thing that we heard from it?
SELECT ts, field, battery, rssi, status FROM readings
WHERE sensor = '{sensor}' AND ts <= '{now}' ORDER BY ts DESC LIMIT 1;

SELECT DISTINCT ts, field, battery, rssi, status FROM readings
WHERE sensor = '{sensor}' AND ts <= '{now}'
  AND ts = (SELECT max(ts) FROM readings WHERE sensor = '{sensor}' AND ts <= '{now}');

-- question: h2-cells-to-pack
-- class: look-up
-- Which stations' latest battery voltage is low, and which model are they, so that I pack the right cells?
WITH latest AS (
  SELECT DISTINCT ON (sensor) sensor, field, ts, battery FROM readings
  WHERE ts >= TIMESTAMP '{now}' - INTERVAL '3 days' AND ts <= '{now}' ORDER BY sensor, ts DESC)
SELECT l.sensor, s.model, l.field, l.battery FROM latest l JOIN sensors s ON s.sensor = l.sensor
WHERE l.battery < {3.20..3.40} ORDER BY l.battery, l.sensor;

SELECT DISTINCT r.sensor, s.model, r.field, r.battery
FROM readings r
JOIN (SELECT sensor, max(ts) AS last_ts FROM readings
      WHERE ts BETWEEN TIMESTAMP '{now}' - INTERVAL '3 days' AND TIMESTAMP '{now}' GROUP BY sensor) m
  ON m.sensor = r.sensor AND m.last_ts = r.ts
JOIN sensors s ON s.sensor = r.sensor
WHERE r.ts BETWEEN TIMESTAMP '{now}' - INTERVAL '3 days' AND TIMESTAMP '{now}' AND r.battery < {3.20..3.40}
ORDER BY r.battery, r.sensor;

-- question: h2-dropped-off-this-week
-- class: look-up
-- Which stations reported in the last week but not in the last few hours?
SELECT sensor, max(ts) AS last_heard FROM readings
WHERE ts >= TIMESTAMP '{now}' - INTERVAL '7 days' AND ts <= '{now}'
GROUP BY sensor HAVING max(ts) < TIMESTAMP '{now}' - INTERVAL '{2..12} hours' ORDER BY last_heard, sensor;

SELECT "sensor", "last_heard"
FROM (SELECT "sensor", MAX("ts") AS "last_heard" FROM readings
      WHERE "ts" <= TIMESTAMP '{now}' AND "ts" >= TIMESTAMP '{now}' - INTERVAL '168 hours' GROUP BY 1) AS "source"
WHERE "last_heard" < TIMESTAMP '{now}' - INTERVAL '{2..12} hours' ORDER BY 2 ASC, 1 ASC;

-- question: h2-register-roll-call
-- class: look-up
-- Which stations on the asset register have sent nothing in the last hour or so?
SELECT s.sensor, s.model, s.depth_cm FROM sensors s
WHERE NOT EXISTS (SELECT 1 FROM readings r WHERE r.sensor = s.sensor
                  AND r.ts > TIMESTAMP '{now}' - INTERVAL '{45..120} minutes' AND r.ts <= '{now}')
ORDER BY s.sensor;

SELECT s.sensor, s.model, s.depth_cm FROM sensors s
LEFT JOIN (SELECT DISTINCT sensor FROM readings
           WHERE ts > TIMESTAMP '{now}' - INTERVAL '{45..120} minutes' AND ts <= '{now}') heard ON heard.sensor = s.sensor
WHERE heard.sensor IS NULL ORDER BY 1;

-- question: h2-bucket-test-trace
-- class: look-up
-- I poured a bucket over this probe. Show me every row that it sent in those few minutes.
SELECT ts, moisture, soil_temp, conductivity, status FROM readings
WHERE sensor = '{sensor}' AND ts >= TIMESTAMP '{to}' - INTERVAL '{4..15} minutes' AND ts < '{to}' ORDER BY ts;

SELECT readings.ts AS "time", readings.moisture, readings.soil_temp, readings.conductivity, readings.status FROM readings
WHERE readings.ts < TIMESTAMP '{to}' AND readings.ts >= TIMESTAMP '{to}' - INTERVAL '{4..15} minutes'
  AND readings.sensor IN ('{sensor}') ORDER BY 1 ASC;

-- question: h2-hand-sample-match
-- class: look-up
-- We took a hand sample at half past nine by the farm's clock. What did the station say around then, with its offset?
SELECT DISTINCT r.ts, r.moisture, r.moisture + s.moisture_offset AS corrected, s.depth_cm
FROM readings r JOIN sensors s ON s.sensor = r.sensor
WHERE r.sensor = '{sensor}'
  AND r.ts >= (TIMESTAMP '{day} 09:25:00' AT TIME ZONE 'Europe/London')
  AND r.ts < (TIMESTAMP '{day} 09:35:00' AT TIME ZONE 'Europe/London')
ORDER BY r.ts;

-- question: h2-shed-panel-now
-- class: look-up
-- What is the current value of everything in my shed?
SELECT DISTINCT ON (m.device, m.metric) m.device, m.metric, m.ts, m.value
FROM metrics m JOIN devices d ON d.device = m.device
WHERE d.shed = {shed} AND m.ts > TIMESTAMP '{now}' - INTERVAL '6 hours' AND m.ts <= '{now}'
ORDER BY m.device, m.metric, m.ts DESC;

SELECT device, metric, ts, value
FROM (SELECT device, metric, ts, value, row_number() OVER (PARTITION BY device, metric ORDER BY ts DESC) AS n FROM metrics
      WHERE device IN ('{pump}', '{tank}', '{weather}', '{store}', '{gateway}')
        AND ts > TIMESTAMP '{now}' - INTERVAL '6 hours' AND ts <= '{now}') x
WHERE n = 1 ORDER BY device, metric;

-- question: h2-crop-last-good-moisture
-- class: look-up
-- For every station under this crop, what is the latest moisture that is neither missing nor a fault?
SELECT DISTINCT ON (r.sensor) r.sensor, f.name, r.ts, r.moisture
FROM readings r JOIN fields f ON f.field = r.field
WHERE f.crop = '{crop}' AND r.moisture > 0 AND r.ts >= TIMESTAMP '{now}' - INTERVAL '2 days' AND r.ts <= '{now}'
ORDER BY r.sensor, r.ts DESC;

WITH good AS (
  SELECT sensor, field, ts, moisture, rank() OVER (PARTITION BY sensor ORDER BY ts DESC) AS recency FROM readings
  WHERE field IN (SELECT field FROM fields WHERE crop = '{crop}') AND moisture IS NOT NULL AND moisture <> -999
    AND ts >= TIMESTAMP '{now}' - INTERVAL '48 hours' AND ts <= '{now}')
SELECT DISTINCT g.sensor, f.name, g.ts, g.moisture FROM good g JOIN fields f ON f.field = g.field
WHERE g.recency = 1 ORDER BY g.sensor;

-- question: h2-state-at-drilling
-- class: look-up
-- As things stood at seven on the morning we drilled, what had each station of these two fields last read?
SELECT DISTINCT ON (sensor) sensor, field, ts, soil_temp, moisture FROM readings
WHERE field IN ({field}, {other_field}) AND ts <= '{day} 07:00:00' AND ts >= '2026-01-01'
ORDER BY sensor, ts DESC;

-- question: h2-fleet-status-tile
-- class: look-up
-- Going by each station's latest report today, how many of each model are in each status?
SELECT s.model, l.status, count(*) AS stations
FROM (SELECT DISTINCT ON (sensor) sensor, status FROM readings
      WHERE ts >= date_trunc('day', TIMESTAMP '{now}') - INTERVAL '1 hour' AND ts <= '{now}' ORDER BY sensor, ts DESC) l
JOIN sensors s ON s.sensor = l.sensor GROUP BY s.model, l.status ORDER BY s.model, l.status;

WITH numbered AS (
  SELECT s.model, r.status, row_number() OVER (PARTITION BY r.sensor ORDER BY r.ts DESC) AS rn
  FROM readings r INNER JOIN sensors s ON r.sensor = s.sensor
  WHERE r.ts >= date_trunc('day', TIMESTAMP '{now}') - INTERVAL '1 hour' AND r.ts <= '{now}')
SELECT model, status, count(*) AS stations FROM numbered WHERE rn = 1 GROUP BY 1, 2 ORDER BY 1, 2;

-- question: h2-tail-after-repair
-- class: look-up
-- I have just reseated the antenna. Show me this station's last few packets.
SELECT DISTINCT ts, rssi, battery, status FROM readings
WHERE sensor = '{sensor}' AND ts <= '{now}' ORDER BY ts DESC LIMIT {10..30};

-- question: h2-lost-since-yesterday
-- class: look-up
-- Which stations of my shed's fields were heard in the day before last, but not in the last day?
SELECT r.sensor FROM readings r JOIN fields f ON f.field = r.field
WHERE f.shed = {shed} AND r.ts >= TIMESTAMP '{now}' - INTERVAL '2 days' AND r.ts <= '{now}'
EXCEPT
SELECT sensor FROM readings WHERE ts >= TIMESTAMP '{now}' - INTERVAL '1 day' AND ts <= '{now}'
ORDER BY sensor;

SELECT DISTINCT sensor FROM readings
WHERE field IN (SELECT field FROM fields WHERE shed = {shed})
  AND ts >= TIMESTAMP '{now}' - INTERVAL '2 days' AND ts <= '{now}'
  AND sensor NOT IN (SELECT sensor FROM readings WHERE ts >= TIMESTAMP '{now}' - INTERVAL '1 day' AND ts <= '{now}')
ORDER BY sensor;

-- question: h2-emptiest-tanks-now
-- class: look-up
-- How full is each tank right now, the emptiest first?
SELECT device, ts, level_pct
FROM (SELECT DISTINCT ON (device) device, ts, value AS level_pct FROM metrics
      WHERE metric = 'level_pct' AND ts <= '{now}' ORDER BY device, ts DESC) latest
ORDER BY level_pct, device;

SELECT DISTINCT m.device, m.ts, m.value AS level_pct FROM metrics m
JOIN (SELECT device, max(ts) AS ts FROM metrics WHERE device LIKE 'tank-%' AND metric = 'level_pct' AND ts <= '{now}' GROUP BY device) l
  ON l.device = m.device AND l.ts = m.ts
WHERE m.metric = 'level_pct' AND m.ts <= '{now}' ORDER BY level_pct, m.device;

-- question: h2-last-seen-inventory
-- class: look-up
-- For the insurer's inventory: every station at this depth, and when it was last heard, if ever.
SELECT s.sensor, s.model, l.last_seen FROM sensors s
LEFT JOIN (SELECT sensor, max(ts) AS last_seen FROM readings WHERE ts >= '2026-01-01' AND ts <= '{now}' GROUP BY sensor) l
  ON l.sensor = s.sensor
WHERE s.depth_cm = 60 ORDER BY s.sensor;

SELECT s.sensor, s.model,
       (SELECT max(r.ts) FROM readings r WHERE r.sensor = s.sensor AND r.ts >= '2026-01-01' AND r.ts <= '{now}') AS last_seen
FROM sensors s WHERE s.depth_cm = 60 ORDER BY s.sensor;

-- question: h2-quarter-hour-panel
-- class: routine
-- period: 1d..3d
-- Plot my field's air temperature and humidity by the quarter of an hour.
SELECT date_bin(INTERVAL '15 minutes', ts, TIMESTAMP '2026-01-01 00:00:00') AS bucket, avg(air_temp) AS air, avg(humidity) AS rh
FROM readings WHERE field = {field} AND ts BETWEEN '{from}' AND '{to}' GROUP BY 1 ORDER BY 1;
-- duckdb
SELECT time_bucket(INTERVAL '15 minutes', ts) AS bucket, avg(air_temp) AS air, avg(humidity) AS rh
FROM readings WHERE field = {field} AND ts BETWEEN '{from}' AND '{to}' GROUP BY 1 ORDER BY 1;

SELECT to_timestamp(floor(extract(epoch FROM ts) / 900) * 900) AS "time", avg(air_temp) AS "air", avg(humidity) AS "rh"
FROM readings WHERE ts BETWEEN '{from}' AND '{to}' AND field IN ({field}) GROUP BY 1 ORDER BY 1;

-- question: h2-spray-diary-weather
-- class: routine
-- period: 7d..45d
-- For the spray diary: the lowest, highest and mean air temperature in my field on each local day.
SELECT CAST(ts AT TIME ZONE 'Europe/London' AS DATE) AS local_day, min(air_temp) AS low, max(air_temp) AS high, avg(air_temp) AS mean
FROM readings WHERE field = {field} AND ts >= '{from_day}' AND ts < '{to_day}' GROUP BY 1 ORDER BY 1;

SELECT CAST(d AS DATE) AS local_day, low, high, mean
FROM (SELECT date_trunc('day', ts AT TIME ZONE 'Europe/London') AS d, min(air_temp) AS low, max(air_temp) AS high, avg(air_temp) AS mean
      FROM readings WHERE ts >= '{from_day}' AND ts < '{to_day}' AND field = {field} GROUP BY 1) days
ORDER BY local_day;

-- question: h2-crop-heat-sum
-- class: routine
-- period: 30d..150d
-- How have the degree days of this crop added up, from each day's low and high over its fields?
WITH daily AS (
  SELECT date_trunc('day', r.ts) AS day, c.base_temp, min(r.air_temp) AS low, max(r.air_temp) AS high
  FROM readings r JOIN fields f ON f.field = r.field JOIN crops c ON c.crop = f.crop
  WHERE c.crop = '{crop}' AND r.ts >= '{from_day}' AND r.ts < '{to_day}' GROUP BY 1, 2)
SELECT day, sum(greatest((low + high) / 2 - base_temp, 0)) OVER (ORDER BY day) AS heat_sum FROM daily ORDER BY day;

-- question: h2-salts-by-soil-and-depth
-- class: routine
-- period: 14d..90d
-- What are the mean and spread of conductivity for each soil and depth, week by week?
SELECT date_trunc('week', r.ts) AS week, f.soil, s.depth_cm, avg(r.conductivity) AS mean_ec, stddev(r.conductivity) AS sd_ec
FROM readings r JOIN fields f ON f.field = r.field JOIN sensors s ON s.sensor = r.sensor
WHERE r.ts >= '{from}' AND r.ts < '{to}' GROUP BY 1, 2, 3 ORDER BY 1, 2, 3;

SELECT date_trunc('week', "readings"."ts") AS "ts", "Fields"."soil" AS "Fields__soil", "Sensors"."depth_cm" AS "Sensors__depth_cm",
       AVG("readings"."conductivity") AS "avg", STDDEV_SAMP("readings"."conductivity") AS "stddev"
FROM readings
LEFT JOIN fields AS "Fields" ON "readings"."field" = "Fields"."field"
LEFT JOIN sensors AS "Sensors" ON "readings"."sensor" = "Sensors"."sensor"
WHERE "readings"."ts" >= TIMESTAMP '{from}' AND "readings"."ts" < TIMESTAMP '{to}' AND "Fields"."soil" IS NOT NULL
GROUP BY date_trunc('week', "readings"."ts"), "Fields"."soil", "Sensors"."depth_cm" ORDER BY 1, 2, 3;

-- question: h2-completeness-by-station
-- class: routine
-- period: 3d..30d
-- For each station in my shed's fields, how many rows came, and what share lacked a moisture or an air temperature?
SELECT r.sensor, count(*) AS n, 1 - CAST(count(r.moisture) AS DOUBLE PRECISION) / count(*) AS no_moisture,
       1 - CAST(count(r.air_temp) AS DOUBLE PRECISION) / count(*) AS no_air
FROM readings r JOIN fields f ON f.field = r.field
WHERE f.shed = {shed} AND r.ts >= '{from}' AND r.ts < '{to}' GROUP BY r.sensor ORDER BY r.sensor;

-- question: h2-radio-by-hour-of-day
-- class: routine
-- period: 7d..28d
-- Does the radio get worse at certain hours of the day, and does it depend on the model?
SELECT s.model, extract(hour FROM r.ts) AS hour_utc, avg(r.rssi) AS mean_rssi, min(r.rssi) AS worst
FROM readings r JOIN sensors s ON s.sensor = r.sensor
WHERE r.ts >= '{from}' AND r.ts < '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

SELECT model, hour_utc, avg(rssi) AS mean_rssi, min(rssi) AS worst
FROM (SELECT sensor, rssi, date_part('hour', ts) AS hour_utc FROM readings WHERE ts >= '{from}' AND ts < '{to}') t
JOIN sensors USING (sensor) GROUP BY model, hour_utc ORDER BY model, hour_utc;

-- question: h2-week-against-week
-- class: routine
-- How does each field's mean humidity in the last seven days compare with the seven before?
SELECT field,
       avg(humidity) FILTER (WHERE ts >= TIMESTAMP '{now}' - INTERVAL '7 days') AS this_week,
       avg(humidity) FILTER (WHERE ts < TIMESTAMP '{now}' - INTERVAL '7 days') AS last_week
FROM readings WHERE field IS NOT NULL AND ts >= TIMESTAMP '{now}' - INTERVAL '14 days' AND ts <= '{now}'
GROUP BY field ORDER BY field;

SELECT field,
       AVG(CASE WHEN ts >= TIMESTAMP '{now}' - INTERVAL '7 days' THEN humidity END) AS this_week,
       AVG(CASE WHEN ts < TIMESTAMP '{now}' - INTERVAL '7 days' THEN humidity ELSE NULL END) AS last_week
FROM readings WHERE ts BETWEEN TIMESTAMP '{now}' - INTERVAL '14 days' AND TIMESTAMP '{now}' AND NOT (field IS NULL)
GROUP BY 1 ORDER BY 1;

-- question: h2-battery-run-down
-- class: routine
-- period: 21d..120d
-- Show this station's daily battery voltage, its change from the day before and a seven-day mean.
SELECT day, volts, volts - lag(volts) OVER (ORDER BY day) AS change,
       avg(volts) OVER (ORDER BY day ROWS BETWEEN 6 PRECEDING AND CURRENT ROW) AS smooth
FROM (SELECT date_trunc('day', ts) AS day, avg(battery) AS volts FROM readings
      WHERE sensor = '{sensor}' AND ts >= '{from}' AND ts < '{to}' GROUP BY 1) d
ORDER BY day;

SELECT date_trunc('day', ts) AS day, avg(battery) AS volts,
       avg(battery) - lag(avg(battery), 1) OVER (ORDER BY date_trunc('day', ts)) AS change,
       avg(avg(battery)) OVER (ORDER BY date_trunc('day', ts) ROWS BETWEEN 6 PRECEDING AND CURRENT ROW) AS smooth
FROM readings WHERE sensor = '{sensor}' AND ts >= '{from}' AND ts < '{to}' GROUP BY date_trunc('day', ts) ORDER BY 1;

-- question: h2-store-log-for-auditor
-- class: routine
-- period: 2d..10d
-- The auditor wants the store's hourly mean and peak CO2, and the share of the hour that its door stood open.
SELECT date_trunc('hour', ts) AS hour,
       avg(CASE WHEN metric = 'co2_ppm' THEN value END) AS mean_co2,
       max(CASE WHEN metric = 'co2_ppm' THEN value END) AS peak_co2,
       avg(CASE WHEN metric = 'door_open' THEN value END) AS door_share
FROM metrics WHERE device = '{store}' AND ts >= '{from}' AND ts < '{to}' GROUP BY 1 ORDER BY 1;

SELECT c.hour, c.mean_co2, c.peak_co2, d.door_share
FROM (SELECT date_trunc('hour', ts) AS hour, avg(value) AS mean_co2, max(value) AS peak_co2 FROM metrics
      WHERE device = '{store}' AND metric = 'co2_ppm' AND ts >= '{from}' AND ts < '{to}' GROUP BY 1) c
LEFT JOIN (SELECT date_trunc('hour', ts) AS hour, avg(value) AS door_share FROM metrics
      WHERE device = '{store}' AND metric = 'door_open' AND ts >= '{from}' AND ts < '{to}' GROUP BY 1) d ON d.hour = c.hour
ORDER BY c.hour;

-- question: h2-sun-and-wind-by-month
-- class: routine
-- period: 60d..180d
-- Where should the solar panels or a turbine go? Mean and peak sun and wind at each shed, by month.
SELECT d.shed, m.metric, date_trunc('month', m.ts) AS month, avg(m.value) AS mean, max(m.value) AS peak
FROM metrics m JOIN devices d ON d.device = m.device
WHERE d.kind = 'weather' AND m.metric IN ('solar_wm2', 'wind_ms') AND m.ts >= '{from}' AND m.ts < '{to}'
GROUP BY 1, 2, 3 ORDER BY 1, 2, 3;

-- question: h2-met-office-day
-- class: routine
-- period: 7d..30d
-- The Met Office's day runs from nine to nine. What were the low and the high in these two fields on each such day?
SELECT date_bin(INTERVAL '1 day', ts, TIMESTAMP '2025-12-31 09:00:00') AS met_day, field, min(air_temp) AS low, max(air_temp) AS high
FROM readings WHERE field IN ({field}, {other_field}) AND ts >= '{from}' AND ts < '{to}' GROUP BY 1, 2 ORDER BY 1, 2;
-- duckdb
SELECT time_bucket(INTERVAL '1 day', ts, INTERVAL '9 hours') AS met_day, field, min(air_temp) AS low, max(air_temp) AS high
FROM readings WHERE field IN ({field}, {other_field}) AND ts >= '{from}' AND ts < '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

SELECT date_trunc('day', ts - INTERVAL '9 hours') + INTERVAL '9 hours' AS met_day, field, min(air_temp) AS low, max(air_temp) AS high
FROM readings WHERE (field = {field} OR field = {other_field}) AND ts >= '{from}' AND ts < '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

-- question: h2-ingest-pulse
-- class: routine
-- Is data still flowing? Rows in each minute of the last hour or three, over the whole farm.
SELECT date_trunc('minute', ts) AS minute, count(*) AS n FROM readings
WHERE ts >= TIMESTAMP '{now}' - INTERVAL '{60..180} minutes' AND ts <= '{now}' GROUP BY 1 ORDER BY 1;

SELECT to_timestamp(floor(extract(epoch FROM ts) / 60) * 60) AS "time", count(sensor) AS "rows" FROM readings
WHERE ts BETWEEN TIMESTAMP '{now}' - INTERVAL '{60..180} minutes' AND TIMESTAMP '{now}' GROUP BY 1 ORDER BY 1;

-- question: h2-field-against-its-crop
-- class: routine
-- period: 7d..60d
-- Is each field warmer or colder than the other fields of its crop, weighted by area?
WITH per_field AS (
  SELECT field, avg(air_temp) AS air FROM readings WHERE ts >= '{from}' AND ts < '{to}' GROUP BY field)
SELECT f.crop, f.field, f.name, p.air,
       sum(p.air * f.hectares) OVER (PARTITION BY f.crop) / sum(f.hectares) OVER (PARTITION BY f.crop) AS crop_air
FROM per_field p JOIN fields f ON f.field = p.field ORDER BY f.crop, f.field;

-- question: h2-describe-one-day
-- class: routine
-- Summarise one day for each station of my field: rows, first and last, and the statistics of humidity.
SELECT sensor, count(*) AS n, min(ts) AS first_ts, max(ts) AS last_ts, avg(humidity) AS mean, stddev_samp(humidity) AS sd,
       min(humidity) AS low, max(humidity) AS high
FROM readings WHERE field = {field} AND ts >= '{day}' AND ts < DATE '{day}' + INTERVAL '1 day' GROUP BY sensor ORDER BY sensor;

SELECT sensor, COUNT(1) AS n, MIN(ts) AS first_ts, MAX(ts) AS last_ts, AVG(humidity) AS mean, STDDEV(humidity) AS sd,
       MIN(humidity) AS low, MAX(humidity) AS high
FROM readings WHERE CAST(ts AS DATE) = DATE '{day}' AND field = {field} GROUP BY 1 ORDER BY 1;

-- question: h2-data-bill-with-totals
-- class: routine
-- period: 28d..92d
-- We share the airtime bill by rows sent. How many came from each shed and crop, with subtotals?
SELECT f.shed, f.crop, count(*) AS n FROM readings r JOIN fields f ON f.field = r.field
WHERE r.ts >= '{from_day}' AND r.ts < '{to_day}'
GROUP BY ROLLUP (f.shed, f.crop) ORDER BY f.shed NULLS LAST, f.crop NULLS LAST;

-- question: h2-night-air-by-field
-- class: routine
-- period: 5d..21d
-- What were the lowest air temperature and the mean humidity between ten at night and six, farm time, in each field of this crop?
SELECT f.field, f.name, min(r.air_temp) AS low, avg(r.humidity) AS rh
FROM readings r JOIN fields f ON f.field = r.field
WHERE f.crop = '{crop}' AND r.ts >= '{from}' AND r.ts < '{to}'
  AND (extract(hour FROM r.ts AT TIME ZONE 'Europe/London') >= 22 OR extract(hour FROM r.ts AT TIME ZONE 'Europe/London') < 6)
GROUP BY f.field, f.name ORDER BY f.field;

SELECT f.field, f.name, min(r.air_temp) AS low, avg(r.humidity) AS rh FROM fields f, readings r
WHERE r.field = f.field AND f.crop = '{crop}' AND r.ts >= '{from}' AND r.ts < '{to}'
  AND date_part('hour', r.ts AT TIME ZONE 'Europe/London') NOT BETWEEN 6 AND 21
GROUP BY 1, 2 ORDER BY 1;

-- question: h2-clean-moisture-profile
-- class: value
-- period: 7d..60d
-- What was the daily moisture at each depth of my field, leaving out the faults?
SELECT date_trunc('day', r.ts) AS day, s.depth_cm, avg(r.moisture) AS moisture, count(*) AS n
FROM readings r JOIN sensors s ON s.sensor = r.sensor
WHERE r.field = {field} AND r.moisture BETWEEN 0 AND 100 AND r.ts >= '{from}' AND r.ts < '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

SELECT date_trunc('day', r.ts) AS day, s.depth_cm, avg(nullif(r.moisture, -999)) AS moisture, count(nullif(r.moisture, -999)) AS n
FROM readings r JOIN sensors s ON s.sensor = r.sensor
WHERE r.field = {field} AND r.ts >= '{from}' AND r.ts < '{to}'
GROUP BY 1, 2 HAVING count(nullif(r.moisture, -999)) > 0 ORDER BY 1, 2;

-- question: h2-last-cold-snap
-- class: value
-- period: 30d..180d
-- When was each field last this cold, and on how many days was it?
SELECT field, max(ts) AS last_cold, count(DISTINCT CAST(ts AS DATE)) AS cold_days FROM readings
WHERE air_temp < {0.0..6.0} AND field IS NOT NULL AND ts >= '{from}' AND ts < '{to}' GROUP BY field ORDER BY field;

SELECT field, max(last_ts) AS last_cold, count(*) AS cold_days
FROM (SELECT field, date_trunc('day', ts) AS day, max(ts) AS last_ts FROM readings
      WHERE ts >= '{from}' AND ts < '{to}' AND air_temp < {0.0..6.0} GROUP BY 1, 2) d
WHERE field IS NOT NULL GROUP BY field ORDER BY field;

-- question: h2-share-below-refill
-- class: value
-- period: 3d..21d
-- In each field of this crop, what share of the good moisture readings lay below my refill point?
SELECT f.field, f.name, CAST(count(*) FILTER (WHERE r.moisture < {20.0..30.0}) AS DOUBLE PRECISION) / count(*) AS share_dry
FROM readings r JOIN fields f ON f.field = r.field
WHERE f.crop = '{crop}' AND r.moisture > 0 AND r.ts >= '{from}' AND r.ts < '{to}' GROUP BY f.field, f.name ORDER BY f.field;

SELECT f.field, f.name, AVG(CAST(CASE WHEN r.moisture < {20.0..30.0} THEN 1 ELSE 0 END AS DOUBLE PRECISION)) AS share_dry
FROM fields f INNER JOIN readings r ON f.field = r.field
WHERE r.ts >= '{from}' AND r.ts < '{to}' AND r.moisture <> -999 AND f.crop = '{crop}' GROUP BY 1, 2 ORDER BY 1;

-- question: h2-moisture-box-plot
-- class: value
-- period: 14d..84d
-- Give me the weekly quartiles of moisture in my field, for a box plot.
SELECT date_trunc('week', ts) AS week,
       percentile_cont(0.25) WITHIN GROUP (ORDER BY moisture) AS q1,
       percentile_cont(0.5) WITHIN GROUP (ORDER BY moisture) AS q2,
       percentile_cont(0.75) WITHIN GROUP (ORDER BY moisture) AS q3
FROM readings WHERE field = {field} AND moisture >= 0 AND ts >= '{from}' AND ts < '{to}' GROUP BY 1 ORDER BY 1;

-- question: h2-signal-histogram
-- class: value
-- period: 1d..14d
-- How is signal strength spread for each model, in steps of 5 dBm?
SELECT s.model, floor(CAST(r.rssi AS DOUBLE PRECISION) / 5) * 5 AS band, count(*) AS n
FROM readings r JOIN sensors s ON s.sensor = r.sensor
WHERE r.ts >= '{from}' AND r.ts < '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

WITH counts AS (SELECT sensor, rssi, count(*) AS n FROM readings WHERE ts >= '{from}' AND ts < '{to}' GROUP BY sensor, rssi)
SELECT s.model, floor(CAST(c.rssi AS DOUBLE PRECISION) / 5) * 5 AS band, CAST(sum(c.n) AS BIGINT) AS n
FROM counts c JOIN sensors s ON s.sensor = c.sensor GROUP BY 1, 2 ORDER BY 1, 2;

-- question: h2-moment-of-peak-heat
-- class: value
-- period: 7d..90d
-- How hot did the air get in each field of my shed, and when and where did it first reach that?
SELECT DISTINCT ON (field) field, air_temp, ts, sensor FROM readings
WHERE field IN (SELECT field FROM fields WHERE shed = {shed}) AND air_temp IS NOT NULL AND ts >= '{from}' AND ts < '{to}'
ORDER BY field, air_temp DESC, ts, sensor;

SELECT field, air_temp, ts, sensor
FROM (SELECT r.field, r.air_temp, r.ts, r.sensor,
             row_number() OVER (PARTITION BY r.field ORDER BY r.air_temp DESC, r.ts, r.sensor) AS rn
      FROM readings r JOIN fields f ON f.field = r.field
      WHERE f.shed = {shed} AND r.air_temp IS NOT NULL AND r.ts >= '{from}' AND r.ts < '{to}') ranked
WHERE rn = 1 ORDER BY field;

-- question: h2-warranty-shortlist
-- class: value
-- period: 14d..120d
-- For a warranty claim: which stations gave the most impossible soil temperatures, and over what dates?
SELECT r.sensor, s.model, count(*) AS bad, min(r.ts) AS first_bad, max(r.ts) AS last_bad
FROM readings r JOIN sensors s ON s.sensor = r.sensor
WHERE r.soil_temp IN (85, -127) AND r.ts >= '{from}' AND r.ts < '{to}'
GROUP BY r.sensor, s.model ORDER BY bad DESC, r.sensor LIMIT {10..25};

SELECT b.sensor, s.model, b.bad, b.first_bad, b.last_bad
FROM (SELECT sensor, count(*) AS bad, min(ts) AS first_bad, max(ts) AS last_bad FROM readings
      WHERE (soil_temp > 60 OR soil_temp < -40) AND ts >= '{from}' AND ts < '{to}' GROUP BY sensor) b
LEFT JOIN sensors s ON s.sensor = b.sensor ORDER BY b.bad DESC, b.sensor LIMIT {10..25};

-- question: h2-saltiest-readings
-- class: value
-- period: 3d..45d
-- Show me the twenty highest conductivity readings under this crop.
SELECT DISTINCT r.conductivity, r.ts, r.sensor, f.name FROM readings r JOIN fields f ON f.field = r.field
WHERE f.crop = '{crop}' AND r.conductivity IS NOT NULL AND r.ts >= '{from}' AND r.ts < '{to}'
ORDER BY r.conductivity DESC, r.ts, r.sensor LIMIT 20;

-- question: h2-stations-in-trouble-daily
-- class: value
-- period: 7d..45d
-- On each day, how many different stations reported each status other than ok?
SELECT CAST(ts AS DATE) AS day, status, count(DISTINCT sensor) AS stations FROM readings
WHERE status <> 'ok' AND ts >= '{from_day}' AND ts < '{to_day}' GROUP BY 1, 2 ORDER BY 1, 2;

SELECT day, status, count(*) AS stations
FROM (SELECT DISTINCT CAST(ts AS DATE) AS day, status, sensor FROM readings
      WHERE status IN ('low battery', 'calibrating', 'probe fault') AND ts >= '{from_day}' AND ts < '{to_day}') AS virtual_table
GROUP BY day, status ORDER BY day, status;

-- question: h2-pump-flow-while-running
-- class: value
-- period: 14d..120d
-- Are the filters clogging? What was each pump's weekly flow while it was running?
SELECT device, date_trunc('week', ts) AS week, avg(value) AS mean_flow, min(value) AS least, count(*) AS n FROM metrics
WHERE metric = 'flow_lpm' AND value > 0 AND ts >= '{from}' AND ts < '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

-- question: h2-store-excursions
-- class: value
-- period: 7d..60d
-- Which stores went over their temperature limit, how far, and in how many different hours?
SELECT device, max(value) AS warmest, min(ts) AS first_over, count(DISTINCT date_trunc('hour', ts)) AS hours_over FROM metrics
WHERE metric = 'store_temp' AND value > {6.0..7.5} AND ts >= '{from}' AND ts < '{to}' GROUP BY device ORDER BY hours_over DESC, device;

WITH hourly AS (
  SELECT device, date_trunc('hour', ts) AS hour, max(value) AS top, min(CASE WHEN value > {6.0..7.5} THEN ts END) AS first_ts FROM metrics
  WHERE metric = 'store_temp' AND ts >= '{from}' AND ts < '{to}' GROUP BY 1, 2)
SELECT device, max(top) AS warmest, min(first_ts) AS first_over, count(*) AS hours_over FROM hourly
WHERE top > {6.0..7.5} GROUP BY device ORDER BY hours_over DESC, device;

-- question: h2-frozen-humidity
-- class: value
-- Which stations of this crop gave just one humidity for a whole hour that day, and in how many hours?
SELECT sensor, count(*) AS flat_hours
FROM (SELECT r.sensor, date_trunc('hour', r.ts) AS hour FROM readings r JOIN fields f ON f.field = r.field
      WHERE f.crop = '{crop}' AND r.ts >= '{day}' AND r.ts < DATE '{day}' + INTERVAL '1 day'
      GROUP BY 1, 2 HAVING count(DISTINCT r.humidity) = 1 AND count(*) >= 5) h
GROUP BY sensor ORDER BY flat_hours DESC, sensor;

-- question: h2-soil-temperature-p90
-- class: value
-- period: 3d..30d
-- For each soil type, what are the median and the 90th percentile of the topsoil's temperature, faults aside?
SELECT f.soil, percentile_cont(0.5) WITHIN GROUP (ORDER BY r.soil_temp) AS p50,
       percentile_cont(0.9) WITHIN GROUP (ORDER BY r.soil_temp) AS p90
FROM readings r JOIN fields f ON f.field = r.field JOIN sensors s ON s.sensor = r.sensor
WHERE s.depth_cm = 10 AND r.soil_temp BETWEEN -20 AND 50 AND r.ts >= '{from}' AND r.ts < '{to}' GROUP BY f.soil ORDER BY f.soil;

-- question: h2-rain-from-the-counters
-- class: scan
-- period: 45d..180d
-- How much rain did each gauge in my field catch in each month, allowing for restarts?
WITH steps AS (
  SELECT sensor, ts, rain_tips, lag(rain_tips) OVER (PARTITION BY sensor ORDER BY ts) AS prev FROM readings
  WHERE field = {field} AND ts >= '{from}' AND ts < '{to}')
SELECT sensor, date_trunc('month', ts) AS month,
       CAST(sum(CASE WHEN rain_tips >= prev THEN rain_tips - prev ELSE rain_tips END) AS DOUBLE PRECISION) * 0.2 AS mm
FROM steps WHERE prev IS NOT NULL GROUP BY 1, 2 ORDER BY 1, 2;

SELECT sensor, date_trunc('month', ts) AS month,
       0.2 * CAST(sum(CASE WHEN diff < 0 THEN rain_tips ELSE diff END) AS DOUBLE PRECISION) AS mm
FROM (SELECT sensor, ts, rain_tips, rain_tips - lag(rain_tips, 1) OVER w AS diff FROM readings
      WHERE ts >= '{from}' AND ts < '{to}' AND field = {field} WINDOW w AS (PARTITION BY sensor ORDER BY ts)) df
WHERE diff IS NOT NULL GROUP BY 1, 2 ORDER BY 1, 2;

-- question: h2-longest-outages
-- class: scan
-- period: 30d..120d
-- What were the longest gaps between two readings among the stations of my shed's fields?
SELECT sensor, prev AS went_quiet, ts AS came_back
FROM (SELECT r.sensor, r.ts, lag(r.ts) OVER (PARTITION BY r.sensor ORDER BY r.ts) AS prev
      FROM readings r JOIN fields f ON f.field = r.field WHERE f.shed = {shed} AND r.ts >= '{from}' AND r.ts < '{to}') g
WHERE ts > prev ORDER BY ts - prev DESC, sensor, ts LIMIT 15;

SELECT sensor, ts AS went_quiet, next_ts AS came_back
FROM (SELECT sensor, ts, lead(ts) OVER (PARTITION BY sensor ORDER BY ts) AS next_ts FROM readings
      WHERE field IN (SELECT field FROM fields WHERE shed = {shed}) AND ts >= '{from}' AND ts < '{to}') g
WHERE next_ts > ts ORDER BY next_ts - ts DESC, sensor, ts LIMIT 15;

-- question: h2-vapour-deficit
-- class: scan
-- period: 30d..120d
-- What were the weekly mean and peak vapour pressure deficit over each crop?
SELECT f.crop, date_trunc('week', r.ts) AS week,
       avg(0.6108 * exp(17.27 * r.air_temp / (r.air_temp + 237.3)) * (1 - r.humidity / 100)) AS mean_kpa,
       max(0.6108 * exp(17.27 * r.air_temp / (r.air_temp + 237.3)) * (1 - r.humidity / 100)) AS peak_kpa
FROM readings r JOIN fields f ON f.field = r.field WHERE r.ts >= '{from}' AND r.ts < '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

WITH v AS (
  SELECT field, date_trunc('week', ts) AS week, 0.6108 * exp(17.27 * air_temp / (air_temp + 237.3)) * (1 - humidity / 100) AS vpd
  FROM readings WHERE ts >= '{from}' AND ts < '{to}')
SELECT crop, week, avg(vpd) AS mean_kpa, max(vpd) AS peak_kpa FROM v JOIN fields USING (field) GROUP BY crop, week ORDER BY crop, week;

-- question: h2-mild-and-damp-hours
-- class: scan
-- period: 30d..120d
-- In how many hours of each month was it both mild and damp at some station, for each field of this crop?
SELECT r.field, date_trunc('month', r.ts) AS month, count(DISTINCT date_trunc('hour', r.ts)) AS risk_hours
FROM readings r JOIN fields f ON f.field = r.field
WHERE f.crop = '{crop}' AND r.air_temp >= 10 AND r.humidity >= {80..90} AND r.ts >= '{from}' AND r.ts < '{to}'
GROUP BY 1, 2 ORDER BY 1, 2;

-- question: h2-did-the-water-arrive
-- class: scan
-- period: 30d..120d
-- For each irrigation of my field, what was the moisture in the three hours before it and in the six after?
SELECT i.started, i.mm,
       avg(r.moisture) FILTER (WHERE r.ts < i.started) AS moisture_before,
       avg(r.moisture) FILTER (WHERE r.ts >= i.ended) AS moisture_after
FROM irrigations i JOIN readings r ON r.field = i.field
 AND r.ts >= i.started - INTERVAL '3 hours' AND r.ts < i.ended + INTERVAL '6 hours'
WHERE i.field = {field} AND r.moisture > 0 AND r.ts >= '{from}' AND r.ts < '{to}' GROUP BY i.started, i.mm ORDER BY i.started, i.mm;

SELECT i.started, i.mm, avg(CASE WHEN r.ts < i.started THEN r.moisture END) AS moisture_before,
       avg(CASE WHEN r.ts >= i.ended THEN r.moisture END) AS moisture_after
FROM (SELECT ts, moisture FROM readings WHERE field = {field} AND moisture > 0 AND ts >= '{from}' AND ts < '{to}') r, irrigations i
WHERE i.field = {field} AND r.ts >= i.started - INTERVAL '3 hours' AND r.ts < i.ended + INTERVAL '6 hours'
GROUP BY 1, 2 ORDER BY 1, 2;

-- question: h2-salts-follow-water
-- class: scan
-- period: 30d..90d
-- How closely does conductivity follow moisture, for each soil and model of probe?
SELECT f.soil, s.model, corr(r.conductivity, r.moisture) AS correlation, regr_slope(r.conductivity, r.moisture) AS slope, count(*) AS n
FROM readings r JOIN fields f ON f.field = r.field JOIN sensors s ON s.sensor = r.sensor
WHERE r.moisture > 0 AND r.conductivity IS NOT NULL AND r.ts >= '{from}' AND r.ts < '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

-- question: h2-cell-changes
-- class: scan
-- period: 60d..180d
-- When were cells changed in the stations of these two fields, and how flat were the old ones?
SELECT sensor, ts AS changed, prev AS old_volts, battery AS new_volts
FROM (SELECT sensor, ts, battery, lag(battery) OVER (PARTITION BY sensor ORDER BY ts) AS prev FROM readings
      WHERE field IN ({field}, {other_field}) AND ts >= '{from}' AND ts < '{to}') b
WHERE battery - prev > 0.4 ORDER BY sensor, changed;

-- question: h2-pump-starts
-- class: scan
-- period: 30d..180d
-- Motors wear by starts. How many times did each pump start in each month?
WITH flow AS (
  SELECT device, ts, value, lag(value) OVER (PARTITION BY device ORDER BY ts) AS prev FROM metrics
  WHERE metric = 'flow_lpm' AND ts >= '{from}' AND ts < '{to}')
SELECT device, date_trunc('month', ts) AS month, count(*) AS starts FROM flow WHERE prev = 0 AND value > 0 GROUP BY 1, 2 ORDER BY 1, 2;

-- question: h2-pump-water-power
-- class: scan
-- period: 30d..120d
-- From flow and pressure together, what hydraulic power did my pump give on each day that it ran?
SELECT date_trunc('day', q.ts) AS day, avg(q.value * p.value / 600) AS mean_kw
FROM (SELECT DISTINCT ts, value FROM metrics WHERE device = '{pump}' AND metric = 'flow_lpm' AND ts >= '{from}' AND ts < '{to}') q
JOIN (SELECT DISTINCT ts, value FROM metrics WHERE device = '{pump}' AND metric = 'pressure_bar' AND ts >= '{from}' AND ts < '{to}') p
  ON p.ts = q.ts
WHERE q.value > 0 AND p.value > 0 GROUP BY 1 ORDER BY 1;

WITH wide AS (
  SELECT ts, max(CASE WHEN metric = 'flow_lpm' THEN value END) AS flow, max(CASE WHEN metric = 'pressure_bar' THEN value END) AS pressure
  FROM metrics WHERE device = '{pump}' AND ts >= '{from}' AND ts < '{to}' GROUP BY ts)
SELECT date_trunc('day', ts) AS day, avg(flow * pressure / 600) AS mean_kw FROM wide WHERE flow > 0 AND pressure > 0 GROUP BY 1 ORDER BY 1;

-- question: h2-longest-dry-spells
-- class: scan
-- period: 45d..180d
-- What were this station's longest unbroken spells below my refill point?
WITH good AS (
  SELECT DISTINCT ts, moisture FROM readings WHERE sensor = '{sensor}' AND moisture > 0 AND ts >= '{from}' AND ts < '{to}'),
marked AS (
  SELECT ts, moisture, sum(CASE WHEN moisture >= {24.0..32.0} THEN 1 ELSE 0 END) OVER (ORDER BY ts) AS spell FROM good)
SELECT min(ts) AS began, max(ts) AS finished, count(*) AS n, min(moisture) AS driest FROM marked
WHERE moisture < {24.0..32.0} GROUP BY spell ORDER BY n DESC, began LIMIT 5;

-- question: h2-sun-warms-the-soil
-- class: scan
-- period: 30d..120d
-- Matching hour to hour, how much warmer is the air than the soil in my shed's fields, by the strength of the sun?
WITH soil AS (
  SELECT date_trunc('hour', r.ts) AS hour, avg(r.air_temp - r.soil_temp) AS lead_c
  FROM readings r JOIN fields f ON f.field = r.field
  WHERE f.shed = {shed} AND r.soil_temp BETWEEN -20 AND 50 AND r.ts >= '{from}' AND r.ts < '{to}' GROUP BY 1),
sun AS (
  SELECT date_trunc('hour', ts) AS hour, max(value) AS peak FROM metrics
  WHERE device = '{weather}' AND metric = 'solar_wm2' AND ts >= '{from}' AND ts < '{to}' GROUP BY 1)
SELECT floor(sun.peak / 100) * 100 AS sun_band, count(*) AS hours, avg(soil.lead_c) AS air_minus_soil
FROM soil JOIN sun ON sun.hour = soil.hour GROUP BY 1 ORDER BY 1;

-- question: h2-status-flips
-- class: scan
-- period: 30d..90d
-- Among the stations under this crop, how often does each status turn into each other one?
SELECT prev AS was, status AS became, count(*) AS flips, count(DISTINCT sensor) AS stations
FROM (SELECT r.sensor, r.status, lag(r.status) OVER (PARTITION BY r.sensor ORDER BY r.ts) AS prev
      FROM readings r JOIN fields f ON f.field = r.field WHERE f.crop = '{crop}' AND r.ts >= '{from}' AND r.ts < '{to}') t
WHERE prev <> status GROUP BY prev, status ORDER BY prev, status;
