# Import merged the devices in an unnamed index of pandas

State: fixed
Covers: import_pandas_index_merges_devices

**Found by** the tester of clients and connectors, a model.

**How it showed.** `pd.concat({"T1": a, "T2": b}).to_parquet()` was stored as one series, with exit 0.

**Cause.** Every `__index_level_*` column was taken for a count of rows, and spared the checks for devices.

**Fix.** It gets those checks like any column. A count of rows passes them, and is still not stored.

**Test.** `TestAnUnnamedIndexMayNameDevices` failed for names and for numbers.

**Cost.** None.
