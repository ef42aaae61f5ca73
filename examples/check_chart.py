"""Check an LTTB chart against the raw points, in exact fractions and with none of Shardline's code.

usage: python check_chart.py CHART.arrows EXPORT.arrows.zst POINTS
"""

import sys
from collections import defaultdict
from fractions import Fraction

import pyarrow as pa

from read_chart import lines, read_whole


def lttb(raw, m):
    n = len(raw)
    if n <= m:
        return raw
    edges = [1 + i * (n - 2) // (m - 2) for i in range(m - 1)] + [n]
    picks = [raw[0]]
    for start, end, next_end in zip(edges, edges[1:], edges[2:]):
        t0, v0 = picks[-1][0], Fraction(picks[-1][1])
        ahead = raw[end:next_end]
        dt = Fraction(sum(t for t, _ in ahead), len(ahead)) - t0
        dv = sum(Fraction(v) for _, v in ahead) / len(ahead) - v0
        # Of equal areas, max returns the first.
        picks.append(max(raw[start:end], key=lambda p: abs((p[0] - t0) * dv - (Fraction(p[1]) - v0) * dt)))
    return picks + [raw[-1]]


def read(path):
    """Return a file's points by series, and the snapshot and range that they come from."""
    table = read_whole(pa.input_stream(path).read())
    points = defaultdict(list)
    for name, labels, times, values in lines(table):
        points[f"{name} {labels}"] += zip(times, values)
    return points, table.schema.metadata


def bits(points):
    return [(t, v.hex()) for t, v in points]


if __name__ == "__main__":
    (charts, charted), (raw, exported) = read(sys.argv[1]), read(sys.argv[2])
    if charted != exported:
        print("note: the files differ in snapshot or range, so their points may too", file=sys.stderr)
    wrong = [s for s in sorted({*charts, *raw}) if bits(charts[s]) != bits(lttb(raw[s], int(sys.argv[3])))]
    if wrong or not charts:
        sys.exit(f"{len(wrong)} of {len(charts)} charts differ: {wrong}")
    print(f"all {len(charts)} charts are exact")
