# Parquet's durations lose their unit

State: fixed

**Found by** a model, in release 0.6.1.

**How it showed.** Equal stops from pandas and from polars went into one series a thousand times apart, with exit 0.

**Cause.** Parquet has a duration as a plain integer. Its unit is in the metadata `ARROW:schema`, which import did not read.

**Fix.** Durations are stored in seconds. An older mapping calls the column `integer`, and is refused, since its series has another unit.

**Tests.** `TestParquetDurationsAreStoredInSeconds`.
