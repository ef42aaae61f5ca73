# Files that name their own series put points in the wrong ones

State: fixed

Found before any release by a tester, a model.

**How it showed.** Each of these ended with exit 0.

- An export that DuckDB had partitioned by turbine became one turbine. So did the `min` and `max` results of one Flux query. 0.5.0 refused both.
- An export saved with `NA` for no label, as R does, got labels such as `mast="NA"`.
- Flux tables lost a tag that stood in `#default`, or that was pivoted and had no `#group`.
- InfluxDB's CSV, once through pandas, gained a series of row numbers.
- `--measurement` and `--label` were ignored where a row's selector or tags had that label.

**Cause.** Once a file was recognized, its cells were taken as the whole truth, and the columns that showed otherwise were skipped.

**Fix.** `result` and `table` are watched as a device's column is, and `#default` fills empty cells. A partition's folder and a label's `NA` stop the import. A row that contradicts a stated label is refused.

**Test.** `TestFluxTablesStayApart`, `TestAnotherProgramAddsNoSeriesAndNoLabel`, `TestALabelThatPartitionsAnExportIsAskedFor` and `TestAStatedLabelIsNeverIgnored`. All failed before. The Flux files follow its documentation; no InfluxDB 2 wrote them.
