# A number held on through the word that marked its outage

State: fixed

**Found by** a tester, a model.

**How it showed.** `running` was 1 for six hours, `"I/O Timeout"` for twelve and 0 for six. Its held mean was 0.75, for 0.5, and the day's states added up to 42 hours.

**Cause.** A field's numbers and its text are two series, and only a series' own points ended its values.

**Fix.** Each kind ends the other: see [held-values](../held-values.md).

**Tests.** `TestHeldValuesEqualTheModel`, `TestHeldValuesUnderFaults` and `TestAWordMarksAnOutageInEveryInterface`.

**Cost.** A scan also reads the other kind of a field that has both.
