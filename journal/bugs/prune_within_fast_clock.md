# One fast clock made a prune drop all earlier backups

State: fixed
Covers: prune_within_fast_clock

**Found by** the model that ran the history check, in this round.

**How it showed.** The newest backup went through a node whose clock was a year ahead, and `--keep-within 30d` dropped backups that were seconds old.

**Cause.** A backup's time is one node's word.

**Fix.** A backup goes by age only if the store's clock, by when the catalogues were stored, finds it outdated too.

**Tests.** `TestOneFastClockOutdatesNoBackup`, which fails under `prune-clock`. The unit tests' store now lists each catalogue as stored when it was taken.

**Cost.** In a store that was copied without its files' times, `--keep-within` counts from the copy.
