# A write whose length is padded with zeros gets 204 for a part of its body

State: fixed
Covers: new

**Found by** the tester of the write path, a model, who sent the same bytes to 0.5.0 and to the express way. No release had it.

**How it showed.** After an empty post with `Content-Length: 0000000`, one with `0001000` got 204, and only its first 100 bytes were stored.

**Cause.** `leadingNumber` read six digits, so the seventh zero was remembered as part of the header's fixed text.

**Fix.** It reads all digits, and stops only once the number is too large for the express way.

**Tests.** `TestAPaddedLengthIsReadWhole` failed without the fix, for widths of 7 to 10.

**Cost.** None.
