# Some backfills share fewer syncs than they should

State: open

**Found by** the review of release 0.6.0, on seeds 11, 55, 59 and 104 of `TestABackfillSharesSyncsAndOutlastsAnyOneNode`.

**How it shows.** Only in the simulator so far. Those seeds now pass, but 6 of 142 new ones took 0.50 to 0.63 syncs a post, where the test allows 0.5.

**Cause.** Not traced.

**Test.** `TestEveryBackfillSharesItsSyncs`, which is expected to fail.
