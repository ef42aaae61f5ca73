# A transfer expires points before their statistics are stored

State: fixed

**Found by** the model that built rules, and listed as a limit. No release has rules.

**How it showed.** With windows that are longer than the retention, a device that moved got no statistics.

**Cause.** The taker refused as too old the points that the giver had held back.

**Fix.** A copy that statistics read has its giver's cut-off, until it settles and joins the taker's backlog.

**Test.** `TestATransferExpiresNoPointBeforeItsStatistics` and `TestACopyThatStatisticsReadExpiresAsItsGiverSays`.
