# Statistics stay stale behind clashes and shorter marks

State: fixed

**Found by** the independent history check, on 13 real nodes with too few cores. No release has rules.

**How it showed.** Some statistics were stale for over a minute, and `rule list` often said `cannot evaluate`. All were right once the load ended.

**Cause.** A seal or a merge of a rule's results failed its replacement, and the round then backed off. A round that has time for one step also took the shortest mark, and each brought new ones.

**Fix.** A round reads again at once after a clash. Every other round begins with the marks that have waited longest.

**Test.** `TestARuleOutlastsAClashOfItsReplacement` and `TestNoMarkWaitsForGoodBehindShorterOrLongerOnes`.
