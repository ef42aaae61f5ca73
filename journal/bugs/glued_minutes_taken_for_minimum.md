# Import judged the time of an extreme by headings alone

State: fixed
Covers: glued_minutes_taken_for_minimum

**Found by** a model that tested the fixes to import. Another model saw the refusals.

**How it showed.** With `Time,Power1min,Timestamp15min,Energy`, or the unit `l/min` before `Time Gust sensor`, the last column was stored at the first column's times, with exit 0.
And the earlier fixes refused `Time,Gust,Gust time,Gust direction` and `Time,Tmin,Time Tmin,Tmax`, which 0.4.0 imported.

**Cause.** Headings cannot tell the time of an extreme from a sensor's own clock, and three fixes had each only moved the line. `Tmin` was also missing from the words for an extreme.

**Fix.** The heading must be named for the column before it, and not for the next. All rows must bear it out: an extreme's times keep to their rows' intervals, and do not come at even steps, as a clock's do.

Trying these headings with plain dates showed one more fault, also in 0.4.0: the fuller `Time Tmin` became the row's time, so `Tmax` was stored at the time of the minimum. Such a file is refused, and `--time-column` settles it.

**Tests.** `TestADaysValuesDoNotTakeTheTimeOfOneExtreme`, `TestTheTimeOfAnExtremeLiesInItsRowsInterval` and `TestASensorsOwnClockIsNoExtremeUnderAnyHeading`. The mutants are `extreme-strays`, `extreme-uneven` and `extreme-of-day`.

**Cost.** An extreme over a span much longer than a row, whose time changes in most rows, needs `--time-column`. A sensor that reports once in each row's interval at uneven times, under an extreme's heading, still cannot be told from an extreme. Its values are then off by about one row at most.
