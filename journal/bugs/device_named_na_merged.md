# `import` merged two devices if one was named `NA` or `-`

State: fixed
Covers: device_named_na_merged

**Found by** the model that tested clients and connectors in the second session.

**How it showed.** `Time,Region,Load` with rows of `NA` and `EU` gave one series, and exit 0.

**Cause.** Those words mean no value among numbers, and the watch for names skipped them in every column. The column seemed to hold one name.

**Fix.** In a column without numbers they are text like any other, within each device.

**Tests.** `TestAWordForNoValueMayNameADevice` failed without the fix.

**Cost.** A column that has only `-` and one other text, under a heading that does not say it is a remark, needs `--skip-tag-check`.
