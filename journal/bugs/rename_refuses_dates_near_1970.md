# A rename refuses dates within three years of 1970

State: fixed

**Found by** a model that sent the same history and commands to 0.6.1 and to this release. It was never released.

**Cause.** The command turned `--start` and `--end` into nanoseconds, and the new route for spared values takes small ones for a slip. Nothing was changed, but the error asked for the date that had been given.

**Fix.** The command keeps both bounds as dates.

**Test.** `TestARenameTakesDatesNear1970`.
