# Import dropped an alarm that was None all day

State: fixed

**Found by** a model that tested the clients and connectors.

**How it showed.** One day's file had `None` and `High`, and both were stored. The next had only `None`, which was dropped with exit 0. So `High` held for good.

**Cause.** `None` is text among words, and no value among numbers. A series with neither was taken for numbers.

**Fix.** Such cells are refused until `--marks` says what they are. Asking the cluster whether the series has text lost, as the result would depend on the order of the files, and a write token cannot ask. A wide column of only `---` or `n/a` still gives no point, now with a note, since loggers fill unused channels so. A mapping from a day with words stores it.

**Tests.** `TestASeriesOfOnlyMarksIsNotDropped`, seen to fail.

**Cost.** A file in which a dead sensor has only `None` needs `--marks empty` to exit with 0.
