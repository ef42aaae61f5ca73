"""Writes the streams of this folder with polars and DuckDB. Each holds the same two points."""

from datetime import datetime

import duckdb
import polars as pl
import pyarrow as pa

frame = pl.DataFrame({
    "name": ["generator_bearing"],
    "labels": [[{"key": "site", "value": "Far out in the North Sea"}]],
    "t": [[datetime(1970, 1, 1, 0, 0, 1), datetime(1970, 1, 1, 0, 0, 2)]],
    "v": [[3.0, 4.0]],
})
frame.write_ipc_stream("polars.arrows")
frame.with_columns(
    pl.col("t").cast(pl.List(pl.Datetime("ms"))),
    pl.col("v").cast(pl.Array(pl.Int64, 2)),
    labels=pl.struct(site=pl.lit("Far out in the North Sea"), turbine=pl.lit(None)),
).write_ipc_stream("polars_struct.arrows", compression="zstd")

QUERY = """SELECT 'generator_bearing' AS name, MAP {'site': 'Far out in the North Sea'} AS labels,
                  list(to_timestamp(i) ORDER BY i) AS t, list((i + 2)::FLOAT ORDER BY i) AS v FROM range(1, 3) AS r(i)"""
VIEWS = {"produce_arrow_string_view": True, "arrow_output_list_view": True, "arrow_output_version": "1.4"}
for name, config in {"duckdb": {}, "duckdb_views": VIEWS}.items():
    table = duckdb.connect(config=config).sql(QUERY).to_arrow_table()
    with pa.ipc.new_stream(f"{name}.arrows", table.schema) as out:
        out.write_table(table)
