# One bad value had sound ones refused

State: fixed

**Found by** the tester of clients and connectors, on release 0.6.0.

**How it showed.** One `int64` that float64 would round got a whole bulk write a 400. So did the other fields of a line, if a bad number followed a string of several lines that ended in `=`.

**Cause.** `arrowio.floats` converted a whole batch, and failed it. The parser took that string for a stray quote that had swallowed the next line.

**Fix.** A bulk write refuses just that point, as `inexact_integer`. A replacement and an import still refuse the stream. A bad number shows a stray quote only if the string's last line has a space, as the start of a line must.
With one, the text does read two ways, and the line is refused with a 400.

**Tests.** `TestAnInexactIntegerSpoilsNoOtherRow`, `TestABulkWriteRefusesOnlyItsInexactInteger`, and the parser's case "a bad number after wrapped base64". The mutants are `bulk-inexact` and `line-base64`.

**Cost.** One more pass over `int64` values.
