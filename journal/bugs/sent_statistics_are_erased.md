# A rule erases statistics that a client wrote to its series

State: fixed
Covers: backup_just_after_sent_means, mean_sent_at_once_is_erased

**Found by** the tester of [the first fix](restore_erases_senders_means.md), and by its author. Release 0.7.0 kept such points wherever their source had none.

**How it showed.** A logger's daily means, in a rule's own series and with no raw points, were erased when the rule began anew. That happened if they came while the rule was deleted, by a replacement, just after their window's end, or within seconds of the backup that was restored.

**Cause.** A rule that begins anew erases each of its results that has no points and no lost span. Only some writes of clients left such a span, and only some rounds later.

**Fix.** The entry that writes them records their times in the result's own series, as `Lost.Sent`, and the rule erases nothing there. A window leaves the record when the rule stores its statistic.

**Not chosen.** Without the comparison, deleted days keep their means after any restore or pause of a rule. A record of the rule's own writes would change with every window of every series.

**The cost.** A loss takes 24 more bytes, and each span 16. Once a group has had a rule for statistics, a write looks up the measurement of each device. A comparison that finds a difference makes one more read. None of that was timed.

**Later.** A group noticed nothing in the moment before it had logged the rule, as after an apply or a restore. Now all groups [log it first](../sent-results.md), which `TestAStatisticThatIsSentJustAfterItsRuleIsKept` and `TestAStatisticThatIsSentJustAfterARestoreIsKept` show.

**Tests.** `TestARuleErasesOnlyItsOwnStatistics`, `TestARuleKeepsTheStatisticsThatOthersSentWhileItWasDeleted`, `TestStatisticsThatOthersSentOutlastARestoreOrAPromotion` and `TestARenameTellsSentStatisticsFromARulesOwn`.
