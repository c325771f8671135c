-- sessions.rs runs these in each of several zones. ⟦ours‖theirs⟧ is as README.md says.
-- Column z follows the session's zone, and u does not. The times lie round changes of the clocks.
CREATE TABLE t (n INT, z TIMESTAMPTZ, u TIMESTAMP, d DATE, s VARCHAR);
INSERT INTO t (n, z) SELECT n + 100 * k, to_timestamp(at + n * 2700) FROM generate_series(0, 47) a(n),
  (VALUES (0, 1772935200), (1, 1774699200), (2, 1775304000), (3, 1791028800), (4, 1792843200), (5, 1793448000)) b(k, at);
CREATE TABLE r (n INT, z TIMESTAMPTZ, u TIMESTAMP, d DATE, s VARCHAR);
INSERT INTO r SELECT n, z, z AT TIME ZONE 'UTC', z, to_char(z AT TIME ZONE 'UTC', 'YYYY-MM-DD HH24:MI') FROM t;
SELECT * FROM r;

-- What is stored.
DELETE FROM t;
INSERT INTO t VALUES (1, '2026-07-01 14:00', '2026-07-01 14:00', '2026-07-01', 'a'), (2, '2026-03-29 02:30', '2026-03-29 02:30', NULL, NULL),
  (3, '2026-10-25 02:30', TIMESTAMP '2026-10-25 02:30', TIMESTAMPTZ '2026-07-01 23:30+00', TIMESTAMPTZ '2026-07-01 23:30+00'),
  (4, TIMESTAMP '2026-07-01 14:00', TIMESTAMPTZ '2026-07-01 14:00', NULL, NULL), (5, DATE '2026-07-01', DATE '2026-07-01', NULL, NULL),
  (6, '2026-07-01 14:00+05', to_timestamp('01/07/2026 14', 'DD/MM/YYYY HH24'), NULL, NULL), (7, NULL, NULL, NULL, NULL),
  (8, to_timestamp('01/07/2026 14', 'DD/MM/YYYY HH24'), '2026-07-01'::timestamptz + INTERVAL '1 day', NULL, NULL);
INSERT INTO t (z, n) VALUES ('2026-01-01', 9), ((SELECT min(d) FROM r), 10);
INSERT INTO t (n, z, u, s) SELECT 11, '2026-07-01 14:00', '2026-07-01 14:00', TIMESTAMPTZ '2026-07-01 14:00';
INSERT INTO t (n, z, u) SELECT 1000 + n, CAST(s AS TIMESTAMP), to_timestamp(s, 'YYYY-MM-DD HH24:MI') FROM r WHERE n < 10;
INSERT INTO t (n, z, u) SELECT 12, v, v FROM generate_series(TIMESTAMPTZ '2026-07-01', '2026-07-01 02:00', INTERVAL '1 hour') s(v);
SELECT * FROM t;
DELETE FROM t WHERE z = '2026-07-01 14:00' OR CAST(z AS DATE) = DATE '2026-01-01' OR u = '2026-03-29 02:30';
UPDATE t SET z = '2026-08-01 10:00', u = '2026-08-01 10:00', d = z WHERE z > '2026-07-01 00:30' AND n < 9;
UPDATE t SET z = z + INTERVAL '6 months', u = u + INTERVAL '6 months', s = z WHERE n > 1;
SELECT * FROM t;

-- Literals and casts.
SELECT TIMESTAMPTZ '2026-07-01 14:00', '2026-01-01'::timestamptz, CAST('2026-7-1 9:05:01.5' AS TIMESTAMP WITH TIME ZONE), CAST('2026-07-01T14:00:00.6' AS TIMESTAMPTZ(0));
SELECT CAST(v AS TIMESTAMPTZ) FROM (VALUES ('2026-07-01 14:00Z'), ('2026-07-01 14:00 +0530'), ('2026-07-01 14:00-03'), ('2026-07-01 14:00 CEST'), ('2026-07-01 14:00:00 CET'),
  ('2026-07-01 14:00 pst'), ('2026-07-01 14:00 Asia/Tokyo'), ('2026-07-01 +02'), ('2026-07-01 14:00 CST'), ('2026-07-01 14:00 MSK'), ('2026-07-01 14:00 UTC'), (NULL)) x(v);
