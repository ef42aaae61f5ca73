# A stray quote swallowed sound lines

State: fixed
Covers: stray_quote_swallows_lines, escaped_line_break_makes_series

**Found by** the model that tested clients and connectors.

**How it showed.** After `folder="C:\\logs\\"`, 50 sound lines up to the next `state=" OK"` were dropped, and the answer said that they were stored. A backslash and a line break in a tag stored the line's second half under a measurement of its own.

**Cause.** The later line's opening quote was taken for the close, and the whole stretch was refused as one line. And any line break ended a line.

**Fix.** If what follows a string of several lines is not the rest of a line, only the first line is refused, and the others are read anew. The line after one that ends in a backslash among its tags is refused and counted too.

**Tests.** Four cases in `TestCases` of `lineproto`, under the mutants `stray-quote` and `continued-line`, and `TestAStrayQuoteDoesNotLengthenItsLine`. Both scripts pass.

**Cost.** A true string of several lines, in a line with a malformed timestamp, now has its inner lines read as lines. The two cannot be told apart.
