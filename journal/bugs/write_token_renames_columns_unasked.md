# With a token that only writes, import renamed columns unasked

State: fixed

**Found by** the tester of the clients, after release 0.7.0.

**How it showed.** A file gained a column, so its two rows of headings were joined. `power` went on as `T1 power`, with exit 0.

**Cause.** The look-up for a column's history took a 403 for an empty answer.

**Fix.** Import asks for `--heading-line` if it would join two rows and may not look. Other files make no look-up.

**Tests.** `TestOnlyAColumnsOwnHistoryIsAskedAbout`, which had wanted the old behaviour.

**Cost.** With such a token, every file with joined headings needs the flag.
