# `admin retention` ignored a first `--match`, and a blank `--keep`

State: fixed
Covers: retention_ignores_flags

**Found by** the tester of the operator's tools, a model, as a lead.

**How it showed.** `--match a --match b --keep forever` exempted only `b`, with exit 0. `--keep ""`, as from an unset variable, only listed the rules. `--resume` ignored a `--match`.

**Cause.** The last of a repeated flag won, and a blank one counted as absent.

**Fix.** All three are errors.

**Test.** `TestRetentionIgnoresNoFlag` failed for each.

**Cost.** None.