SELECT n, CAST(s AS TIMESTAMPTZ), CAST(d AS TIMESTAMPTZ), CAST(CAST(s AS TIMESTAMP) AS TIMESTAMPTZ), CAST(z AS TIMESTAMPTZ) FROM r;
SELECT n, CAST(z AS DATE), CAST(z AS TIMESTAMP), CAST(z AS TIME), CAST(z AS VARCHAR), date(z) FROM r;
SELECT n, 'at ' || z, concat(z, '!'), concat_ws('/', d, z), array_to_string(ARRAY[z, z], ','), CAST(ARRAY[z] AS DATE[]) FROM r;
SELECT CAST('{2026-07-01,"2026-01-01 10:00"}' AS TIMESTAMPTZ[]), CAST(ARRAY[DATE '2026-07-01'] AS TIMESTAMPTZ[]), ARRAY[TIMESTAMPTZ '2026-07-01 00:00+00', '2026-07-02'];
SELECT ⟦TRY_CAST(v AS TIMESTAMPTZ)‖CASE WHEN v <> 'soon' THEN CAST(v AS TIMESTAMPTZ) END⟧ FROM (VALUES ('soon'), ('2026-07-01')) x(v);
SELECT CAST(TIMESTAMPTZ '1890-01-01 00:00+00' AS VARCHAR), CAST(TIMESTAMPTZ '2400-07-01 00:00+00' AS VARCHAR);
SELECT make_timestamptz(2026, 7, 1, 14, 0, 0), make_timestamptz(2026, 7, 1, 14, 0, 0, 'Asia/Tokyo');

-- Values that meet.
SELECT n, z >= '2026-03-29', z < DATE '2026-10-25', TIMESTAMP '2026-10-25 02:30' > z, z = d, z > CAST(s AS TIMESTAMP), z IS DISTINCT FROM '2026-03-29' FROM r;
SELECT n FROM r WHERE z BETWEEN '2026-03-29' AND '2026-03-29 05:00';
SELECT n, z IN ('2026-03-29 01:00', '2026-03-29', DATE '2026-10-25'), z = ANY(ARRAY[DATE '2026-03-29', DATE '2026-10-25']), z > ALL(ARRAY[d, DATE '2026-03-29']) FROM r;
SELECT n, z - '2026-03-29', z - d, d - z, z - TIMESTAMP '2026-01-01', CAST(s AS TIMESTAMP) < TIMESTAMPTZ '2026-10-25 00:45+00' FROM r;
SELECT n, coalesce(NULL, d, z), greatest(z, '2026-10-25'), least(z, d), nullif(z, '2026-03-29'), CASE WHEN n % 2 = 0 THEN d ELSE z END, CASE z WHEN '2026-03-29 01:00' THEN 1 END FROM r;
SELECT n, CAST(CASE WHEN n % 2 = 0 THEN CAST(s AS TIMESTAMP) ELSE z END AS VARCHAR), lag(z, 1, '2026-01-01') OVER (ORDER BY n) FROM r;
SELECT CAST(v AS VARCHAR) FROM (SELECT d AS v FROM r UNION SELECT z FROM r UNION ALL SELECT TIMESTAMP '2026-07-01') x;
SELECT z FROM r WHERE n = 0 UNION ALL SELECT '2026-07-01';
SELECT d FROM r INTERSECT SELECT date_trunc('day', z) FROM r WHERE n < 200;
SELECT date_trunc('day', z) FROM r EXCEPT SELECT d FROM r WHERE n < 200;
SELECT CAST(v AS VARCHAR) FROM (VALUES (TIMESTAMP '2026-07-01'), (TIMESTAMPTZ '2026-07-02'), (DATE '2026-07-03'), (NULL)) x(v);
SELECT * FROM (VALUES (TIMESTAMPTZ '2026-07-02', CAST(TIMESTAMPTZ '2026-07-02 00:00+00' AS DATE)), ('2026-07-03', NULL)) x;
SELECT n FROM r WHERE date_trunc('day', z) IN (SELECT d FROM r WHERE n % 100 = 0);
SELECT n FROM r WHERE d IN (SELECT date_trunc('day', z) FROM r WHERE n % 100 = 0);
SELECT n FROM r WHERE d > ALL (SELECT z FROM r WHERE n < 120);
SELECT a.n, b.n FROM r a JOIN r b ON date_trunc('day', a.z) = b.d AND b.n % 100 = 0;
SELECT count(*) FROM (SELECT date_trunc('day', z) AS k FROM r) a JOIN (SELECT d AS k FROM r) b USING (k);
SELECT n, (SELECT count(*) FROM r b WHERE b.d = CAST(a.z AS DATE)), EXISTS (SELECT 1 FROM r b WHERE b.n = a.n AND b.d = CAST(a.u AS DATE)) FROM r a;
SELECT n, h, k FROM r, LATERAL (SELECT extract(hour FROM z) AS h, extract(hour FROM u) AS k) x;

