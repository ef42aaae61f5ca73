# Import still swapped the day and month of some declared layouts

State: fixed

**Found by** the tester of [declared_layout_swaps_day_and_month](declared_layout_swaps_day_and_month.md).

**How it showed.** Dates under `dateTime:Mon 2006-02-01` were read as year, month and day, with exit 0.

**Cause.** The first fix refused the layouts that matched a pattern, and ignored all others.

**Fix.** The first table's layout becomes the mapping's `time_format`. The loader holds each row's time against its own table's layout, and stops if they differ. The pattern is gone.

**Tests.** `TestADeclaredLayoutIsUsed`, seen to fail.

**Cost.** A time that does not fit its declared layout is refused.
