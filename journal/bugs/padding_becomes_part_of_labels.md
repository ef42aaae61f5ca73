# Import made a file's padding part of its labels

State: fixed

**Found by** a model that tested the fix of [flux_tags_with_blanks_merge_devices](flux_tags_with_blanks_merge_devices.md).

**How it showed.** With exit 0, `power, "North"` kept its quotes, lines that end in CR CR LF gave `host="a\r"`, and an aligned table gave `_measurement="scada   "`. No release had this.

**Cause.** That fix took the headings of InfluxDB or of an export as proof that no row was padded.

**Fix.** A quote after spaces opens a cell again, and a bare cell loses its last CRs. Labels are trimmed, and import stops where that would merge two series. Only a sure export with no padding around its times, numbers or their headings keeps its blanks.

**Tests.** `TestPaddingIsNoPartOfALabel` and `TestPaddingIsNoPartOfADeclaredString`, seen to fail.

**Cost.** A tag's own blanks need a mapping.
