# A rule that is applied again keeps the results of deleted points

State: fixed

**Found by** a tester, a model, on real nodes. No release has rules.

**How it showed.** A rule's token was revoked, a turbine's points were deleted, and an admin applied the rule again. It was `ok`, but that turbine kept its 288 statistics for good.

**Cause.** Another scope gives a rule another ID, so its watch began anew and dropped its marks. The backlog then had only the times at which points remain.

**Fix.** The new watch takes the old one's marks into its backlog, on the devices that it reads.

**Test.** `TestARuleThatIsAppliedAgainFollowsTheDeletesThatItMissed`.

**Since.** [One rule](../final-results.md) has taken the place of this fix.
