# Import did not ask about a history that was only spared

State: fixed

**Found by** a tester, a model, before the release.

**How it showed.** A column's points had all expired, and its last value still held. A file with two rows of headings then started the column under a new name, with exit 0, and the old value held on beside it.

**Cause.** The look-up behind [the question](joined_headings_split_history.md) listed only series with points.

**Fix.** It counts spared values too.

**Tests.** `TestImportAsksAboutAHistoryThatIsOnlySpared`.
