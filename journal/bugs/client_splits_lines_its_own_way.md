# The Go client cut malformed line protocol into lines otherwise than a node

State: fixed
Covers: import_tab_before_time_stored_in_1970, import_slow_on_strings_ending_in_equals

**Found by** the model that tested the fix of import_stores_second_half_of_line, as a lead: 17 of 6,000 fuzzed bodies stored other points through the client than over plain HTTP.

**How it showed.** Beside a stray quote, a sound line kept its timestamp in seconds while the request went in nanoseconds, and was stored in 1970. A timestamp after a space and a tab was taken for none.

**Cause.** The client had its own copy of the rules for where a line ends, which differed from the parser's. The stamps that it added could also change what a stray quote swallowed.

**Fix.** `LineLength` asks the node's parser about any line that may go on. A line with a stray quote is sent so that it is refused whatever follows.

**Tests.** `TestStampsChangeNoPointOfABodyWithMistakes` compares what 20,000 seeded bodies store with and without the client's stamps. It failed without the fix.

**Cost.** The client links the parser, and parses a line whose last quote follows `=` or a backslash.

**What went wrong.** Once a tab could stand before a timestamp, `import` sent such lines without having read their unit, and stored them in 1970. The tester of this fix found that, and `TestATabBeforeATimestampHidesNoUnit` failed on it. A new parser for each such line also made files of base64 strings 10 to 20 times slower, and a chain of backslashes quadratic. Parsers are pooled, and `TestAnEndlessChainOfBackslashesIsCutAtTheLimit` covers the chain.
