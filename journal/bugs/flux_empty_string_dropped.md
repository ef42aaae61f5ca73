# Import dropped the empty strings of InfluxDB's CSV

State: fixed

**Found by** a model that tested import, as a lead.

**How it showed.** An alarm that was cleared by an empty string went on holding, with exit 0.

**Cause.** Every empty cell was a null.

**Fix.** Flux writes both alike, so an empty `_value` among strings is refused until `--marks` says which it is. A `field` that is `""` is stored. In a pivoted table an empty cell stays a null.

**Tests.** `TestAnEmptyStringOfFluxIsNotDropped`, seen to fail.

**Cost.** Windows of text with nulls need `--marks empty`.
