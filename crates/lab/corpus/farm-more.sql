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
