-- These questions are model-written, without sight of the optimiser; README.md has the schemas, the format and the rules.

-- question: farm-walk-sheet
-- class: look-up
-- Before I walk the field, what does each probe read, shallowest first?
SELECT s.depth_cm, l.sensor, l.ts, l.moisture + s.moisture_offset AS corrected FROM (SELECT DISTINCT ON (sensor) sensor, ts, moisture FROM readings WHERE field = {field} AND ts BETWEEN TIMESTAMP '{now}' - INTERVAL '3 hours' AND '{now}' ORDER BY sensor, ts DESC) l JOIN sensors s USING (sensor) ORDER BY s.depth_cm, l.sensor;

SELECT s.depth_cm, r.sensor, r.ts, r.moisture + s.moisture_offset AS corrected FROM readings r INNER JOIN sensors s ON s.sensor = r.sensor WHERE r.field = {field} AND r.ts >= '{now}'::timestamp - interval '180 minutes' AND r.ts <= '{now}' QUALIFY row_number() OVER (PARTITION BY r.sensor ORDER BY r.ts DESC) = 1 ORDER BY 1, 2;

-- question: farm-moisture-gauge
-- class: look-up
-- What is this station's last good moisture reading, for a gauge panel?
SELECT "ts" AS "time", "moisture" FROM "readings" WHERE "sensor" = '{sensor}' AND "moisture" IS NOT NULL AND "moisture" <> -999 AND "ts" <= '{now}' ORDER BY "ts" DESC LIMIT 1;

SELECT max(ts) AS time, arg_max(moisture, ts) AS moisture FROM readings WHERE sensor = '{sensor}' AND moisture > -999 AND ts <= '{now}' HAVING count(*) > 0;

-- question: farm-call-out-list
-- class: look-up
-- Which stations were heard this week but not in the last few hours, and what model are they?
SELECT r.sensor, s.model, max(r.ts) AS last_heard FROM readings r JOIN sensors s ON s.sensor = r.sensor WHERE r.ts > TIMESTAMP '{now}' - INTERVAL '7 days' AND r.ts <= '{now}' GROUP BY r.sensor, s.model HAVING max(r.ts) < TIMESTAMP '{now}' - INTERVAL '{2..8} hours' ORDER BY last_heard, r.sensor;

WITH heard AS (SELECT sensor, max(ts) AS last_heard FROM readings WHERE ts <= '{now}' AND ts > '{now}'::timestamp - interval '1 week' GROUP BY 1) SELECT sensor, model, last_heard FROM heard JOIN sensors USING (sensor) WHERE last_heard + interval '{2..8} hours' < '{now}' ORDER BY 3, 1;

-- question: farm-missed-roll-call
-- class: look-up
-- Which registered stations have sent nothing in the last half hour?
SELECT s.sensor, s.model, s.depth_cm FROM sensors s WHERE NOT EXISTS (SELECT 1 FROM readings r WHERE r.sensor = s.sensor AND r.ts > TIMESTAMP '{now}' - INTERVAL '30 minutes' AND r.ts <= '{now}') ORDER BY s.sensor;

SELECT s.sensor, s.model, s.depth_cm FROM sensors s LEFT JOIN (SELECT DISTINCT sensor FROM readings WHERE ts > '{now}'::timestamp - interval '30 min' AND ts <= '{now}') a ON a.sensor = s.sensor WHERE a.sensor IS NULL ORDER BY 1;

-- question: farm-raw-trace-zoom
-- class: look-up
-- period: 3m..15m
-- What do this station's raw moisture and temperature look like, zoomed in on a graph?
SELECT ts AS "time", moisture, soil_temp FROM readings WHERE ts BETWEEN '{from}' AND '{to}' AND sensor IN ('{sensor}') ORDER BY 1;

SELECT r.ts AS time, r.moisture AS moisture, r.soil_temp AS soil_temp FROM readings AS r WHERE (r.sensor = '{sensor}') AND (r.ts >= CAST('{from}' AS TIMESTAMP)) AND (r.ts <= CAST('{to}' AS TIMESTAMP)) ORDER BY r.ts ASC;

