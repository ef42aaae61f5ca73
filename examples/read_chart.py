"""Ask a node for a chart as Arrow, and print a line about each series.

usage: python read_chart.py URL SELECTOR START END

On a secured cluster it takes the token and the certificate from the variables that the shardline command reads.
"""

import json
import os
import ssl
import sys
import urllib.error
import urllib.request

import pyarrow as pa

END_MARKER = b"\xff\xff\xff\xff\0\0\0\0"


def read_whole(stream):
    """Return the table in the bytes of an Arrow stream. pyarrow alone accepts one that stops between two batches."""
    if not stream.endswith(END_MARKER):
        sys.exit("the Arrow stream was cut short")
    return pa.ipc.open_stream(stream).read_all()


def chart(url, selector, start, end, points=1500):
    """Return a table with a row for each series. Its schema's metadata holds the snapshot."""
    headers = {"Content-Type": "application/json", "Accept": "application/vnd.apache.arrow.stream"}
    tokens = (os.environ.get(f"SHARDLINE_{name}") for name in ("TOKEN", "READ_TOKEN", "WRITE_TOKEN"))
    trust = ssl.create_default_context(cafile=os.environ.get("SHARDLINE_CA_CERT") or None)
    body = json.dumps({"series": [selector], "start": start, "end": end, "points": points})
    request = urllib.request.Request(f"{url}/api/v1/chart", body.encode(), headers)
    if token := next(filter(None, tokens), None):
        request.add_unredirected_header("Authorization", f"Bearer {token}")
    try:
        with urllib.request.urlopen(request, context=trust) as answer:
            return read_whole(answer.read())
    except urllib.error.HTTPError as refusal:
        sys.exit(f"{refusal.code}: {refusal.read().decode()}")
    except urllib.error.URLError as failure:
        sys.exit(f"{url}: {failure.reason}")


def lines(table):
    """Yield each row's name, labels, times in Unix nanoseconds, and values."""
    for i in range(table.num_rows):
        times = table["t"][i].values.cast(pa.int64()).to_pylist()  # a datetime would lose the nanoseconds
        yield table["name"][i].as_py(), dict(table["labels"][i].as_py()), times, table["v"][i].as_py()


if __name__ == "__main__":
    if len(sys.argv) != 5:
        sys.exit(__doc__)
    for name, labels, times, values in lines(chart(*sys.argv[1:5])):
        print(name, labels, f"{len(times)} points from {times[0]} to {times[-1]}, highest {max(values)}")
