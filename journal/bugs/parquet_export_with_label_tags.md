# An export with the label `tags` was called damaged

State: fixed
Covers: parquet_export_with_label_tags

**Found by** a model that tested release 0.6.0.

**How it showed.** Import exited 1 at a sound Parquet export, and stored nothing.

**Cause.** Its columns `name,tags,time` were taken for InfluxDB's CSV.

**Fix.** An export's marks, or `--name-column name`, outrank InfluxDB's headings.

**Test.** `TestAnExportMayHaveALabelCalledTags`.

**Cost.** None.
