# Import settled the time from the first rows and from headings alone

State: fixed
Covers: paired_times_drift, paired_times_first_wins, hour_read_as_year, decimal_hours_read_as_minutes, number_read_as_unix_time, value_taken_for_time_part

**Found by** the tester of import and export, a model.

**How it showed.** A sensor got its neighbour's times, hours became years, 0.50 became ten to one, `2505140010` became 2049, and a column `min` became minutes. Leads of the same kind: `24-Mar-20` with the year first, and `HHMMSS` without its zeros.

**Cause.** Other columns of times were compared in 500 rows, and not at all beside a first column `Time`. A text that parsed in one way was never tried in another.

**Fix.** Every column of times is compared in every row, unless it is an event's and cannot be that of the values beside it (`rivals.go`). The whole file must rule out the second reading of a short year, a dotted hour and a packed date (`timedoubts.go`). A short heading joins the time only if its place and numbers bear that out (`timeendings.go`). `--decimal-hours` and `--value-column` settle the new doubts, and `--epoch` counts from a start that the heading gives.

**Test.** `TestAllThatIsSaidOfTheTimeAgrees`.

**Cost.** A file of one day with dates like `14-May-25` needs `--day-first`. A few Unix times that all happen to read as packed dates need `--epoch`.

**What failed.** Tenths of an hour that never pass `.50` cannot be told from steps of ten minutes, and are read as minutes.
