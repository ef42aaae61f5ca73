"""Ask a node for a chart as Arrow, and print a line about each series.

usage: python read_chart.py URL SELECTOR START END
"""

import json
import os
import sys
import urllib.error
import urllib.request

import pyarrow as pa


def chart(url, selector, start, end, points=1500):
    """Return a table with a row for each series. Its schema's metadata holds the snapshot."""
    headers = {"Content-Type": "application/json", "Accept": "application/vnd.apache.arrow.stream"}
    if token := os.environ.get("SHARDLINE_TOKEN"):
        headers["Authorization"] = f"Bearer {token}"
    body = json.dumps({"series": [selector], "start": start, "end": end, "points": points})
    try:
        with urllib.request.urlopen(urllib.request.Request(f"{url}/api/v1/chart", body.encode(), headers)) as answer:
            return pa.ipc.open_stream(answer.read()).read_all()
    except urllib.error.HTTPError as refusal:
        sys.exit(f"{refusal.code}: {refusal.read().decode()}")


def lines(table):
    """Yield each row's name, labels, times in Unix nanoseconds, and values."""
    for i in range(table.num_rows):
        times = table["t"][i].values.cast(pa.int64()).to_pylist()  # a datetime would lose the nanoseconds
        yield table["name"][i].as_py(), dict(table["labels"][i].as_py()), times, table["v"][i].as_py()


if __name__ == "__main__":
    for name, labels, times, values in lines(chart(*sys.argv[1:5])):
        print(name, labels, f"{len(times)} points from {times[0]} to {times[-1]}, highest {max(values)}")
