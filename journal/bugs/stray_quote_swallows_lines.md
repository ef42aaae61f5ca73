# A stray quote swallowed sound lines

State: fixed
Covers: stray_quote_swallows_lines, escaped_line_break_makes_series, multiline_string_text_stored

**Found by** the model that tested clients and connectors.

**How it showed.** After `folder="C:\\logs\\"`, 50 sound lines up to the next `state=" OK"` were dropped, and the answer said that they were stored. A backslash and a line break in a tag stored the line's second half under a measurement of its own.

**Cause.** The later line's opening quote was taken for the close, and the whole stretch was refused as one line. And any line break ended a line.

**Fix.** If a string of several lines closes right after `=`, where a string would open, and what follows is not the rest of a line, only the first line is refused, and the others are read anew. The line after one that ends in a backslash among its tags is refused and counted too.

**Tests.** Four cases in `TestCases` of `lineproto`, under the mutants `stray-quote` and `continued-line`, and `TestAStrayQuoteDoesNotLengthenItsLine`. Both scripts pass.

**Cost.** A true string of several lines that ends in `=`, in a malformed line, has its inner lines read as lines. Any other malformed line with such a string is refused as one, and the refusal says how many lines it took in.

**What went wrong.** The first fix did not look for the `=`. The model that tested it showed a log text being stored as points when a later field was `None`.