-- question: farm-crop-deficit-now
-- class: look-up
-- By the latest readings, how far below field capacity is each field of this crop?
WITH latest AS (SELECT DISTINCT ON (sensor) sensor, field, moisture FROM readings WHERE ts >= TIMESTAMP '{now}' - INTERVAL '1 hour' AND ts <= '{now}' ORDER BY sensor, ts DESC) SELECT f.field, f.name, count(*) AS probes, avg(c.field_capacity - l.moisture) AS deficit FROM latest l JOIN fields f ON f.field = l.field JOIN crops c ON c.crop = f.crop WHERE f.crop = '{crop}' AND l.moisture > 0 GROUP BY f.field, f.name ORDER BY f.field;

-- question: farm-open-faults
-- class: look-up
-- Which stations' very last message, however old, was not ok?
SELECT sensor, field, status, ts FROM (SELECT DISTINCT ON (sensor) * FROM readings WHERE ts <= '{now}' ORDER BY sensor, ts DESC) latest WHERE status != 'ok' ORDER BY status, sensor;

SELECT DISTINCT sensor, field, status, ts FROM readings WHERE ts <= '{now}' AND status <> 'ok' AND (sensor, ts) IN (SELECT sensor, max(ts) FROM readings WHERE ts <= '{now}' GROUP BY sensor) ORDER BY status, sensor;

-- question: farm-field-staleness
-- class: look-up
-- How many seconds ago did each field last report?
SELECT f.field, f.name, extract(epoch FROM TIMESTAMP '{now}') - extract(epoch FROM date_trunc('second', max(r.ts))) AS seconds_ago FROM readings r JOIN fields f ON f.field = r.field WHERE r.ts >= TIMESTAMP '{now}' - INTERVAL '2 days' AND r.ts <= '{now}' GROUP BY f.field, f.name ORDER BY seconds_ago DESC, f.field;

-- question: farm-station-card
-- class: look-up
-- What are this station's model, depth and latest message, for its page in the app?
SELECT s.sensor, s.model, s.depth_cm, l.ts, l.field, l.battery, l.rssi, l.status FROM sensors s LEFT JOIN LATERAL (SELECT ts, field, battery, rssi, status FROM readings r WHERE r.sensor = s.sensor AND r.ts <= '{now}' ORDER BY r.ts DESC LIMIT 1) l ON true WHERE s.sensor = '{sensor}';

SELECT DISTINCT s.sensor, s.model, s.depth_cm, r.ts, r.field, r.battery, r.rssi, r.status FROM sensors s LEFT JOIN readings r ON r.sensor = s.sensor AND r.ts <= '{now}' AND r.ts = (SELECT max(ts) FROM readings WHERE sensor = '{sensor}' AND ts <= '{now}') WHERE s.sensor = '{sensor}';

-- question: farm-pumps-running
-- class: look-up
-- Which pumps are running now, and at what flow?
SELECT device, ts, value AS flow_lpm FROM (SELECT DISTINCT ON (device) device, ts, value FROM metrics WHERE metric = 'flow_lpm' AND ts > TIMESTAMP '{now}' - INTERVAL '20 minutes' AND ts <= '{now}' ORDER BY device, ts DESC) p WHERE value > 0 ORDER BY device;

SELECT device, max(ts) AS ts, arg_max(value, ts) AS flow_lpm FROM metrics WHERE device LIKE 'pump-%' AND metric = 'flow_lpm' AND ts > '{now}'::timestamp - interval '20 minutes' AND ts <= '{now}' GROUP BY device HAVING arg_max(value, ts) > 0 ORDER BY device;

-- question: farm-shed-wallboard
-- class: look-up
-- What does every machine in my shed read now?
SELECT DISTINCT ON (d.kind, m.metric) d.kind, m.metric, m.value, m.ts FROM metrics m JOIN devices d ON d.device = m.device WHERE d.shed = {shed} AND m.ts <= '{now}' ORDER BY d.kind, m.metric, m.ts DESC;

SELECT split_part(device, '-', 1) AS kind, metric, value, ts FROM metrics WHERE device IN ('{pump}', '{tank}', '{weather}', '{store}', '{gateway}') AND ts <= '{now}' QUALIFY row_number() OVER (PARTITION BY device, metric ORDER BY ts DESC) = 1 ORDER BY 1, 2;

-- question: farm-quiet-machines
-- class: look-up
-- Which machines have not reported for ten minutes, and when did they last?
SELECT d.shed, d.device, max(m.ts) AS last_seen FROM devices d LEFT JOIN metrics m ON m.device = d.device AND m.ts <= '{now}' GROUP BY d.shed, d.device HAVING max(m.ts) IS NULL OR max(m.ts) < TIMESTAMP '{now}' - INTERVAL '10 minutes' ORDER BY d.shed, d.device;

