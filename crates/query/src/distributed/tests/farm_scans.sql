-- Scans of the whole farm that once had no quick plan, and more of other shapes. Each is asked of its longest period.
-- `seconds` pins the estimate of its plan on 700 boards.

-- question: long-wet-spells
-- days: 120
-- seconds: 6
-- How many warm, humid spells of over six hours did each station see? (Blight.)
WITH a AS (SELECT sensor, ts, humidity >= 85 AND air_temp >= 10 AS risky FROM readings WHERE air_temp IS NOT NULL AND ts >= '{from}' AND ts < '{to}'), b AS (SELECT *, count(*) FILTER (WHERE NOT risky) OVER (PARTITION BY sensor ORDER BY ts) AS spell FROM a) SELECT sensor, count(*) FROM (SELECT sensor FROM b WHERE risky GROUP BY sensor, spell HAVING max(ts) - min(ts) > INTERVAL '6 hours') s GROUP BY 1 ORDER BY 1;

-- question: deep-follows-shallow
-- days: 90
-- seconds: 47
-- How well does moisture at 60 cm follow that at 10 cm two hours before, minute by minute, in each field?
WITH m AS (SELECT r.field, s.depth_cm, date_trunc('minute', r.ts) AS t, avg(r.moisture) AS x FROM readings r JOIN sensors s USING (sensor) WHERE r.moisture BETWEEN 0 AND 100 AND r.ts >= '{from}' AND r.ts < '{to}' GROUP BY 1, 2, 3) SELECT a.field, corr(a.x, b.x) FROM m a JOIN m b ON b.field = a.field AND b.t = a.t + INTERVAL '2 hours' WHERE a.depth_cm = 10 AND b.depth_cm = 60 GROUP BY 1 ORDER BY 1;

-- question: off-the-field-median
-- days: 60
-- seconds: 31
-- Which stations are most often over two degrees from their field's median in the same ten minutes?
SELECT sensor, count(*) AS n FROM (SELECT sensor, air_temp, median(air_temp) OVER (PARTITION BY field, date_bin(INTERVAL '10 minutes', ts, TIMESTAMP '2000-01-01')) AS mid FROM readings WHERE ts >= '{from}' AND ts < '{to}') t WHERE abs(air_temp - mid) > 2 GROUP BY 1 ORDER BY n DESC, sensor LIMIT 50;

-- question: heat-when-driest
-- days: 180
-- seconds: 23
-- How warm was the air while each station was in the driest tenth of its own record?
SELECT sensor, avg(air_temp) FROM (SELECT sensor, air_temp, percent_rank() OVER (PARTITION BY sensor ORDER BY moisture) AS p FROM readings WHERE moisture BETWEEN 0 AND 100 AND ts >= '{from}' AND ts < '{to}') t WHERE p < 0.1 GROUP BY 1 ORDER BY 1;

-- question: deepest-drawdown
-- days: 180
-- seconds: 18
-- How far has each station ever fallen below its wettest reading so far?
SELECT sensor, max(peak - moisture) FROM (SELECT sensor, moisture, max(moisture) OVER (PARTITION BY sensor ORDER BY ts) AS peak FROM readings WHERE moisture BETWEEN 0 AND 100 AND ts >= '{from}' AND ts < '{to}') t GROUP BY 1 ORDER BY 1;

-- question: wettest-hour-of-rain
-- days: 180
-- seconds: 7
-- What is the most rain that each gauge caught in any sixty minutes?
WITH d AS (SELECT sensor, ts, greatest(rain_tips - lag(rain_tips) OVER (PARTITION BY sensor ORDER BY ts), 0) AS tips FROM readings WHERE ts >= '{from}' AND ts < '{to}') SELECT sensor, 0.2 * max(hour) FROM (SELECT sensor, sum(tips) OVER (PARTITION BY sensor ORDER BY ts RANGE INTERVAL '1 hour' PRECEDING) AS hour FROM d) t GROUP BY 1 ORDER BY 1;

-- question: drying-power
-- days: 120
-- seconds: 74
-- What was each field's daily drying power, from its own air and the last wind at its shed?
SELECT r.field, r.ts::date AS day, avg((1 + 0.54 * w.value) * (100 - r.humidity)) FROM (SELECT ts, field, shed, humidity FROM readings JOIN fields USING (field) WHERE ts >= '{from}' AND ts < '{to}') r ASOF JOIN (SELECT ts, shed, value FROM metrics JOIN devices USING (device) WHERE metric = 'wind_ms' AND ts >= '{from}' AND ts < '{to}') w ON r.shed = w.shed AND r.ts >= w.ts GROUP BY 1, 2 ORDER BY 1, 2;

