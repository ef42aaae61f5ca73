-- PostgreSQL answers each of these, and we must refuse it with 0A000.
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 3) SELECT * FROM r
SELECT site, count(*) FROM scada GROUP BY ROLLUP (site)
SELECT site, count(*) FROM scada GROUP BY GROUPING SETS ((site), ())
SELECT * FROM scada FOR UPDATE
SELECT * FROM scada TABLESAMPLE SYSTEM (10)
SELECT * FROM scada ORDER BY site FETCH FIRST 1 ROW WITH TIES
SELECT * FROM scada WHERE site SIMILAR TO 'n%'
SELECT * FROM scada WHERE site NOT SIMILAR TO 'n%'
SELECT * FROM scada ORDER BY site COLLATE "ucs_basic"
SELECT * FROM scada ORDER BY power USING <
SELECT scada FROM scada
SELECT count(scada.*) FROM scada
SELECT ctid FROM scada
SELECT (SELECT sum(s.power)) FROM scada s
SELECT sum(power) OVER (ORDER BY time ROWS 1 PRECEDING EXCLUDE CURRENT ROW) FROM scada
SELECT random()
SELECT ln(2.0)
SELECT 2.0 ^ 0.5
SELECT 'NaN'::numeric
SELECT 'infinity'::timestamptz
SELECT date '9999-12-31' + 1
SELECT 'a'::char(3)
SELECT '1.0'::jsonb = '1'::jsonb
SELECT ARRAY[[1], [2]]
SELECT (ARRAY[1, 2])[1:1]
SELECT 'ab' ~ '(a)\1'
SELECT 'ab' ~ '\mab'
SELECT substring('abcd' from '(a|ab)(c|bcd)')
SELECT to_char(1.5, '999D9')
SELECT to_timestamp('2024-3-1', 'YYYY-MM-DD')
SELECT now() AT TIME ZONE 'CET'
SELECT U&'\0061'
SELECT B'101'
SELECT make_interval(days => 1)
SELECT timestamp(0) '2024-01-01'
SELECT 1 AS x INTO other
CREATE TABLE more (x int)
WITH gone AS (DELETE FROM mast WHERE false RETURNING *) SELECT * FROM gone
