# A token whose write scope has a pattern can store no statistics

State: fixed

**Found by** a tester, a model, on real nodes. No release has rules.

**How it showed.** A token that read and wrote `{site!=""}` applied a rule. It was refused for writing outside that scope, although the rule's outputs had that very matcher. The same went for `{site=~"north-.*"}`.

**Cause.** `Set.Covers` took a matcher as met only if the selector listed the label's values.

**Fix.** The same matcher meets it too. That also lets such a token edit the boards of one whose scope is its own and further matchers.

**Test.** `TestASetCoversWhatRepeatsItsMatchers`.