-- question: warmer-than-yesterday
-- days: 90
-- seconds: 39
-- By how much did each station's soil warm, at most, against the same minute of the day before?
WITH m AS (SELECT sensor, date_trunc('minute', ts) AS t, avg(soil_temp) AS x FROM readings WHERE soil_temp BETWEEN -20 AND 50 AND ts >= '{from}' AND ts < '{to}' GROUP BY 1, 2) SELECT a.sensor, max(a.x - b.x) FROM m a JOIN m b ON b.sensor = a.sensor AND b.t = a.t - INTERVAL '1 day' GROUP BY 1 ORDER BY 1;

-- question: salt-pulses
-- days: 90
-- seconds: 5
-- How often was conductivity a tenth above the mean of the station's last 300 readings?
SELECT sensor, count(*) FROM (SELECT sensor, conductivity, avg(conductivity) OVER (PARTITION BY sensor ORDER BY ts ROWS BETWEEN 300 PRECEDING AND 1 PRECEDING) AS usual FROM readings WHERE conductivity IS NOT NULL AND ts >= '{from}' AND ts < '{to}') t WHERE conductivity > 1.1 * usual GROUP BY 1 ORDER BY 1;

-- question: weekly-stress-p95
-- days: 180
-- seconds: 8
-- What was the 95th percentile of vapour pressure deficit in each field, week by week?
SELECT field, date_trunc('week', ts) AS week, percentile_cont(0.95) WITHIN GROUP (ORDER BY 0.6108 * exp(17.27 * air_temp / (air_temp + 237.3)) * (1 - humidity / 100)) FROM readings WHERE ts >= '{from}' AND ts < '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

-- question: longest-flat-line
-- days: 30
-- seconds: 3
-- What is the longest each station in my field has stayed on one soil temperature?
SELECT sensor, max(secs) FROM (SELECT sensor, extract(epoch FROM max(ts) - min(ts)) AS secs FROM (SELECT sensor, ts, soil_temp, dense_rank() OVER (PARTITION BY sensor ORDER BY ts) - dense_rank() OVER (PARTITION BY sensor, soil_temp ORDER BY ts) AS run FROM readings WHERE field = 3 AND ts >= '{from}' AND ts < '{to}') a GROUP BY sensor, soil_temp, run) b GROUP BY 1 ORDER BY 1;

-- question: salt-by-moisture-quartile
-- days: 120
-- seconds: 34
-- How salty is the soil in each quarter of each station's own range of moisture?
SELECT sensor, q, avg(conductivity) FROM (SELECT sensor, conductivity, ntile(4) OVER (PARTITION BY sensor ORDER BY moisture) AS q FROM readings WHERE moisture BETWEEN 0 AND 100 AND ts >= '{from}' AND ts < '{to}') t GROUP BY 1, 2 ORDER BY 1, 2;

-- question: humidity-in-the-hottest-hundredth
-- days: 180
-- seconds: 18
-- How humid was each field in the hottest hundredth of all the farm's readings?
SELECT field, avg(humidity) FROM (SELECT field, humidity, cume_dist() OVER (ORDER BY air_temp) AS p FROM readings WHERE air_temp IS NOT NULL AND ts >= '{from}' AND ts < '{to}') t WHERE p > 0.99 GROUP BY 1 ORDER BY 1;

-- question: driest-of-its-crop
-- days: 90
-- seconds: 15
-- Which stations were most often among the driest twentieth of their crop's readings that week?
SELECT sensor, count(*) AS n FROM (SELECT sensor, percent_rank() OVER (PARTITION BY crop, date_trunc('week', ts) ORDER BY moisture) AS p FROM readings JOIN fields USING (field) WHERE moisture BETWEEN 0 AND 100 AND ts >= '{from}' AND ts < '{to}') t WHERE p < 0.05 GROUP BY 1 ORDER BY n DESC, sensor LIMIT 20;

-- question: off-the-fields-minute
-- days: 60
-- seconds: 34
-- How far does each station stray from its field's mean of the same minute?
WITH m AS (SELECT field, date_trunc('minute', ts) AS t, avg(air_temp) AS mean FROM readings WHERE ts >= '{from}' AND ts < '{to}' GROUP BY 1, 2) SELECT r.sensor, avg(abs(r.air_temp - m.mean)) FROM readings r JOIN m ON m.field = r.field AND m.t = date_trunc('minute', r.ts) WHERE r.ts >= '{from}' AND r.ts < '{to}' GROUP BY 1 ORDER BY 1;

