# A plain pattern on long strings timed out

State: fixed

**Found by** the tester of [text_pattern_outlasts_timeout](text_pattern_outlasts_timeout.md), whose fix caused it. No release had it.

**How it showed.** `ALARM [0-9]{4}: .{1,200}` over 400 MB of text got 503 after 5 s. Release 0.6.0 answers in 0.7 s.

**Cause.** A search that may be slow goes through a reader, so that it can be stopped. Package regexp then no longer skips to the pattern's first words.

**Fix.** `Search.Finds` makes that skip itself. From their first occurrence on, a long string is still read rune by rune.

**Tests.** `TestALongSearchSkipsToItsPatternsFirstWords`, seen to fail.

**Cost.** None.
