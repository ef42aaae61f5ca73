# An export of only text was refused

State: fixed
Covers: text_only_export_refused

**Found by** a model that tested release 0.6.0.

**How it showed.** Once saved again, it gave "no column holds numbers".

**Cause.** Only columns without a role counted as data.

**Fix.** A column of types counts, as do declared strings and a named column of values.

**Test.** `TestExportedTextComesBack`.

**Cost.** None.