-- question: wetter-than-that-hour-last-week
-- days: 120
-- seconds: 11
-- How often was each station five points wetter than its mean of that hour a week before?
SELECT r.sensor, count(*) FROM readings r JOIN (SELECT sensor, date_trunc('hour', ts) AS hour, avg(moisture) AS mean FROM readings WHERE moisture BETWEEN 0 AND 100 AND ts >= '{from}' AND ts < '{to}' GROUP BY 1, 2) h ON h.sensor = r.sensor AND h.hour = date_trunc('hour', r.ts) - INTERVAL '7 days' WHERE r.moisture > h.mean + 5 AND r.ts >= '{from}' AND r.ts < '{to}' GROUP BY 1 ORDER BY 1;

-- question: most-stressed-field-of-the-day
-- days: 180
-- seconds: 8
-- Which field had the greatest mean vapour pressure deficit each day?
WITH d AS (SELECT field, ts::date AS day, avg(0.6108 * exp(17.27 * air_temp / (air_temp + 237.3)) * (1 - humidity / 100)) AS vpd FROM readings WHERE ts >= '{from}' AND ts < '{to}' GROUP BY 1, 2) SELECT day, field FROM d a WHERE vpd = (SELECT max(vpd) FROM d b WHERE b.day = a.day) ORDER BY 1, 2;

-- question: steps-beyond-the-usual
-- days: 120
-- seconds: 16
-- How often did each station's moisture jump by over six times its usual step?
WITH s AS (SELECT sensor, abs(moisture - lag(moisture) OVER (PARTITION BY sensor ORDER BY ts)) AS step FROM readings WHERE moisture BETWEEN 0 AND 100 AND ts >= '{from}' AND ts < '{to}'), u AS (SELECT sensor, avg(step) AS usual FROM s GROUP BY 1) SELECT sensor, count(*) FROM s JOIN u USING (sensor) WHERE step > 6 * usual GROUP BY 1 ORDER BY 1;

-- question: soil-against-the-farms-wind
-- days: 90
-- seconds: 16
-- How does each field's soil temperature go with the last wind at the main weather station?
SELECT r.field, corr(r.soil_temp, w.value) FROM (SELECT ts, field, soil_temp FROM readings WHERE ts >= '{from}' AND ts < '{to}') r ASOF JOIN (SELECT ts, value FROM metrics WHERE device = 'weather-07' AND metric = 'wind_ms' AND ts >= '{from}' AND ts < '{to}') w ON r.ts >= w.ts GROUP BY 1 ORDER BY 1;

-- question: wetting-while-the-pump-runs
-- days: 60
-- seconds: 10
-- How wet was each field in the minutes in which its shed's pump ran?
SELECT r.field, avg(r.moisture) FROM readings r JOIN fields f USING (field) JOIN (SELECT shed, date_trunc('minute', ts) AS t FROM metrics JOIN devices USING (device) WHERE metric = 'flow_lpm' AND value > 0 AND ts >= '{from}' AND ts < '{to}' GROUP BY 1, 2) p ON p.shed = f.shed AND p.t = date_trunc('minute', r.ts) WHERE r.ts >= '{from}' AND r.ts < '{to}' GROUP BY 1 ORDER BY 1;

-- question: air-leads-soil
-- days: 90
-- seconds: 16
-- How well does each station's soil follow its air of three hours before, by five minutes?
WITH m AS (SELECT sensor, date_bin(INTERVAL '5 minutes', ts, TIMESTAMP '2000-01-01') AS t, avg(air_temp) AS air, avg(soil_temp) AS soil FROM readings WHERE ts >= '{from}' AND ts < '{to}' GROUP BY 1, 2) SELECT a.sensor, corr(a.air, b.soil) FROM m a JOIN m b ON b.sensor = a.sensor AND b.t = a.t + INTERVAL '3 hours' GROUP BY 1 ORDER BY 1;

-- question: rain-so-far
-- days: 180
-- seconds: 21
-- When had each gauge caught its first 100 mm?
WITH d AS (SELECT sensor, ts, greatest(rain_tips - lag(rain_tips) OVER (PARTITION BY sensor ORDER BY ts), 0) AS tips FROM readings WHERE ts >= '{from}' AND ts < '{to}') SELECT sensor, min(ts) FROM (SELECT sensor, ts, sum(tips) OVER (PARTITION BY sensor ORDER BY ts) AS so_far FROM d) t WHERE so_far >= 500 GROUP BY 1 ORDER BY 1;

