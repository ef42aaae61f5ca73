# A file cut inside its last timestamp erased a series' history

State: fixed
Covers: cut_lp_timestamp_replaces_all_history

**Found by** a model that tested release 0.6.0.

**How it showed.** With `--epoch s --replace --yes`, a correction of 20 lines exited 0 and erased the 980 points before it.

**Cause.** The cut timestamp lay in 1970, where the replacement then began. Line protocol had no check of its last line. A table had one, but only after eight rows, so a short table did the same.

**Fix.** A count that ends the file and has fewer digits than an earlier one is refused, in both formats. A replacement then sends nothing.

**Test.** `TestATimeThatIsCutShortIsRefused`, and the mutant `import-cut-count`.

**Cost.** A whole file that ends with such a count needs a last line break. A file of one line shows no cut.
