# The page offered to store a hold for an alert's episodes

State: fixed

**Found by** a tester, a model, in Chromium.

**How it showed.** After a click on an alert, an admin stored 30 s as offered. That cut every episode to 30 s, for everyone.

**Cause.** Episodes were a timeline like any other, and holds went by the name alone.

**Fix.** A timeline or a line in `_alerts` is read with no limit, whatever its panel or a field of its name says, and is never asked about. Nor is a formula's input that turns out to be episodes.

**Tests.** `alerting.test.ts`.

**Cost.** A look-up for each input of a formula that is about to be asked about.
