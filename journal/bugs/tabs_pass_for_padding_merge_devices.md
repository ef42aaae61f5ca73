# An export saved with tabs merged devices

State: fixed

**Found by** a model that tested the fix of [padding_becomes_part_of_labels](padding_becomes_part_of_labels.md).

**How it showed.** The devices `T1 ` and `T1` became one series, with exit 0, and `--replace` erased the wrong one. A string such as `" 12"` in InfluxQL's CSV merged such tags too, as did Flux's table saved as Parquet.

**Cause.** A cell got back the tab before it, so each row looked padded, and padding switched off the check for tags that differ in blanks.

**Fix.** A delimiter is no part of a cell. The check sees every row's tags as the file has them, padded or not.

**Tests.** `TestAnExportKeepsItsBlanksInAnyOrderAndWithAnyDelimiter` and `TestWhatLooksLikePaddingMergesNoTags`, seen to fail.

**Cost.** InfluxDB's CSV that pads one tag in two ways is refused.
