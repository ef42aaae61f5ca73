-- Statements as analysts and their tools write them, one to a line. Each must be answered, as PostgreSQL answers it.
-- One that ends in an ORDER BY has its order compared too. With "-- rounded", floats may differ in their last digits.
SELECT * FROM scada ORDER BY time, turbine
SELECT turbine, max(power) FROM scada GROUP BY turbine ORDER BY 2 DESC NULLS LAST, 1 LIMIT 20
SELECT turbine, avg(power) AS mean, count(*) n FROM scada WHERE time >= '2024-03-01' AND time < '2024-04-01' GROUP BY 1 HAVING count(*) > 1 ORDER BY mean DESC, turbine
SELECT date_bin('10 minutes', time, '2000-01-01') AS window_start, sum(power) FROM scada GROUP BY window_start ORDER BY window_start
SELECT date_trunc('day', time, 'Europe/Oslo') "Day", site, round(avg(power)::numeric, 2) FROM scada GROUP BY 1, 2 ORDER BY 1, 2
SELECT time::date, count(DISTINCT turbine), count(*) FILTER (WHERE power > 0) * 100.0 / count(*) AS percent FROM scada GROUP BY time::date ORDER BY 1
SELECT turbine, avg(CASE WHEN power > 0 THEN 1 ELSE 0 END), avg((status = 'ok')::int), 100.0 * sum(CASE WHEN wind > 3 THEN 1 END) / nullif(count(wind), 0) FROM scada GROUP BY 1
SELECT floor(wind * 2) / 2 AS bin, avg(power), percentile_cont(0.9) WITHIN GROUP (ORDER BY power) FROM scada WHERE wind IS NOT NULL GROUP BY 1 ORDER BY 1
SELECT width_bucket(wind, 0, 25, 50), avg(power / nullif(0.5 * 1.225 * pi() * 40 ^ 2 * power(wind, 3), 0)) FROM scada GROUP BY 1 ORDER BY 1 -- rounded
SELECT turbine, stddev(power), var_pop(wind), corr(power, wind), regr_slope(power, wind), regr_intercept(power, wind), regr_r2(power, wind), covar_samp(power, wind) FROM scada GROUP BY 1
SELECT stddev(time_ns), variance(time_ns / 1000000000), stddev_pop(power::int), var_samp(wind::numeric), avg(time_ns), sum(time_ns), avg(wind::numeric), sum(wind::real), avg(wind::real) FROM scada
SELECT degrees(atan2(sum(sin(radians(wind * 30))), sum(cos(radians(wind * 30))))) FROM scada -- rounded
SELECT exp(wind), ln(wind + 1), wind ^ 0.3, power(1.5, -wind), sin(wind), cos(wind), tan(wind), atan(wind), asin(wind / 12), acos(wind / 12), atan2(wind, power) FROM scada
SELECT log(wind + 1), log10(1000), sin(pi()), cos(pi() / 2), sin(-0.0::float8), tan(0), exp(0), ln(1), acos(1), asin(-1), atan2(0, -1), 2 ^ 10, 2 ^ -1, (-2) ^ 3, 10 ^ 22 FROM scada -- rounded
SELECT turbine, time, power - lag(power) OVER w AS step, time - lag(time) OVER w AS gap FROM scada WINDOW w AS (PARTITION BY turbine ORDER BY time) ORDER BY 1, 2
SELECT turbine, time, avg(power) OVER (w ROWS 2 PRECEDING), sum(power) OVER w, max(power) OVER (w RANGE interval '1 hour' PRECEDING) FROM scada WINDOW w AS (PARTITION BY turbine ORDER BY time)
SELECT turbine, sum(power), rank() OVER (ORDER BY sum(power) DESC), sum(power) / sum(sum(power)) OVER (), percent_rank() OVER (ORDER BY sum(power)), cume_dist() OVER (ORDER BY count(*)) FROM scada GROUP BY turbine
SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY turbine ORDER BY time DESC) AS n FROM scada) latest WHERE n = 1 AND turbine <> 'T2'
SELECT DISTINCT ON (turbine) turbine, time, power FROM scada WHERE power IS NOT NULL ORDER BY turbine, time DESC
SELECT turbine, first(power, time), last(status, time), last(power, time_ns) FROM scada GROUP BY 1
WITH marked AS (SELECT *, sum(changed::int) OVER (PARTITION BY turbine ORDER BY time) AS episode FROM (SELECT *, power > 5 IS DISTINCT FROM lag(power > 5) OVER (PARTITION BY turbine ORDER BY time) AS changed FROM scada) c) SELECT turbine, min(time), max(time) - min(time) FROM marked GROUP BY turbine, episode
SELECT turbine, sum(gap), avg(gap), max(gap), extract(epoch FROM sum(gap)) / 3600 FROM (SELECT turbine, lead(time) OVER (PARTITION BY turbine ORDER BY time) - time AS gap FROM scada) g GROUP BY 1
SELECT h, count(s.time) FROM generate_series(timestamptz '2024-03-30 22:00', '2024-03-31 06:00', '1 hour') h LEFT JOIN scada s ON date_trunc('hour', s.time) = h GROUP BY h ORDER BY h
SELECT s.turbine, s.time, m.wind FROM scada s LEFT JOIN LATERAL (SELECT wind FROM mast WHERE mast.time <= s.time AND mast.site = s.site ORDER BY mast.time DESC, turbine LIMIT 1) m ON true
SELECT turbine, time FROM scada s WHERE power > (SELECT avg(power) FROM scada WHERE turbine = s.turbine)
SELECT turbine, (SELECT count(*) FROM mast m WHERE m.turbine = s.turbine AND EXISTS (SELECT FROM scada i WHERE i.turbine = s.turbine AND i.time > m.time)) FROM scada s GROUP BY turbine
SELECT * FROM scada JOIN mast USING (site, turbine)
SELECT * FROM (SELECT site, count(*) a FROM scada GROUP BY 1) x NATURAL FULL JOIN (SELECT site, count(*) b FROM mast WHERE site > 'o' GROUP BY 1) y
SELECT turbine, x.k, y.k FROM (SELECT turbine, 1 k FROM mast) x RIGHT JOIN (SELECT turbine::varchar, 2 k FROM scada) y USING (turbine)
SELECT a.turbine, b.turbine, count(*) FROM scada a, mast b, (VALUES ('north', 1), ('south', 2.5)) v(site, weight) WHERE a.site = v.site AND b.site = a.site AND a.power > weight GROUP BY 1, 2
SELECT DATE_TRUNC('hour', time) AS "time", turbine AS turbine, AVG(power) AS "AVG(power)" FROM public.scada JOIN (SELECT turbine AS turbine__, AVG(power) AS mme_inner__ FROM public.scada GROUP BY turbine ORDER BY mme_inner__ DESC LIMIT 3) AS series_limit ON turbine = turbine__ WHERE time >= TO_TIMESTAMP('2024-03-01 00:00:00.000000', 'YYYY-MM-DD HH24:MI:SS.US') GROUP BY DATE_TRUNC('hour', time), turbine
SELECT floor(extract(epoch from time)/300)*300 AS "time", avg(power) AS "value" FROM scada WHERE time BETWEEN '2024-03-30T00:00:00.123Z' AND '2024-12-01T00:00:00Z' GROUP BY 1 ORDER BY 1
select "_"."turbine", "rows"."power" as "a0" from "public"."scada" "_" inner join (select "$Table"."power" from "public"."mast" "$Table") "rows" on ("_"."power" = "rows"."power" or "_"."power" is null and "rows"."power" is null) limit 1000001
SELECT to_timestamp(time_ns / 1e9), to_char(time AT TIME ZONE 'UTC', 'YYYY-MM-DD"T"HH24:MI:SS"Z"'), extract(isodow FROM time) IN (6, 7), time::time BETWEEN '00:00' AND '06:00' FROM scada
SELECT count(*) FROM scada WHERE time > now() - interval '100' year AND time < current_date + 1 AND time < current_timestamp AND time < localtimestamp + '1 day'
SELECT site, string_agg(DISTINCT turbine, ', '), array_agg(DISTINCT turbine ORDER BY turbine DESC), array_agg(power ORDER BY time, turbine), bool_or(power < 0), bit_or(wind::int) FROM scada GROUP BY 1
SELECT turbine FROM scada EXCEPT SELECT turbine FROM mast WHERE power > 10 UNION ALL SELECT 'none' INTERSECT SELECT 'none' ORDER BY turbine
SELECT 1, 'a', NULL UNION SELECT 2.5, 'b', date '2024-01-01' ORDER BY 1
(SELECT power FROM scada ORDER BY 1 LIMIT 2) UNION ALL (SELECT wind FROM scada ORDER BY 1 DESC LIMIT 2)
((SELECT 1 AS a) UNION (SELECT 2)) ORDER BY a DESC LIMIT 1
SELECT ((SELECT 1) + 1), ((SELECT 2) UNION SELECT 2), 1 IN ((SELECT 1)), 1 IN ((SELECT 2), 1), (SELECT max(power) FROM scada), ARRAY(SELECT DISTINCT site FROM scada ORDER BY 1), EXISTS (SELECT 1 / 0)
SELECT count(*), sum(power), max(time), string_agg(site, ''), array_agg(site) FROM scada WHERE false
SELECT 1 FROM scada HAVING true
SELECT count(*) FROM scada GROUP BY site HAVING site IS NOT NULL AND count(*) > 0
SELECT power + 1, count(*) FROM scada GROUP BY power + 1 ORDER BY power + 1
SELECT upper(site) AS site, count(*) FROM scada GROUP BY site ORDER BY site
SELECT -power AS power FROM scada ORDER BY power
SELECT -power AS power FROM scada ORDER BY power + 0
SELECT FROM mast
TABLE mast
VALUES (1, 'a'), (2, NULL) ORDER BY 1 DESC
WITH a(x) AS MATERIALIZED (SELECT 1), b AS (SELECT x + 1 AS x FROM a), scada AS (SELECT count(*) FROM scada), unused AS (SELECT 1 / 0) SELECT * FROM a, b, a AS c, scada
SELECT x FROM (SELECT 1 AS x, 1 / 0 AS y) q
SELECT 1 / (2 - i) FROM generate_series(1, 3) i LIMIT 1
SELECT i, generate_series(1, i), unnest(ARRAY['a', 'b']) FROM generate_series(0, 3) AS g(i)
SELECT * FROM unnest(ARRAY[3, NULL, 1]) WITH ORDINALITY, generate_series(1.0, 2, 0.5), lower('A') l
SELECT turbine, part FROM mast, unnest(string_to_array(status, ' ')) part
SELECT j ->> 'id', j -> 'id', j -> 'n' -> -1, j ->> 'none', j ->> 'absent', j ? 'id', j @> '{"id": "T\"1"}', j = j, j::text FROM (SELECT '{"id": "T\"1", "n": [1, {"b": 2.5}], "none": null}'::jsonb j) q
SELECT 1 + 2 * 3 ^ 2, -2 ^ 2, 2 ^ 3 ^ 2, 7 / 2, -7 % 3, 7 / 2.0, 1 / 3.0, 1<-1, NOT 1 = 2 AND true, 1 = 1 IS NULL, 'a' || 1 + 2, @ -3 + 1, - -1, -2147483648, 2147483648, 1e3, .5, 5., 9223372036854775808
SELECT E'a\tb\'c', $$it's$$, $x$a$$b$x$, 'it''s', "Odd ""name""" /* a /* nested */ comment */ FROM (SELECT 1 "Odd ""name""") q
SELECT 1::text, 'a'::varchar(5), CAST(1 AS double precision), CASE WHEN true THEN 1 END, CASE WHEN true THEN 1 ELSE abs(2) END::int8, true, NULL, 'x', interval '1' hour, trim(' a '), ARRAY[1], (ARRAY[1])[1], current_date > '2020-01-01'
SELECT pg_typeof(1), pg_typeof(1.0), pg_typeof(now()), pg_typeof(sum(1)), pg_typeof(1::real + 1), 1 OPERATOR(pg_catalog.+) 2, 'a' COLLATE "C" < 'B', pg_catalog.lower('A'), 'r'::"char" IN ('r', 'v'), 'n'::name = 'n'::text, 16::oid = '16'
SELECT public.scada.turbine, scada.* FROM scada WHERE turbine = ANY ('{T1,T2}') AND NOT turbine LIKE ALL (ARRAY['%2']) OFFSET 0 ROWS
SELECT time FROM scada ORDER BY time LIMIT (SELECT count(*) FROM mast) OFFSET NULL
SELECT time AS time, site AS from, power value, wind "year" FROM mast
SELECT * FROM scada WHERE (turbine, time) IN (SELECT turbine, max(time) FROM scada GROUP BY turbine)
SELECT (site, wind) IN (SELECT site, wind FROM mast), (site, 'T1') NOT IN (SELECT site, turbine FROM mast), (time, turbine) > ('2024-03-31', 'T1') FROM scada
SELECT * FROM scada s FULL JOIN mast m USING (turbine) LEFT JOIN mast n ON n.time = s.time WHERE s.time > '2024-04-01' AND m.turbine IN ('T1', 'T2')
SELECT 'a'::name || '_', 'a'::varchar || ' unsigned', '_' || 'a'::name, 'a'::name || '_' || 1::oid, 'a'::name || 'b'::varchar, ARRAY['a'] || 'b'::text, ARRAY[1] || '{2}'
SELECT j::jsonb FROM unnest(ARRAY['{"b": "x", "aa": "y"}', '{"b": "x", "c": "y"}', '{"b": "w", "zz": "y"}', '{"z": 1}', '{"aa": 1}', '{}', '[]', '[[]]', '[null]', '[2]', '[10]', '[1, 1]', 'null', '"a"', '9', '-2.5', 'true', 'false']) j ORDER BY 1
SELECT * FROM mast m LEFT JOIN scada s ON m.power = m.wind AND m.turbine = s.turbine WHERE m.power > 1
SELECT * FROM mast m RIGHT JOIN scada s ON s.site = s.turbine WHERE s.site = 'north' AND s.time > '2024-04-01'
SELECT (2 ^ i)::real, (3 * 2 ^ i)::real, ((2 ^ 22 + i) / 4)::real FROM generate_series(-140, 120) i
SELECT 2 ^ i, 3 * 2 ^ i, (2 ^ 52 + i) / 4, (2 ^ 50 + i) / 8 FROM generate_series(-1070, 1020) i
SELECT nullif('a'::varchar, 'b'::name), nullif('a'::name, 'b'::text), nullif(1::int2, 2::int8), nullif(1, 2.5)
SELECT regexp_replace('aaba', '^a', 'x', 'g'), regexp_replace('abab', '^a|b$', '\&\&', 'g'), regexp_replace('a^a', '[x^]|\^a', '-', 'g')
SELECT md5(regexp_replace(repeat('é1 ab', 60000), '([0-9]) (a[b-z]*)', '\2\1', 'g')), substring(repeat('é', 200000) || 'a12' FROM 'a([0-9]+)$'), repeat('ab', 200000) LIKE '%a_a%b'
SELECT btrim('éüaé', repeat('ü', 50) || 'é'), ltrim('xyx', ''), split_part('a,b,', ',', -1), split_part('a,b', ',', -3), split_part('ab', '', 1), ascii(''), ascii('éa')