SELECT shed, device, last_seen FROM (SELECT d.shed, d.device, (SELECT max(ts) FROM metrics m WHERE m.device = d.device AND m.ts <= '{now}') AS last_seen FROM devices d) t WHERE coalesce(last_seen < TIMESTAMP '{now}' - INTERVAL '10 minutes', true) ORDER BY 1, 2;

-- question: farm-probe-lines-panel
-- class: routine
-- period: 3h..24h
-- How has moisture moved at each station of my field, in five-minute steps?
SELECT floor(extract(epoch FROM ts) / 300) * 300 AS "time", sensor AS metric, avg(moisture) AS "moisture" FROM readings WHERE ts BETWEEN '{from}' AND '{to}' AND field = {field} GROUP BY 1, 2 ORDER BY 1, 2;

SELECT extract(epoch FROM time_bucket('300 seconds', ts)) AS "time", sensor AS metric, avg(moisture) AS "moisture" FROM readings WHERE ts >= '{from}' AND ts <= '{to}' AND field IN ({field}) GROUP BY 1, 2 ORDER BY 1, 2;

-- question: farm-wetting-front
-- class: routine
-- period: 6h..24h
-- Is the water getting down? Show corrected moisture at each depth by quarter hour.
SELECT time_bucket('15 minutes', r.ts) AS t, avg(CASE WHEN s.depth_cm = 10 THEN r.moisture + s.moisture_offset END) AS cm10, avg(CASE WHEN s.depth_cm = 30 THEN r.moisture + s.moisture_offset END) AS cm30, avg(CASE WHEN s.depth_cm = 60 THEN r.moisture + s.moisture_offset END) AS cm60 FROM readings r JOIN sensors s ON s.sensor = r.sensor WHERE r.field = {field} AND r.ts >= '{from}' AND r.ts < '{to}' GROUP BY t ORDER BY t;

SELECT time_bucket(INTERVAL '15 minutes', ts) AS t, avg(moisture + moisture_offset) FILTER (WHERE depth_cm = 10) AS cm10, avg(moisture + moisture_offset) FILTER (WHERE depth_cm = 30) AS cm30, avg(moisture + moisture_offset) FILTER (WHERE depth_cm = 60) AS cm60 FROM readings JOIN sensors USING (sensor) WHERE field = {field} AND ts >= '{from}' AND ts < '{to}' GROUP BY 1 ORDER BY 1;

-- question: farm-ingest-pulse
-- class: routine
-- period: 1h..6h
-- How many messages came in each minute, and from how many stations?
SELECT date_trunc('minute', ts) AS minute, count(*) AS messages, count(DISTINCT sensor) AS stations FROM readings WHERE ts >= '{from}' AND ts < '{to}' GROUP BY 1 ORDER BY 1;

SELECT minute, CAST(sum(n) AS BIGINT) AS messages, count(*) AS stations FROM (SELECT date_trunc('minute', ts) AS minute, sensor, count(1) AS n FROM readings WHERE ts >= '{from}' AND ts < '{to}' GROUP BY 1, 2) per_station GROUP BY minute ORDER BY minute;

-- question: farm-morning-briefing
-- class: routine
-- period: 10h..24h
-- What were the low, mean and high air temperature and the mean humidity in every field?
SELECT f.name, f.crop, MIN(r.air_temp) AS low, AVG(r.air_temp) AS mean, MAX(r.air_temp) AS high, AVG(r.humidity) AS humidity FROM fields f, readings r WHERE f.field = r.field AND r.ts >= '{from}' AND r.ts < '{to}' GROUP BY f.field, f.name, f.crop ORDER BY f.field;

WITH w AS (SELECT field, min(air_temp) AS low, avg(air_temp) AS mean, max(air_temp) AS high, avg(humidity) AS humidity FROM readings WHERE ts >= '{from}' AND ts < '{to}' GROUP BY field) SELECT name, crop, low, mean, high, humidity FROM w JOIN fields USING (field) ORDER BY field;

