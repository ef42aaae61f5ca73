-- Each of these fails in PostgreSQL, and must fail here with the same code.
SELEC 1
SELECT 1 +
SELECT * FROM
SELECT * FROM (SELECT 1)
SELECT 1_000
SELECT 0x10
SELECT 'open
SELECT 1 < 2 < 3
SELECT *
SELECT nothing FROM scada
SELECT * FROM nothing
SELECT scada.power FROM scada s
SELECT power FROM scada, mast
SELECT * FROM scada, scada
SELECT * FROM scada a, (SELECT a.power) b
SELECT * FROM scada a RIGHT JOIN LATERAL (SELECT a.power) b ON true
SELECT * FROM scada JOIN mast USING (nothing)
SELECT turbine, power FROM scada GROUP BY turbine
SELECT (SELECT s.power) FROM scada s GROUP BY turbine
SELECT count(*) FROM scada WHERE count(*) > 1
SELECT sum(count(*)) FROM scada
SELECT count(*) FROM scada GROUP BY 1
SELECT * FROM scada WHERE rank() OVER () = 1
SELECT rank() FROM scada
SELECT abs(power) OVER () FROM scada
SELECT sum(power) OVER w FROM scada
SELECT sum(power) OVER (ROWS -1 PRECEDING) FROM scada
SELECT sum(power) OVER (ORDER BY time RANGE '-1 hour' PRECEDING) FROM scada
SELECT sum(power) OVER (ROWS 1 FOLLOWING) FROM scada
SELECT ntile(0) OVER () FROM scada
SELECT DISTINCT turbine FROM scada ORDER BY time
SELECT DISTINCT ON (turbine) * FROM scada ORDER BY time
SELECT power FROM scada ORDER BY 2
SELECT power x, wind x FROM scada ORDER BY x
SELECT * FROM scada WHERE power
SELECT * FROM scada LIMIT -1
SELECT * FROM scada WHERE time > '2024-02-30'
SELECT (SELECT power FROM scada)
SELECT (SELECT 1, 2)
SELECT 1 UNION SELECT 1, 2
SELECT 1 UNION SELECT true
SELECT NULL UNION SELECT NULL UNION SELECT 1
SELECT CASE WHEN power > 1e9 THEN 1 / 0 END FROM scada
SELECT power / (wind - wind) FROM scada
SELECT time_ns * 10 FROM scada
SELECT sum(1e308::float8) FROM scada
SELECT date_bin('0 hours', time, time) FROM scada
SELECT percentile_cont(2) WITHIN GROUP (ORDER BY power) FROM scada
SELECT generate_series(1, 2, 0)
