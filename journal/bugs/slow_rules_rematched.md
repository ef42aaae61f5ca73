# A change of one rule's time matched all rules again

State: fixed
Covers: slow_rules_rematched

**Found by** the model that tested the fixes to deletes and backups, in this round.

**How it showed.** With a rule for a database and one for its bucket, and six patterns near the limit, changing only a time failed writes for 15 s. This round's rewrite of the rules had caused it.

**Cause.** For a list in which a rule yields to a later one, any difference made every series be matched anew, under the group's lock.

**Fix.** Times alone change no series' rule, and the rules before the first that yields stay matched.

**Tests.** `TestAChangeLeavesTheRulesBeforeItMatched`, which got 0 for both counts without the fix. The model test checks that the shortcut changes no place.

**Cost.** Rules after one that yields, and all rules while an upgrade's are unconfirmed, are still matched anew when the list changes. The limit on branches bounds that.
