# A cut Arrow stream read as a whole one

State: fixed
Covers: export_cut_looks_whole

**Found by** the model that tested clients and connectors.

**How it showed.** Behind a stock nginx, a killed node's export gave pyarrow and polars 2 to 9% of the points, with no error. So did Arrow charts, in our example and in `query -f arrow`.

**Cause.** An answer to HTTP/1.0 ends by a close, and Arrow's end marker is optional. The stream nearly always stopped between two batches.

**Fix.** Three things. An answer to HTTP/1.0, in any format, resets its connection unless its last byte was sent, also when the process is killed. An Arrow answer holds its latest byte back until it has more. And `CopyChart` and the Python examples check for the end marker.

TLS needed more: see tls_cut_answer_ends_cleanly.

**Tests.** `TestACutAnswerFailsOverHTTP10`, `TestAnArrowChartThatStopsAfterAnyChunkDoesNotReadAsWhole`, `TestABrokenExportDoesNotReadAsWhole` and `TestCopyChartRefusesACutAnswer`. The first three fail under `reset-cut-answer` and `arrow-holdback`. The script passes.

**Cost.** Two system calls for each request by HTTP/1.0.

**What went wrong.** Holding the byte back in every Arrow writer broke a client test whose fake node cuts between batches. Only answers do it.