-- Functions and arithmetic.
SELECT n, date_trunc('minute', z), date_trunc('hour', z), date_trunc('day', z), date_trunc('week', z), date_trunc('month', z), date_trunc('YEAR', z), date_trunc('day', z, 'Asia/Tokyo') FROM r;
SELECT n, extract(hour FROM z), extract(minute FROM z), extract(dow FROM z), date_part('day', z), extract(epoch FROM z), extract(timezone FROM z), extract(timezone_hour FROM z), extract(timezone_minute FROM z) FROM r;
SELECT n, ⟦hour(z), dayname(z), last_day(z)‖extract(hour FROM z), to_char(z, 'FMDay'), CAST(date_trunc('month', CAST(z AS TIMESTAMP)) + INTERVAL '1 month -1 day' AS DATE)⟧ FROM r;
SELECT n, to_char(z, 'YYYY-MM-DD HH24:MI Dy'), to_char(z, 'HH24 OF TZH:TZM'), to_char(z, CASE WHEN n % 2 = 0 THEN 'HH24' ELSE 'DD OF' END) FROM r;
SELECT n, ⟦to_char(z, '%d %H:%M'), to_char(z, '%H %:z')‖to_char(z, 'DD HH24:MI'), to_char(z, 'HH24 TZH:TZM')⟧ FROM r;
SELECT n, to_char(z, 'TZ tz') FROM r WHERE n < 0 OR extract(timezone FROM TIMESTAMPTZ '2026-01-01') <> 3600 AND extract(timezone FROM z) NOT IN (7200, -27000) UNION ALL SELECT 0, '';
SELECT n, to_timestamp(s, 'YYYY-MM-DD HH24:MI'), to_timestamp(s || ' +03', 'YYYY-MM-DD HH24:MI TZH'), to_date(s, 'YYYY-MM-DD') FROM r;
SELECT n, ⟦to_timestamp(s, '%Y-%m-%d %H:%M'), to_timestamp(s), strptime(s, '%Y-%m-%d %H:%M')‖CAST(s AS TIMESTAMPTZ), CAST(s AS TIMESTAMPTZ), CAST(s AS TIMESTAMP)⟧ FROM r;
SELECT n, z + INTERVAL '1 day', z - INTERVAL '1 day', z + INTERVAL '24 hours', INTERVAL '1 month 1 day 1 hour' + z, z - INTERVAL '7 months', z + '1 day' FROM r;
SELECT n, z + (n % 3) * INTERVAL '1 day', z - (n % 9) * INTERVAL '1 month 1 hour', z + (z - TIMESTAMPTZ '2026-03-01 00:00+00'), z + CAST(NULL AS INTERVAL) FROM r;
SELECT n, age(z, TIMESTAMPTZ '2026-01-15 00:00+00'), age(z, '2026-01-01'), date_bin(INTERVAL '5 hours', z, TIMESTAMP '2026-01-01'), date_bin('1 day', z, '2026-01-01') FROM r;
SELECT current_date = CAST(now() AS DATE), localtimestamp = CAST(now() AS TIMESTAMP), date_trunc('day', now()) = current_date, CAST(now() AS TIMESTAMP) - (now() AT TIME ZONE 'UTC'),
  extract(hour FROM CAST(current_time AS TIME)) = extract(hour FROM now()), extract(hour FROM localtime) = extract(hour FROM now());
