# One stray time in a file had `--replace` erase years

State: fixed
Covers: cut_year_before_clock_replaces_history

**Found by** the models that tested the fixes of [a cut timestamp](cut_lp_timestamp_replaces_all_history.md) and [a cut year](cut_year_replaces_history.md).

**How it showed.** A file was cut inside its last timestamp, and then given a line break. In another, `1/20/2024 19:30` was cut to `1/20/20`. Both erased all earlier points, with exit 0.

**Cause.** Those fixes looked for signs of a cut, one form at a time. The replacement itself trusted its first and last time.

**Fix.** Before it sends anything, the command counts the stored points in each [gap](../../docs/reference/corrections.md#replacing-points) of the file. If there are any, it stops unless `--across-gaps` is given. A year is also found cut if a time of day follows it in the other rows.

**Tests.** `TestAStrayTimeWidensNoReplacementUnasked`, under the mutant `replace-stray`, and `TestAYearThatIsCutShortIsRefused`.

**Cost.** A correction that removes a long stretch beside its first or last row now needs the flag. A wrong time within ten usual steps of the others passes, as it looks just like a few removed rows.
So does one within 300 days in a series of under ten points, since a few rows around a stretch are the usual way to take that out.

**What went wrong.** The first rule refused two rows around ten stored points, which the command promises to replace. It also missed two neighbouring rows with the wrong year in a week's file.
