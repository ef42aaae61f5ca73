# A change of retention beside a slow clock opened expired times

State: fixed
Covers: new_rule_opens_expired_times

**Found by** a model, as a lead. The model that fixed it showed it on three processes, whose build differed only in an offset to the wall clock.

**How it showed.** One clock was a day slow, and another node was down. A rule of an hour was cut to 30 minutes, or a narrower rule was added. A time that had expired then took another value.

**Cause.** A cut-off was held in place only for a rule with the same selector and the same time. Any other counted from the slower of the two clocks that answered.

**Fix.** A group counts from no earlier than the time that its log has reached, as long as a majority of its clocks may still say so.
The same mistake showed after most clocks had [stepped back a little](k36_expired_time_written_again.md). So a tightened rule also keeps its cut-off, and a new one starts from that of the rule for the rest, if that is no shorter. Only leaders work this out, and no entry changes.

**Tests.** `TestANewRuleBesideASlowClockAndASilentNodeOpensNoExpiredTime`, `TestCutoffMovesOnlyWithAMajorityOfClocks` and `TestCutoffOfANewRuleStartsFromThatOfTheRest`, under the mutants `new-rule-*` and `tightened-rule`. The three processes now refuse the write.

**Cost.** If most clocks were once ahead, one still is, and another node is down, a new rule counts from the time that they had agreed on. The preview counts those points.
