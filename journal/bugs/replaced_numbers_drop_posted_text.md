# Replacing a field's numbers dropped a post of its text

State: fixed

**Found by** a model that tested release 0.6.0 on real processes.

**How it showed.** A post of `mode="RUN"` waited in a paused node while the numbers of `mode` were replaced, and was dropped.

**Cause.** A replacement's spans were judged as deletes, in which a field's name stands for its text too.

**Fix.** An extent keeps a delete's fields apart from a replacement's spans, which have one series each.

**Tests.** `TestAnExtentHasJustItsSeriesKindsAndTimes` fails under the mutant `bars-kinds`.

**Cost.** None.
