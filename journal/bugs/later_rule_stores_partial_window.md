# A rule that joined a chain later stored a partial window

State: fixed

**Found by** a test of [another fix](chain_keeps_ends_of_deleted_middle.md), on fresh seeds. A model wrote both.

**How it showed.** A restore brought a device whose older points had expired to a running rule of 3 hours. One of 12 hours was applied to its sums some time later. The second stored a sum of 9 hours as that of a whole window.

**Cause.** A rule records the final windows that it leaves out only near the times that it works through, as far as the windows of the rules that then read it.
A restore or a rename marks only the points that it brings. If the first began a window, and no rule read the statistics yet, no step came to the final windows before it.

**Fix.** The step that has a device's first point also records the ends of all final stretches before it. It costs one more read of the record in that step, and one look-up of the last statistic for each stretch.

**Test.** `TestARuleThatJoinsAChainLaterStoresNoPartialWindow`.
