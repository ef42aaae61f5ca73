"""Writes the Parquet files that main.go is tried on into the current folder."""
import struct

import pyarrow as pa
import pyarrow.parquet as pq

table = pa.table({"time": [1700000000, 1700000001], "turbine": ["T1", "T2"], "v": [1.5, 2.5], "n": pa.array([1, None], pa.int32())})
pq.write_table(table, "summed.parquet", write_page_checksum=True, compression="none", use_dictionary=False, write_statistics=False)
whole = open("summed.parquet", "rb").read()
open("changed.parquet", "wb").write(whole.replace(struct.pack("<d", 2.5), struct.pack("<d", 3.5)))

deltas = {"time": "DELTA_BINARY_PACKED", "turbine": "DELTA_BYTE_ARRAY"}
for kind, options in enumerate([{}, {"use_dictionary": ["n"], "column_encoding": deltas, "compression": "none"}]):
    pq.write_table(table, "sound.parquet", store_schema=False, **options)
    whole = open("sound.parquet", "rb").read()
    for at in range(4, len(whole) - 5):
        for length in (b"\xfe\xff\xff\xff\x01", b"\xfe\xff\xff\x1f"):
            open(f"long-{kind}-{at}-{len(length)}.parquet", "wb").write(whole[:at] + length + whole[at + len(length):])
