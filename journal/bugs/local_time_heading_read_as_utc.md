# Import read local times as UTC

State: fixed
Covers: unknown_zone_remark_read_as_utc, non_utc_heading_read_as_utc, rows_without_offset_read_as_utc

**Found by** a tester of release 0.7.0, and the tester of the clients.

**How it showed.** Times were stored hours off with exit 0: under headings such as `Lokale Zeit`, `time_non_utc` and `datetime_beginning_ept`, under titles such as `Yerel saat`, and in rows that lacked the offset of the others.

**Cause.** A heading or a title was plain unless it had a listed sign. The survey did not count the offsets of other rows as signs.

**Fix.** Every word of the time's own heading must be known. A title asks if it has a word for a time, in some thirty languages, beside a word that may name the clock. Each offset in the rows must agree with the zone of those that have none. See [import-asks](../import-asks.md#zones).

**Tests.** `TestEveryWordOfATimesHeadingIsAccountedFor`, `TestARemarkOnTheClockIsAskedAboutInManyLanguages` and `TestAnOffsetInSomeRowsSpeaksOfTheOthers`.

**Cost.** An unusual name for the time needs `--timezone UTC`. A title in a language that is not listed still passes for a plain one.
