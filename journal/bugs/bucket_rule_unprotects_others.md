# Retention read its rules in three ways

State: fixed
Covers: bucket_rule_unprotects_others, bucket_rule_no_yes, bucket_rule_stops_expiry, bucket_rule_shadows_silently, held_bucket_rule_no_yes, resume_shadows_exemption, retention_preview_slow_clock

**Found by** models: the tester of the operator's tools, a review of the design, and for the clock the tester with the history check.

**How it showed.** With no fault and no `--yes`, a rule for one sensor of a bucket deleted 970 of another sensor's 1,000 points, or stopped their expiry.
A bucket's new rule, or deleting one under `--hold`, deleted points uncounted. An exemption was listed as `forever` and expired, after a bucket's rule or after `--resume`.
A preview through a node with a slow clock counted nothing.

**Cause.** Expiry spelt the rules out, and took a whole bucket from a database's rule when a later rule named any part of it. The preview guessed which rule a series had before.
The check for shadows read the text as typed. `--resume` put every rule in force first, and checked nothing.

**Fix.** Package `retention` has one `Spell`, from the topology to the rules that are logged, and one `Policy` that says how long those keep a series.

- A database's rule yields a series only to a bucket's rule that matches that very series. A flat list of conjunctions cannot say this without growing exponentially, so logged rules have two new flags, from cluster version 4 on.
- The preview sends both spelt lists to the leaders. They count the series whose time has become shorter, up to the cut-off that their own clocks would log.
- The check for shadows runs on the same parts, and knows that `_db="a",_rp="b"` is the bucket `a/b`.
- Suspended rules keep their order, and a rule that is set again takes its namesake's place. Others go first, unless that would hide a rule.
- At version 3 the old spelling stays, as older nodes lead too. The one kind of rule that it gets wrong is refused there.

**Tests.** `TestRulesAgreeWithAPlainModel` makes 6,000 random changes, upgrades and restores at three versions, and holds the keep and the counts of 126 series to a model of the manual.
`TestAPreviewCountsWhatAChangeDeletes` compares counts with the points that a simulated cluster then loses, through a node whose clock is days behind. `TestShadowsOfBuckets` and
`TestResumedRulesKeepTheirOrder` have the examples. They test new code, so we saw them fail through the mutants in `scripts/mutants/deletes.sh`. All the scripts pass.

**Cost.** A preview scans the series once for each time to which some may fall. While a node of an older release leads a group that has points so old, the count is refused, and the change needs `--yes`.
While a node runs 0.3.0, a count also has the points that only its leads would expire. Two of 150 seeds met that, before the test waited for all nodes to report their release.

**Rejected.** Counting each pair of an old and a new rule with `Only` and `Except` would work on older leaders. But it is a second reading again, and they match patterns wrongly.
