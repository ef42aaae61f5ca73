# Flux tags called `table` or `result` were dropped

State: fixed
Covers: flux_tag_named_table_or_result_dropped

**Found by** a model that tested release 0.6.0.

**How it showed.** Series that differed only in that tag were mixed, with exit 0.

**Cause.** Flux's own columns and row numbers were known by their headings alone.

**Fix.** Only the first such column can be Flux's own, and none in the group key. Row numbers must lead the table.

**Test.** `TestTagsAndFieldsMayHaveFluxsOwnHeadings`.

**Cost.** None.