-- question: farm-hourly-drawdown
-- class: routine
-- period: 12h..24h
-- By how much did mean moisture change from hour to hour in each field of this crop?
WITH hourly AS (SELECT r.field, date_trunc('hour', r.ts) AS hour, avg(r.moisture) AS moisture FROM readings r JOIN fields f USING (field) WHERE f.crop = '{crop}' AND r.ts >= '{from}' AND r.ts < '{to}' GROUP BY 1, 2) SELECT field, hour, moisture, moisture - lag(moisture) OVER (PARTITION BY field ORDER BY hour) AS change FROM hourly ORDER BY field, hour;

-- question: farm-humidity-with-gaps
-- class: routine
-- period: 6h..24h
-- What was this station's humidity every ten minutes, with the empty steps left in?
WITH steps AS (SELECT t FROM generate_series(date_trunc('hour', TIMESTAMP '{from}'), TIMESTAMP '{to}', INTERVAL '10 minutes') AS g(t)), seen AS (SELECT time_bucket('10 minutes', ts) AS t, avg(humidity) AS humidity, count(*) AS n FROM readings WHERE sensor = '{sensor}' AND ts >= '{from}' AND ts < '{to}' GROUP BY 1) SELECT steps.t, seen.humidity, coalesce(seen.n, 0) AS n FROM steps LEFT JOIN seen ON seen.t = steps.t ORDER BY steps.t;

-- question: farm-thermal-time
-- class: routine
-- period: 30d..150d
-- How many growing degree days has each field of this crop built up, day by day?
WITH daily AS (SELECT r.field, (r.ts AT TIME ZONE 'Europe/London')::date AS day, greatest((max(r.air_temp) + min(r.air_temp)) / 2 - c.base_temp, 0) AS gdd FROM readings r JOIN fields f ON f.field = r.field JOIN crops c ON c.crop = f.crop WHERE c.crop = '{crop}' AND r.ts >= '{from_day}' AND r.ts < '{to_day}' GROUP BY r.field, 2, c.base_temp) SELECT field, day, gdd, sum(gdd) OVER (PARTITION BY field ORDER BY day) AS gdd_to_date FROM daily ORDER BY field, day;

-- question: farm-season-by-soil
-- class: routine
-- period: 60d..180d
-- How did weekly mean moisture compare between soil types?
SELECT date_trunc('week', r.ts) AS week, f.soil, avg(r.moisture) AS moisture, count(r.moisture) AS n FROM readings r JOIN fields f ON r.field = f.field WHERE r.ts >= '{from}' AND r.ts < '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

SELECT time_bucket('1 week', ts) AS week, soil, sum(moisture) / count(moisture) AS moisture, count(moisture) AS n FROM readings JOIN fields USING (field) WHERE ts >= '{from}' AND ts < '{to}' GROUP BY week, soil ORDER BY week, soil;

-- question: farm-daily-rhythm
-- class: routine
-- period: 14d..42d
-- What are my field's typical humidity and air temperature at each hour of the local clock?
SELECT CAST(extract(hour FROM ts AT TIME ZONE 'Europe/London') AS INT) AS clock_hour, avg(humidity) AS humidity, avg(air_temp) AS air_temp FROM readings WHERE field = {field} AND ts >= '{from}' AND ts < '{to}' GROUP BY 1 ORDER BY 1;

SELECT date_part('hour', local_ts)::int AS clock_hour, avg(humidity) AS humidity, avg(air_temp) AS air_temp FROM (SELECT ts AT TIME ZONE 'Europe/London' AS local_ts, humidity, air_temp FROM readings WHERE field = {field} AND ts >= '{from}' AND ts < '{to}') src GROUP BY clock_hour ORDER BY clock_hour;

-- question: farm-trial-against-control
-- class: routine
-- period: 14d..90d
-- How did the trial field's moisture differ from the control's, every six hours?
SELECT time_bucket('6 hours', ts) AS t, avg(moisture) FILTER (WHERE field = {field}) AS trial, avg(moisture) FILTER (WHERE field = {other_field}) AS control FROM readings WHERE field IN ({field}, {other_field}) AND ts >= '{from}' AND ts < '{to}' GROUP BY 1 ORDER BY 1;

WITH a AS (SELECT time_bucket('6 hours', ts) AS t, avg(moisture) AS trial FROM readings WHERE field = {field} AND ts >= '{from}' AND ts < '{to}' GROUP BY 1), b AS (SELECT time_bucket('6 hours', ts) AS t, avg(moisture) AS control FROM readings WHERE field = {other_field} AND ts >= '{from}' AND ts < '{to}' GROUP BY 1) SELECT t, trial, control FROM a FULL JOIN b USING (t) ORDER BY t;

