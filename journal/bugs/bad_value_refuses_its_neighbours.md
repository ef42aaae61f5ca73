# One bad value can have sound ones refused

State: open

**Found by** the tester of clients and connectors, on release 0.6.0.

**How it showed.** One `int64` that float64 would round got a whole bulk write a 400. So did the other fields of a line, if a bad number followed a string of several lines that ended in `=`.

**Cause.** `arrowio.floats` converts a whole batch, and fails it. In the line, that string reads as well as a stray quote that has swallowed the next line, and the parser takes it for one.

**Fix.** None has been tried.

**Tests.** `TestAnInexactIntegerSpoilsNoOtherRow` is expected to fail.
