# A sensor with a unit in its heading still got its neighbour's times

State: fixed
Covers: new (a gap in the fix of paired_times_under_extreme_word)

**Found by** The tester of the fixes to limits, which also took the second fixes to import and clients..

**How it showed.** `Time,Pump 1,Time Mine shaft,Mine shaft (degC)` was imported with exit 0, and the second sensor was a day off.

**Cause.** The time's heading had to have every word of the value's, so a unit defeated it. And "min", "peak", "gust" and "max" were sought inside other words.

**Fix.** It is enough that the value's heading has all that the time's says besides "time". An extreme must be named by a word of its own, or a common compound.

**Tests.** `TestASensorsNameDoesNotMakeItsTimesAnEvent` has the new headings, and failed with them before the fix.

**Cost.** The time of an extreme under an unusual compound now needs `--time-column`.

**What went wrong.** The first fix patched the one layout that the tester had shown, and left the loose pattern.