-- question: farm-water-against-moisture
-- class: routine
-- period: 21d..120d
-- What was my field's moisture each day, beside the water that we put on?
WITH soil AS (SELECT date_trunc('day', ts) AS day, avg(moisture) AS mean, max(moisture) AS wettest FROM readings WHERE field = {field} AND ts >= '{from_day}' AND ts < '{to_day}' GROUP BY 1), water AS (SELECT date_trunc('day', started) AS day, sum(mm) AS mm FROM irrigations WHERE field = {field} GROUP BY 1) SELECT soil.day, mean, wettest, coalesce(mm, 0) AS applied_mm FROM soil LEFT JOIN water ON water.day = soil.day ORDER BY soil.day;

-- question: farm-members-export
-- class: routine
-- period: 7d..21d
-- Export hourly means of every field, for the members' spreadsheet.
SELECT field, date_trunc('hour', ts) AS hour, avg(moisture) AS moisture, avg(soil_temp) AS soil_temp, avg(air_temp) AS air_temp, avg(humidity) AS humidity FROM readings WHERE field IS NOT NULL AND ts >= '{from_day}' AND ts < '{to_day}' GROUP BY ALL ORDER BY field, hour;

-- question: farm-pump-panel
-- class: routine
-- period: 1h..12h
-- What were my pump's flow and peak pressure each minute?
SELECT time_bucket('1 minute', ts) AS "time", avg(CASE WHEN metric = 'flow_lpm' THEN value END) AS "Flow", max(CASE WHEN metric = 'pressure_bar' THEN value END) AS "Pressure" FROM metrics WHERE device = '{pump}' AND ts BETWEEN '{from}' AND '{to}' GROUP BY 1 ORDER BY 1;

SELECT date_trunc('minute', ts) AS "time", avg(value) FILTER (WHERE metric = 'flow_lpm') AS "Flow", max(value) FILTER (WHERE metric = 'pressure_bar') AS "Pressure" FROM metrics WHERE device = '{pump}' AND metric IN ('flow_lpm', 'pressure_bar') AND ts >= '{from}' AND ts <= '{to}' GROUP BY 1 ORDER BY 1;

-- question: farm-tank-levels
-- class: routine
-- period: 6h..24h
-- What was the lowest level of each shed's tank in each half hour?
SELECT time_bucket('30 minutes', m.ts) AS time, d.shed, min(m.value) AS level_pct FROM metrics m JOIN devices d ON d.device = m.device WHERE d.kind = 'tank' AND m.metric = 'level_pct' AND m.ts >= '{from}' AND m.ts < '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

-- question: farm-gateway-load
-- class: routine
-- period: 14d..60d
-- What were each gateway's mean and peak processor and memory use, week by week?
SELECT device, metric, date_trunc('week', ts) AS week, avg(value) AS mean, max(value) AS peak FROM metrics WHERE device LIKE 'gateway%' AND metric <> 'uptime_s' AND ts >= '{from}' AND ts < '{to}' GROUP BY device, metric, week ORDER BY device, metric, week;

SELECT device, metric, time_bucket('7 days', ts) AS week, avg(value) AS mean, max(value) AS peak FROM metrics WHERE metric IN ('cpu_pct', 'memory_pct') AND ts >= '{from}' AND ts < '{to}' GROUP BY 1, 2, 3 ORDER BY 1, 2, 3;

-- question: farm-moisture-fan
-- class: value
-- period: 6h..24h
-- What were the tenth, fiftieth and ninetieth percentiles of my field's moisture each hour?
SELECT date_trunc('hour', ts) AS time, percentile_cont(0.1) WITHIN GROUP (ORDER BY moisture) AS p10, percentile_cont(0.5) WITHIN GROUP (ORDER BY moisture) AS p50, percentile_cont(0.9) WITHIN GROUP (ORDER BY moisture) AS p90 FROM readings WHERE field = {field} AND moisture <> -999 AND ts BETWEEN '{from}' AND '{to}' GROUP BY 1 ORDER BY 1;

SELECT time_bucket('1 hour', ts) AS time, quantile_cont(moisture, 0.1) AS p10, median(moisture) AS p50, quantile_cont(moisture, 0.9) AS p90 FROM readings WHERE field = {field} AND moisture > 0 AND ts >= '{from}' AND ts <= '{to}' GROUP BY 1 ORDER BY 1;

