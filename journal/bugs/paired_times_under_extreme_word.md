# Two words in headings still let a doubtful file in

State: fixed
Covers: paired_times_under_extreme_word, slot_devices_merged

**Found by** the model that tested the fixes to import and clients, in this round.

**How it showed.** A sensor named `Mine shaft` or `Gust` got its neighbour's times, and three modules under the heading `Slot` became one series. Both exited 0.

**Cause.** Each guard had an exception by heading: for the time of an extreme, and for columns of the calendar.

**Fix.** A column of times that stands right before the column that it is named for is that one's own, whatever the name. `slot` is no word of the calendar, and the manual names that exception.

**Tests.** `TestASensorsNameDoesNotMakeItsTimesAnEvent` and `TestModulesInSlotsAreDevices`, which failed before.

**Cost.** `Time of gust` before `Gust`, and half hours that are numbered under `Slot`, need a flag. `Gust,Gust time,Gust direction` was refused too, until glued_minutes_taken_for_minimum.
