# Import took rows in another encoding for a footer

State: fixed
Covers: import_drops_rows_in_other_encoding

**Found by** the tester of clients and connectors, a model.

**How it showed.** ASCII rows that were appended to a UTF-16 file, or the reverse, vanished with exit 0: 100 of 5,000 were stored.

**Cause.** Decoded wrongly they have no readable number, and a row without one passed for a footer of any kind and length.

**Fix.** A row with unprintable characters, or with a word of over 2 KiB, is listed as refused, and the exit status is 1. No encoding is guessed.

**Test.** `TestRowsInAnotherEncodingAreNoFooter`.

**Cost.** None known. One or two appended ASCII rows that happen to decode as printable letters still pass for a footer.