-- question: farm-coldest-moment
-- class: value
-- period: 12h..24h
-- How cold did each field of this crop get, and when did it first do so?
SELECT DISTINCT ON (r.field) r.field, r.air_temp, r.ts FROM readings r JOIN fields f ON f.field = r.field WHERE f.crop = '{crop}' AND r.air_temp IS NOT NULL AND r.ts >= '{from}' AND r.ts < '{to}' ORDER BY r.field, r.air_temp, r.ts;

WITH low AS (SELECT field, min(air_temp) AS air_temp FROM readings WHERE field IN (SELECT field FROM fields WHERE crop = '{crop}') AND ts >= '{from}' AND ts < '{to}' GROUP BY field) SELECT r.field, r.air_temp, min(r.ts) AS ts FROM readings r JOIN low ON low.field = r.field AND low.air_temp = r.air_temp WHERE r.ts >= '{from}' AND r.ts < '{to}' GROUP BY r.field, r.air_temp ORDER BY r.field;

-- question: farm-signal-heatmap
-- class: value
-- period: 3h..24h
-- How was signal strength spread over the whole network each hour, in steps of 5 dBm?
SELECT time_bucket('1 hour', ts) AS "time", floor(rssi / 5.0) * 5 AS dbm, count(*) AS n FROM readings WHERE ts BETWEEN '{from}' AND '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

-- question: farm-thermometer-faults
-- class: value
-- period: 6h..24h
-- Which twenty stations sent the most impossible soil temperatures?
SELECT sensor, count(*) AS faults, min(ts) AS first_fault, max(ts) AS last_fault FROM readings WHERE soil_temp IN (85, -127) AND ts >= '{from}' AND ts < '{to}' GROUP BY sensor ORDER BY faults DESC, sensor LIMIT 20;

SELECT sensor, count(*) AS faults, min(ts) AS first_fault, max(ts) AS last_fault FROM readings WHERE soil_temp NOT BETWEEN -20 AND 60 AND ts >= '{from}' AND ts < '{to}' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;

-- question: farm-clean-crop-means
-- class: value
-- period: 6h..24h
-- Leaving out stations that were not ok, what was the soil temperature under each crop every hour?
SELECT date_trunc('hour', r.ts) AS hour, f.crop, avg(r.soil_temp) AS soil_temp FROM readings r JOIN fields f ON f.field = r.field WHERE r.status = 'ok' AND r.ts >= '{from}' AND r.ts < '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

SELECT time_bucket('1 hour', ts) AS hour, crop, avg(soil_temp) AS soil_temp FROM readings JOIN fields USING (field) WHERE status NOT IN ('probe fault', 'calibrating', 'low battery') AND ts >= '{from}' AND ts < '{to}' GROUP BY hour, crop ORDER BY hour, crop;

-- question: farm-salt-spikes
-- class: value
-- period: 2h..24h
-- What were the fifty highest conductivity readings after fertigation in my shed's fields?
SELECT r.ts, r.sensor, f.name, r.conductivity FROM readings r JOIN fields f ON f.field = r.field WHERE f.shed = {shed} AND r.conductivity IS NOT NULL AND r.ts >= '{from}' AND r.ts < '{to}' ORDER BY r.conductivity DESC, r.ts, r.sensor LIMIT 50;

-- question: farm-frost-days
-- class: value
-- period: 45d..180d
-- On how many days did each field have an air frost, and when was the last?
SELECT field, count(DISTINCT CAST(ts AT TIME ZONE 'Europe/London' AS DATE)) AS frost_days, max(ts) AS last_frost FROM readings WHERE air_temp < 0 AND ts >= '{from_day}' AND ts < '{to_day}' GROUP BY field ORDER BY field NULLS LAST;

SELECT field, count(*) AS frost_days, max(latest) AS last_frost FROM (SELECT field, date_trunc('day', ts AT TIME ZONE 'Europe/London') AS day, max(ts) AS latest FROM readings WHERE air_temp < 0.0 AND ts >= '{from_day}' AND ts < '{to_day}' GROUP BY 1, 2) d GROUP BY field ORDER BY field NULLS LAST;