-- question: above-its-days-mean-so-far
-- days: 120
-- seconds: 15
-- How often was each station's air five degrees over its mean of the season so far?
SELECT sensor, count(*) FROM (SELECT sensor, air_temp, avg(air_temp) OVER (PARTITION BY sensor ORDER BY ts) AS mean FROM readings WHERE ts >= '{from}' AND ts < '{to}') t WHERE air_temp > mean + 5 GROUP BY 1 ORDER BY 1;

-- question: same-second-yesterday
-- days: 30
-- seconds: 29
-- How much does each station's soil differ from the same second of the day before?
SELECT a.sensor, avg(abs(a.soil_temp - b.soil_temp)) FROM readings a JOIN readings b ON b.sensor = a.sensor AND b.ts = a.ts - INTERVAL '1 day' WHERE a.ts >= '{from}' AND a.ts < '{to}' AND b.ts >= '{from}' AND b.ts < '{to}' GROUP BY 1 ORDER BY 1;

-- question: soil-furthest-below-air
-- days: 90
-- seconds: 39
-- How wet was each station in the tenth of its readings in which the soil was furthest below the air?
SELECT sensor, avg(moisture) FROM (SELECT sensor, moisture, percent_rank() OVER (PARTITION BY sensor ORDER BY soil_temp - air_temp) AS p FROM readings WHERE ts >= '{from}' AND ts < '{to}') t WHERE p < 0.1 GROUP BY 1 ORDER BY 1;

-- question: dry-hours-so-far
-- days: 120
-- seconds: 18
-- When had each station spent a hundred hours below 22 per cent?
WITH d AS (SELECT sensor, ts, moisture, extract(epoch FROM lead(ts) OVER (PARTITION BY sensor ORDER BY ts) - ts) AS secs FROM readings WHERE moisture BETWEEN 0 AND 100 AND ts >= '{from}' AND ts < '{to}') SELECT sensor, min(ts) FROM (SELECT sensor, ts, sum(CASE WHEN moisture < 22 THEN secs END) OVER (PARTITION BY sensor ORDER BY ts) AS so_far FROM d) t WHERE so_far >= 360000 GROUP BY 1 ORDER BY 1;

-- question: degree-days-reached
-- days: 180
-- seconds: 21
-- When did each station reach 500 growing degree days?
WITH d AS (SELECT sensor, ts, greatest(air_temp - 5, 0) * extract(epoch FROM ts - lag(ts) OVER (PARTITION BY sensor ORDER BY ts)) / 86400 AS gdd FROM readings WHERE air_temp IS NOT NULL AND ts >= '{from}' AND ts < '{to}') SELECT sensor, min(ts) FROM (SELECT sensor, ts, sum(gdd) OVER (PARTITION BY sensor ORDER BY ts) AS so_far FROM d) t WHERE so_far >= 500 GROUP BY 1 ORDER BY 1;

-- question: third-wetting
-- days: 180
-- seconds: 20
-- When was each station wetted for the third time?
SELECT sensor, ts FROM (SELECT sensor, ts, row_number() OVER (PARTITION BY sensor ORDER BY ts) AS n FROM (SELECT sensor, ts, moisture - lag(moisture) OVER (PARTITION BY sensor ORDER BY ts) AS rise FROM readings WHERE moisture BETWEEN 0 AND 100 AND ts >= '{from}' AND ts < '{to}') a WHERE rise > 3) b WHERE n = 3 ORDER BY 1;

-- question: signal-when-flattest
-- days: 90
-- seconds: 367
-- How strong is each station's signal in the tenth of its readings with the lowest battery?
SELECT sensor, avg(rssi) FROM (SELECT sensor, rssi, ntile(10) OVER (PARTITION BY sensor ORDER BY battery) AS tenth FROM readings WHERE ts >= '{from}' AND ts < '{to}') t WHERE tenth = 1 GROUP BY 1 ORDER BY 1;

-- question: off-the-smoothed-trace
-- days: 90
-- seconds: 508
-- How often is each station three of its usual deviations from its moving mean?
WITH s AS (SELECT sensor, moisture - avg(moisture) OVER (PARTITION BY sensor ORDER BY ts ROWS 60 PRECEDING) AS off FROM readings WHERE moisture BETWEEN 0 AND 100 AND ts >= '{from}' AND ts < '{to}'), u AS (SELECT sensor, stddev(off) AS usual FROM s GROUP BY 1) SELECT sensor, count(*) FROM s JOIN u USING (sensor) WHERE abs(off) > 3 * usual GROUP BY 1 ORDER BY 1;

