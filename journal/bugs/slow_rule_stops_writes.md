# A retention rule with a slow pattern stopped writes

State: fixed
Covers: slow_rule_stops_writes

**Found by** a model's review of the design.

**How it showed.** `{__name__=~"(.?){900}[xy]N?"}` on 120,000 series made 6 of 7 small writes fail, on all nodes.

**Cause.** Replicas match every series against a new rule while they apply its entry, where no deadline can be used. The limits on selectors price memory, and not time.

**Fix.** A rule is priced when it is set, by the branches of its compiled patterns, which bound the work for each character. A rule may have 64, and all rules 400. Lists of values are free.

**Tests.** `TestRetentionChanges` and `TestAllRulesShareALimitOnBranches`; the mutant is `rule-price`. The script gets 400, and no write fails. With the slowest such pattern that is allowed,
`(?:.?){63}[xy]N?`, 0 of 108 writes failed on three cores.

**Cost.** A pattern with more than about 30 prefixes must be split into several rules. Rules that are already stored, or in a backup, are not priced, and can be changed or deleted.
