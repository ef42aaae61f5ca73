# Declared tags were stored as text

State: fixed
Covers: declared_tags_merge_devices

**Found by** a model that tested release 0.6.0.

**How it showed.** Two files for `influx write`, each of one host, landed in one series with exit 0. The shell's CSV split the tag `a,b=c` into two labels.

**Cause.** The types `measurement`, `tag` and `ignored` were not read, nor was `#constant`. The shell escapes nothing.

**Fix.** They give the columns their roles, in each way of writing them. A later table that declares other tags stops the import, and so do tags that are out of order.

**Test.** `TestDeclaredTagsAreLabels`, `TestTagsThatTheShellDidNotEscape`, and the mutants `import-declared-tags` and `import-later-declarations`.

**Cost.** Such files go to other series than before. A split tag that happens to be in order does not show.