-- question: last-good-step
-- days: 120
-- seconds: 15
-- What is each station's largest step from its last good reading?
SELECT sensor, max(abs(moisture - before)) FROM (SELECT sensor, moisture, lag(moisture) IGNORE NULLS OVER (PARTITION BY sensor ORDER BY ts) AS before FROM readings WHERE ts >= '{from}' AND ts < '{to}') t GROUP BY 1 ORDER BY 1;

-- question: change-since-the-start
-- days: 180
-- seconds: 16
-- How far has each station ever been from its first reading?
SELECT sensor, max(abs(conductivity - first)) FROM (SELECT sensor, conductivity, first_value(conductivity) OVER (PARTITION BY sensor ORDER BY ts) AS first FROM readings WHERE conductivity IS NOT NULL AND ts >= '{from}' AND ts < '{to}') t GROUP BY 1 ORDER BY 1;

-- question: drop-in-a-day
-- days: 120
-- seconds: 107
-- What is each station's greatest fall in moisture within 24 hours?
SELECT sensor, max(peak - moisture) FROM (SELECT sensor, moisture, max(moisture) OVER (PARTITION BY sensor ORDER BY ts RANGE INTERVAL '24 hours' PRECEDING) AS peak FROM readings WHERE moisture BETWEEN 0 AND 100 AND ts >= '{from}' AND ts < '{to}') t GROUP BY 1 ORDER BY 1;

-- question: time-to-the-next-frost
-- days: 120
-- seconds: 16
-- How humid is the air in the hours before a frost?
SELECT floor(extract(epoch FROM next - ts) / 3600) AS hours, avg(humidity) FROM (SELECT ts, humidity, min(CASE WHEN air_temp < 0 THEN ts END) OVER (PARTITION BY sensor ORDER BY ts ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) AS next FROM readings WHERE ts >= '{from}' AND ts < '{to}') t WHERE next - ts < INTERVAL '12 hours' GROUP BY 1 ORDER BY 1;

-- question: record-highs
-- days: 180
-- seconds: 18
-- How often did each station beat its own record of warmth?
SELECT sensor, count(*) FROM (SELECT sensor, air_temp, max(air_temp) OVER (PARTITION BY sensor ORDER BY ts ROWS BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING) AS record FROM readings WHERE ts >= '{from}' AND ts < '{to}') t WHERE air_temp > record GROUP BY 1 ORDER BY 1;

-- question: since-the-irrigation-began
-- days: 120
-- seconds: 15
-- How long after each irrigation began had each station risen by two points?
SELECT field, started, avg(extract(epoch FROM t - started)) FROM (SELECT field, started, sensor, min(ts) AS t FROM (SELECT r.field, started, sensor, ts, moisture - first_value(moisture) OVER (PARTITION BY sensor, started ORDER BY ts) AS rise FROM readings r JOIN irrigations i ON i.field = r.field AND r.ts BETWEEN i.started AND i.ended WHERE ts >= '{from}' AND ts < '{to}') a WHERE rise > 2 GROUP BY 1, 2, 3) b GROUP BY 1, 2 ORDER BY 1, 2;

-- question: steps-beyond-the-mean-step
-- days: 120
-- seconds: 15
-- How often did each station's air jump by over six times its mean step?
SELECT sensor, count(*) FROM (SELECT sensor, step, avg(step) OVER (PARTITION BY sensor) AS usual FROM (SELECT sensor, abs(air_temp - lag(air_temp) OVER (PARTITION BY sensor ORDER BY ts)) AS step FROM readings WHERE ts >= '{from}' AND ts < '{to}') a) b WHERE step > 6 * usual GROUP BY 1 ORDER BY 1;

-- question: beyond-the-spread-so-far
-- days: 120
-- seconds: 20
-- How often was each station's air three deviations from its mean of the season so far?
SELECT sensor, count(*) FROM (SELECT sensor, air_temp, avg(air_temp) OVER w AS mean, stddev(air_temp) OVER w AS spread FROM readings WHERE ts >= '{from}' AND ts < '{to}' WINDOW w AS (PARTITION BY sensor ORDER BY ts)) t WHERE abs(air_temp - mean) > 3 * spread GROUP BY 1 ORDER BY 1;

-- question: quarters-of-the-record
-- days: 120
-- seconds: 17
-- How wet was each station in each quarter of its readings, from the first to the last?
SELECT sensor, quarter, avg(moisture) FROM (SELECT sensor, moisture, ntile(4) OVER (PARTITION BY sensor ORDER BY ts) AS quarter FROM readings WHERE moisture BETWEEN 0 AND 100 AND ts >= '{from}' AND ts < '{to}') t GROUP BY 1, 2 ORDER BY 1, 2;