-- question: farm-stress-weeks
-- class: value
-- period: 28d..120d
-- What share of each crop's good readings were within three points of wilting, week by week?
SELECT f.crop, date_trunc('week', r.ts) AS week, 100 * avg(CASE WHEN r.moisture < c.wilting_point + 3 THEN 1e0 ELSE 0e0 END) AS pct_stressed FROM readings r JOIN fields f ON f.field = r.field JOIN crops c ON c.crop = f.crop WHERE r.moisture > 0 AND r.ts >= '{from}' AND r.ts < '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

-- question: farm-season-histogram
-- class: value
-- period: 30d..180d
-- How were my field's moisture readings spread over the season, in bands of two points?
SELECT floor(moisture / 2) * 2 AS band, count(*) AS n FROM readings WHERE field = {field} AND moisture >= 0 AND ts >= '{from}' AND ts < '{to}' GROUP BY band ORDER BY band;

SELECT (width_bucket(moisture, 0, 64, 32) - 1) * 2e0 AS band, count(*) AS n FROM readings WHERE field = {field} AND moisture BETWEEN 0 AND 60 AND ts >= '{from}' AND ts < '{to}' GROUP BY 1 ORDER BY 1;
-- duckdb
SELECT floor(moisture / 2) * 2 AS band, count(*) AS n FROM readings WHERE field = {field} AND moisture BETWEEN 0 AND 60 AND ts >= '{from}' AND ts < '{to}' GROUP BY 1 ORDER BY 1;

-- question: farm-spray-windows
-- class: value
-- period: 12h..24h
-- In each hour at my shed, what was the 95th percentile of wind, and how often was it calm enough to spray?
SELECT date_trunc('hour', ts) AS hour, percentile_disc(0.95) WITHIN GROUP (ORDER BY value) AS p95, count(*) FILTER (WHERE value <= {3.0..5.0}) AS calm, count(*) AS samples FROM metrics WHERE device = '{weather}' AND metric = 'wind_ms' AND ts >= '{from}' AND ts < '{to}' GROUP BY 1 ORDER BY 1;

-- question: farm-pump-wear
-- class: value
-- period: 28d..150d
-- Is any pump losing flow? Show each one's weekly median while it ran.
SELECT device, date_trunc('week', ts) AS week, median(value) AS flow_lpm FROM metrics WHERE metric = 'flow_lpm' AND value > 0 AND ts >= '{from}' AND ts < '{to}' GROUP BY 1, 2 ORDER BY 1, 2;

SELECT m.device, date_trunc('week', m.ts) AS week, PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY m.value) AS flow_lpm FROM metrics m JOIN devices d ON d.device = m.device WHERE d.kind = 'pump' AND m.metric = 'flow_lpm' AND m.value <> 0 AND m.ts >= '{from}' AND m.ts < '{to}' GROUP BY m.device, week ORDER BY m.device, week;

-- question: farm-tank-ph-peaks
-- class: value
-- period: 14d..90d
-- Which ten tanks reached the highest pH, and when?
SELECT device, value AS ph, ts FROM (SELECT device, value, ts, row_number() OVER (PARTITION BY device ORDER BY value DESC, ts) AS rn FROM metrics WHERE metric = 'ph' AND ts >= '{from}' AND ts < '{to}') t WHERE rn = 1 ORDER BY ph DESC, device LIMIT 10;

SELECT device, max(value) AS ph, first(ts ORDER BY value DESC, ts) AS ts FROM metrics WHERE metric = 'ph' AND ts >= '{from}' AND ts < '{to}' GROUP BY device ORDER BY ph DESC, device LIMIT 10;

-- question: farm-same-day-last-week
-- class: routine
-- How do my shed's fields compare over the last six hours with the same hours a week ago?
WITH recent AS (SELECT field, avg(moisture) AS moisture FROM readings WHERE ts > TIMESTAMP '{now}' - INTERVAL '6 hours' AND ts <= '{now}' GROUP BY field), earlier AS (SELECT field, avg(moisture) AS moisture FROM readings WHERE ts > TIMESTAMP '{now}' - INTERVAL '7 days 6 hours' AND ts <= TIMESTAMP '{now}' - INTERVAL '7 days' GROUP BY field) SELECT f.name, recent.moisture AS today, earlier.moisture AS week_ago, recent.moisture - earlier.moisture AS change FROM fields f JOIN recent ON recent.field = f.field LEFT JOIN earlier ON earlier.field = f.field WHERE f.shed = {shed} ORDER BY f.field;
