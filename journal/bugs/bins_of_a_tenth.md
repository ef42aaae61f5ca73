# Bins of 0.1 held the wrong readings

State: fixed

**Found by** a tester, a model.

**How it showed.** With wind in tenths, the bin from 5.5 had the readings of 5.6 too. Only 92 bins came for 121 readings.

**Cause.** The bin was `floor(value / width)` in float64, where 5.6 / 0.1 is just under 56. The reference had the same formula.

**Fix.** Edge k is the float64 nearest to k times the width's shortest decimal. The quotient still decides for a value that is clearly off an edge.
A node of 0.6.0 would skip the task's new field. Refusing such widths during an upgrade would have broken requests that were right, so until the version rises the gateway puts the rule into the scan's own formula, which those nodes can run.

**Tests.** `TestBinsHaveDecimalEdgesAtEitherVersion` and `TestBinsEqualReferenceAroundEdges`. The second showed that a first draft refused large whole widths needlessly.

**Cost.** A few more operations for each point. During an upgrade they are some 40 steps of a formula, and a value on an edge may be refused if its bin and the width together have over 15 digits. A new node refuses a gateway of 0.6.0 the values that the old rule gets wrong. Where only nodes of 0.6.0 read those, their answer stays wrong.
