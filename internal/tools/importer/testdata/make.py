"""Writes the Parquet files of this folder with pandas and DuckDB, whose habits they test."""

import duckdb
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq

times = pd.to_datetime(["2024-03-20 09:05", "2024-03-21 14:30"])
frame = pd.DataFrame({"saved": times + pd.Timedelta(days=9), "kw": [1.5, 2.5]})
frame.set_index(times).to_parquet("pandas_index.parquet")
frame.assign(at=times).to_parquet("two_times.parquet")
pd.DataFrame({"day": times.date, "at": times, "kw": [1.5, 2.5]}, index=[7, 3]).to_parquet("date_first.parquet", index=True)

duckdb.sql("""
    COPY (SELECT TIMESTAMP '2024-01-01' + to_seconds(i) AS time,
                 UUID '12345678-9abc-def0-1234-56789abcdef0' AS device,
                 (CASE i WHEN 7 THEN -2147483648 WHEN 9 THEN NULL ELSE i * i END)::INTEGER AS n
          FROM range(300) AS r(i))
    TO 'wide_deltas.parquet' (PARQUET_VERSION v2)
""")

clock = {"time": times, "kw": [1.5, 2.5]}
stops = {unit: pa.array([30, 90], pa.duration(unit)) for unit in ("s", "ms", "us", "ns")}
trips = pa.StructArray.from_arrays([stops["ms"]], ["length"])
pq.write_table(pa.table({"time": times, **{"stop_" + unit: v for unit, v in stops.items()}, "trip": trips}), "durations.parquet")
pd.DataFrame({**clock, "month": times.to_period("M")}).to_parquet("periods.parquet")
duckdb.register("readings", pd.DataFrame(clock))
duckdb.sql("COPY (SELECT *, INTERVAL 30 SECOND AS span FROM readings) TO 'interval.parquet'")

for name, zone in ("zoned", "Europe/Berlin"), ("local", None):
    instants = pa.array([1710925500, 1711031400], pa.timestamp("s", zone))
    pq.write_table(pa.table({"time": instants, "kw": [1.5, 2.5]}), f"int96_{name}.parquet", use_deprecated_int96_timestamps=True)
