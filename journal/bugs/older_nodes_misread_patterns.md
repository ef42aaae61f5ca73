# During an upgrade, a pattern deleted or expired series that it did not name

State: fixed
Covers: mixed_delete_erases_other_series, held_rule_expires_other_series

**Found by** the model that tested the operator's tools.

**How it showed.** With one node upgraded, a delete of `{turbine=~".*-(1)-.*"}` through it also erased `wt-12-north`. Under a hold from 0.3.0, a new retention rule did the same, even with every node upgraded.
On five real nodes we then saw it in charts, aggregates, InfluxQL and `restore --match` too.

**Cause.** [The fix for patterns](regex_group_matches_other_series.md) mended only this release's matcher. Selectors travel as text, and older nodes match them with their own. Before cluster version 3, so do all replicas for a rule.

**Fix.** Until the version is 4, a node respells each pattern that may be misread before it sends it on. It adds an alternative that matches nothing, `\b\B`, which turns off Prometheus' shortcuts. It also puts each alternative in a group, as the older parser merges the starts of `T|[Tt]k`.
Before version 3 a new rule is stored respelt, and answers to either name. A rule with such a pattern that an older release set keeps its meaning, and cannot be shortened until then.

**Tests.** `TestPatternsThatPrometheusMisreads` and `TestRandomPatternsAgreeWithRegexp` hold the old matcher's reading of the respelt text to package `regexp`. `TestNoOlderNodeIsSentAPatternThatItMisreads` listens to the calls, and `TestANewPatternUnderAHoldExpiresOnlyWhatItNames` has the rule.
The mutants are `respell-*`. Both scripts pass, and so do the five nodes beside either release.

**Cost.** During an upgrade such patterns are matched without shortcuts, and one that is at a limit of size or cost may be refused. A respelt rule is listed as it is stored. A request that is sent to an older node still has that release's fault.

**Wrong guess.** The added alternative alone mended only the first pattern. The tests showed the parser's fault.
