# Flux fields called `index` or `result` were dropped

State: fixed
Covers: flux_fields_named_index_or_result_dropped

**Found by** a model that tested release 0.6.0.

**How it showed.** After `pivot()`, those fields were not stored, with exit 0.

**Cause.** Flux's own columns and row numbers were known by their headings alone.

**Fix.** Only the first such column can be Flux's own, and none in the group key. Row numbers must lead the table.

**Test.** `TestTagsAndFieldsMayHaveFluxsOwnHeadings`.

**Cost.** None.
