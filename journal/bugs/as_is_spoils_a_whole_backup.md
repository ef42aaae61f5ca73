# `promote --as-is` threw away a whole backup

State: fixed
Covers: new

**Found by** a tester, a model, which ran it during a round that followed a rename.

**How it showed.** The standby showed 2,020,002 points, and had none once it was promoted. The round had erased the old names, and not yet written the new. No release had a standby.

**Fix.** A standby that shows a backup refuses `--as-is` during a round, until `--now` has been tried. That needs no store either.

**Test.** `TestNoPromotionSpoilsAWholeBackupBeforeItHasTriedToKeepIt`.