SELECT v, CAST(v AS VARCHAR) FROM generate_series(TIMESTAMPTZ '2026-03-01', '2026-04-10', INTERVAL '1 day') s(v);
SELECT v FROM generate_series(TIMESTAMPTZ '2026-11-30 02:30', TIMESTAMP '2026-01-01', '-1 month') s(v);
SELECT v FROM generate_series(TIMESTAMPTZ '2026-03-29', TIMESTAMPTZ '2026-03-30', INTERVAL '5 hours') s(v);
SELECT v FROM generate_series('2026-03-29', '2026-03-30', INTERVAL '5 hours') s(v);
SELECT count(*), min(v) = current_date - 3 FROM generate_series(date_trunc('day', now()) - INTERVAL '3 days', now(), INTERVAL '1 day') s(v);
SELECT n, v FROM r, generate_series(z, z + INTERVAL '2 days', INTERVAL '1 day') s(v);
WITH RECURSIVE c(i, z, u) AS (SELECT 0, z, u FROM r WHERE n = 100 UNION ALL SELECT i + 1, z + INTERVAL '1 day', u + INTERVAL '1 day' FROM c WHERE i < 4) SELECT *, extract(hour FROM z), extract(hour FROM u) FROM c;
SELECT CAST(z AS DATE), count(*), CAST(max(z) AS VARCHAR), extract(hour FROM min(u)), count(DISTINCT extract(hour FROM z)) FROM r GROUP BY 1 HAVING max(z) > '2026-03-09';
SELECT date_trunc('month', z), CAST(u AS DATE), count(*) FROM r GROUP BY ROLLUP (1, 2);
SELECT DISTINCT ON (CAST(z AS DATE)) n, extract(hour FROM z) FROM r ORDER BY CAST(z AS DATE), z;
SELECT n, count(*) OVER (PARTITION BY CAST(z AS DATE)), extract(hour FROM lag(z) OVER (ORDER BY n)), extract(hour FROM first_value(u) OVER (ORDER BY z DESC)) FROM r;
SELECT extract(hour FROM a), extract(hour FROM b) FROM (SELECT unnest(array_agg(z)) AS a, unnest(array_agg(u)) AS b FROM r WHERE n = 5) x;

SELECT n, CAST(nullif(d, date_trunc('day', z - INTERVAL '3 hours')) AS VARCHAR) FROM r WHERE n > 100 AND n < 200;
SELECT ⟦time_bucket_gapfill('1 day', w) FROM (SELECT CAST(s AS TIMESTAMP) AS w FROM r) x WHERE w >= TIMESTAMPTZ '2026-03-27' AND w < TIMESTAMPTZ '2026-04-02' GROUP BY 1‖*
  FROM generate_series(TIMESTAMP '2026-03-27', TIMESTAMP '2026-04-01', INTERVAL '1 day')⟧;
SELECT ⟦time_bucket_gapfill('1 day', z, 'Asia/Tokyo') FROM r WHERE z >= '2026-03-27' AND z < TIMESTAMPTZ '2026-03-27' + INTERVAL '5 days' GROUP BY 1‖DISTINCT date_trunc('day', v, 'Asia/Tokyo')
  FROM generate_series(TIMESTAMPTZ '2026-03-27', TIMESTAMPTZ '2026-03-31 23:59', INTERVAL '1 minute') s(v)⟧;

-- The days and months of a frame are the session's.
SELECT n, count(*) OVER w, sum(n) FILTER (WHERE n % 3 = 0) OVER w, first_value(n) OVER w, max(s) OVER w, rank() OVER w,
  count(*) OVER (ORDER BY u RANGE INTERVAL '1 day' PRECEDING), count(*) OVER (ORDER BY z RANGE INTERVAL '24 hours' PRECEDING)
  FROM r WINDOW w AS (ORDER BY z RANGE INTERVAL '1 day' PRECEDING);
SELECT n, avg(n) OVER w, nth_value(n, 2) OVER w, min(n) OVER (ORDER BY z RANGE BETWEEN INTERVAL '1 month' FOLLOWING AND UNBOUNDED FOLLOWING)
  FROM r WINDOW w AS (PARTITION BY n % 2 ORDER BY z DESC RANGE BETWEEN INTERVAL '1 day 2 hours' PRECEDING AND INTERVAL '1 day' FOLLOWING);
SELECT n, count(*) OVER (ORDER BY v RANGE BETWEEN UNBOUNDED PRECEDING AND INTERVAL '1 day' PRECEDING),
  sum(n) OVER (ORDER BY v NULLS FIRST RANGE BETWEEN INTERVAL '7 days' PRECEDING AND INTERVAL '3 hours' PRECEDING)
  FROM (SELECT n, CASE WHEN n % 7 > 0 THEN z END AS v FROM r) x;
SELECT n, count(*) OVER (ORDER BY z RANGE CAST('1 day' AS INTERVAL) PRECEDING), count(*) OVER (ORDER BY z RANGE INTERVAL '1 day 1 hour' PRECEDING) FROM r;
SELECT date_trunc('day', z), sum(count(*)) OVER (ORDER BY date_trunc('day', z) RANGE INTERVAL '1 day' PRECEDING) FROM r GROUP BY 1;

