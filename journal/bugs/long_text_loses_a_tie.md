# Merged text broke ties by its codes

State: fixed

**Found by** a tester of the core, on a real node.

**How it showed.** Three turbines reported `OK`, `WARNING_GEARBOX` and `ERROR_PITCH` at one time. The farm's `last` was `OK`, and not the greatest.

**Cause.** A fold compares codes. That of a long string is a hash, and short ones go by their length first.

**Fix.** Where a group of text has several series, the gateway asks again at the same snapshot for each one's own ends, and compares the strings (`fold/ties.go`). It divides that by time if it passes the budget.
To keep all tied codes in a cell would have changed the sheets and the stored summaries' paths for every fold.

**Cost.** Such a request reads its text twice, and the second pass has a timeout of its own. While the answer is sent, it holds the second pass's share of the budget in place of its own.

**Test.** `TestTheGreatestStringWinsATie`.
