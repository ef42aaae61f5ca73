# A table cut inside its last year erased a series' history

State: fixed
Covers: cut_year_replaces_history

**Found by** a model that tested the fixes to import.

**How it showed.** `1/20/2024` was cut to `1/20/20`, and `--replace --yes` erased four years, with exit 0.

**Cause.** The check of the last cell gave up once two dates differed in length.

**Fix.** If every earlier row ends with a year, a last row without a line break must too.

**Test.** `TestAYearThatIsCutShortIsRefused`, and the mutant `import-cut-year`.

**Cost.** None.
