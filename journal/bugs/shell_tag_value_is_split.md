# A tag's value such as `a,z=c` became two tags

State: fixed
Covers: server_csv_with_absent_tag_refused

**Found by** the model that fixed the import of InfluxDB's CSV.

**How it showed.** InfluxDB's shell escapes nothing, so `host=a,z=c` was stored with the labels `host` and `z`, beside other series with only `host`.

**Cause.** Only tags that were out of order raised a doubt.

**Fix.** The shell lists the same tags for all series of a statement, and repeats the headings for each. So a series under such headings with other names than the first also stops the import.
The first fix held the server's CSV to that too, and refused sound files, since the server leaves out empty tags.

**Tests.** `TestTagsThatTheShellDidNotEscape`, under the mutant `import-odd-tags`.

**Cost.** A file that joins statements with different `GROUP BY` may need `--skip-tag-check`. If every series has such a value with the same `z`, the file is byte for byte a sound one, and is believed.
