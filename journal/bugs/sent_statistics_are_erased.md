# A rule can still erase statistics that a client wrote to its series

State: open

**Found by** the tester of [the first fix](restore_erases_senders_means.md), and by its author. Release 0.7.0 kept such points wherever their source had none.

**How it showed.** A logger's daily means, in a rule's own series and with no raw points, were erased when the rule began anew. That happens if they came while the rule was deleted, just after it was applied, by a replacement, just after their window's end, or in one request with raw points around them. It also happens once their series has been renamed.

**Cause.** A rule that begins anew erases each of its results that has no points and no lost span, since the points may have been deleted while it did not run. Only some writes of clients leave such a span.

**Why the comparison stays.** Without it, deleted days keep their means after any restore or pause of a rule, which takes no unusual use. The reference has always said that points which are written to a rule's series may be replaced.

**What is left to try.** Let the result's own series record the times that anyone but its rule has written, as the entry applies, and carry that record as lost spans are carried. That also ends [the other rules' gaps](sent_means_stop_other_rules.md).

**Test.** `TestARuleKeepsTheStatisticsThatOthersSentWhileItWasDeleted`, which is expected to fail.