-- A TIMESTAMP column stays where it is.
SELECT n, date_trunc('day', u), CAST(u AS DATE), CAST(u AS TIME), CAST(u AS TIMESTAMP), extract(hour FROM u), extract(epoch FROM u), to_char(u, 'DD HH24'), u + INTERVAL '1 day', u - '2026-01-01' FROM r;
SELECT n, u >= '2026-03-29', u < DATE '2026-10-25', u = CAST(s AS TIMESTAMP), u IN ('2026-03-29', '2026-10-25'), u BETWEEN '2026-03-29' AND '2026-10-25', u >= TIMESTAMPTZ '2026-03-29', date_trunc('month', u) = date_trunc('month', z) FROM r;
WITH c AS (SELECT n, coalesce(u, '2026-01-01') AS v FROM r UNION ALL SELECT 0, TIMESTAMP '2026-07-01') SELECT CAST(v AS DATE), extract(hour FROM (SELECT max(v) FROM c)), count(*) FROM c GROUP BY 1;

-- AT TIME ZONE, on a column as it was declared.
SELECT n, (u AT TIME ZONE 'UTC') AT TIME ZONE 'Europe/Madrid', (z AT TIME ZONE 'UTC') AT TIME ZONE 'Europe/Madrid', z AT TIME ZONE 'Europe/Madrid', z AT TIME ZONE 'PST' FROM r;
SELECT n, u AT TIME ZONE 'UTC', CAST(u AT TIME ZONE 'utc' AS VARCHAR), extract(hour FROM timezone('Etc/UTC', u)), CAST(u AT TIME ZONE CAST('Zulu' AS VARCHAR) AS DATE), u AT TIME ZONE 'UTC' AT TIME ZONE 'UTC' FROM r;
SELECT n, ⟦u‖u AT TIME ZONE 'UTC'⟧ AT TIME ZONE 'Europe/Madrid', CAST(u AS TIMESTAMP) AT TIME ZONE 'Europe/Madrid' FROM r;
WITH a AS (SELECT n, u AT TIME ZONE 'UTC' AS v FROM r), b AS (SELECT * FROM a WHERE v >= '2026-03-29 02:00+02') SELECT n, CAST(v AT TIME ZONE 'Asia/Tokyo' AS VARCHAR) FROM b;
SELECT v AT TIME ZONE 'UTC' AT TIME ZONE 'Asia/Tokyo' FROM (SELECT date_trunc('hour', max(u)) + INTERVAL '1 day' AS v FROM r GROUP BY d UNION ALL SELECT u FROM r) x;
SELECT v AT TIME ZONE 'Asia/Tokyo' FROM (SELECT max(u AT TIME ZONE 'UTC') AS v FROM r UNION ALL SELECT z FROM r) x;
SELECT n, (SELECT max(b.n) FROM r b WHERE b.z = a.v), (SELECT a.v AT TIME ZONE 'Asia/Tokyo') FROM (SELECT n, u AT TIME ZONE 'UTC' AS v FROM r) a;
SELECT date_trunc('day', u AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/Madrid') AT TIME ZONE 'Europe/Madrid', CAST(u AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/Madrid' AS DATE), count(*) FROM r
  WHERE u AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/Madrid' >= '2026-03-29' AND u AT TIME ZONE 'UTC' < TIMESTAMPTZ '2026-10-25 01:00+00' GROUP BY 1, 2 ORDER BY 1;
SELECT n, u AT TIME ZONE 'UTC' - z, u AT TIME ZONE 'UTC' AT TIME ZONE 'Asia/Tokyo' - TIMESTAMP '2026-01-01', u AT TIME ZONE 'UTC' - '2026-01-01', CAST(coalesce(u AT TIME ZONE 'UTC', now()) AS VARCHAR),
  u AT TIME ZONE 'UTC' AT TIME ZONE (CASE WHEN n % 2 = 0 THEN 'Asia/Tokyo' ELSE 'UTC' END), lag(u) OVER (ORDER BY n) AT TIME ZONE 'UTC' AT TIME ZONE 'Asia/Tokyo' FROM r;
WITH RECURSIVE c(i, v) AS (SELECT 0, u AT TIME ZONE 'UTC' FROM r WHERE n = 100 UNION ALL SELECT i + 1, v + INTERVAL '1 day' FROM c WHERE i < 4) SELECT v AT TIME ZONE 'Asia/Tokyo' FROM c
