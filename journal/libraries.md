# What we took from libraries, and what we wrote
Status: current.

## The problem

We wanted to write only what is particular to exact charts. Against that stood three needs: the protocol code must run in
a deterministic simulation, so a library may not start goroutines or read the clock there; the main job has tens of
milliseconds of CPU for everything; and the first `go run` compiles it all.

## The choices

| Need | Chosen | Instead of | Why, and where the numbers are |
|---|---|---|---|
| Consensus | etcd's Raft | a Raft with its own threads and disk | It does no I/O, so the simulation drives it |
| Log store | Pebble's record framing and file system interface | a whole Pebble database | [log-store.md](log-store.md) |
| Calls between nodes | our own frames on `net` and `crypto/tls` | net/http, dRPC, gRPC | 20 µs a small call against 75, 84 and 161: [transport.md](transport.md) |
| Messages | msgp, generated | protobuf, CBOR | No reflection, and plain Go structs as the schema. Not measured against the others |
| Selectors | Prometheus' parser | metricsql | It accepts exactly Prometheus' syntax: [write-path.md](write-path.md) |
| Line protocol | our own parser, tested against Influx's | Influx's | One bad value must refuse only its field: [write-path.md](write-path.md) |
| Point encodings | our own | general compressors | Lossless, and read in small checked units: [slice-encoding.md](slice-encoding.md) |
| Chart JSON | our own encoder | `encoding/json` | [answers-on-the-wire.md](answers-on-the-wire.md) |
| Arrow, Parquet, InfluxQL, compression, flags, metrics, charts | arrow-go, parquet-go, influxql, klauspost/compress, kong, client_golang, uPlot | | No reason to write them |

## What we guessed wrong

We began by adding Pebble as the log store, dRPC for calls and metricsql for selectors. None survived as planned.

We also meant to keep the build light. With an empty cache, two cores take 80 s to compile, and the demo then needs 7 s.
That is one reason why there is no profile-guided build, although it gave 4% on the sampler's benchmark: it compiles the
standard library again.
