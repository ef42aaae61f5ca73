\dt
\d scada
SELECT turbine, max(power) AS most FROM scada GROUP BY turbine ORDER BY most DESC;
\set FETCH_COUNT 2
SELECT * FROM scada ORDER BY time, turbine;
\copy (SELECT time, mode FROM scada WHERE mode = 'STOP') TO STDOUT CSV HEADER

-- These need only succeed, as their columns differ between psql's releases.
\o /dev/null
\l
\dn
\dt+
\d+ scada
