# Patterns picked other series than RE2 does

State: fixed
Covers: regex_group_matches_other_series, regex_any_case_list_drops_umlauts, regex_group_retention_skips_preview

**Found by** the model that tested reads, and by a model's review of the design.

**How it showed.** `turbine=~".*-(1)-.*"` also picked `wt-12-north`, in charts, look-ups and InfluxQL, and a delete erased it. A `(?i)` list of 16 prefixes
left out München. Retention matched by package `regexp` while its preview did not, so a rule deleted 100 points after counting none.

**Cause.** Selectors used Prometheus' `FastRegexMatcher`. It takes literals that a dropped group has left side by side for literals with `.*` between them,
and it folds case in two ways that disagree.

**Fix.** Prometheus only parses. A pattern is matched by package `regexp`, unless it is a list of values, which is the one shortcut left.
Rules that were logged as text, before cluster version 3, keep Prometheus' matcher (`selector.ParseLogged`), since replicas of other releases apply the same entries.

**Tests.** `TestRandomPatternsAgreeWithRegexp` tries 3,000 seeded patterns on 60 values each, and `TestPatternsThatPrometheusMisreads` the known cases. Both failed with the old
matcher put back. `TestALoggedRuleKeepsItsMeaning` pins the old reading. The three scripts pass.

**Cost.** Patterns such as `north.*` lose Prometheus' string comparisons, and run in `regexp`. We did not measure by how much. Lists, which dashboards mostly send, are as before.

**On the way.** Wrapping a pattern in anchors fails if it has a `\Q` with no `\E`. Retention had that fault already: such a rule kept everything. Both now close the quote.
