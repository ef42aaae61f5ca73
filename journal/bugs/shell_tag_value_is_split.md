# A tag's value such as `a,z=c` became two tags

State: fixed

**Found by** the model that fixed the import of InfluxDB's CSV.

**How it showed.** InfluxDB's shell escapes nothing, so `host=a,z=c` was stored with the labels `host` and `z`, beside other series with only `host`.

**Cause.** Only tags that were out of order raised a doubt.

**Fix.** InfluxDB lists the same tags for all series of a statement. So a row with other names than the first also stops the import.

**Tests.** `TestTagsThatTheShellDidNotEscape`, under the mutant `import-odd-tags`.

**Cost.** A file that joins statements with different `GROUP BY` may need `--skip-tag-check`. If every series has such a value with the same `z`, the file is byte for byte a sound one, and is believed.
