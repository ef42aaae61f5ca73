# The patterns of formulas took a node past its memory

State: fixed

**Found by** a model that tested release 0.6.0.

**How it showed.** Three charts of 256 formulas with 16 patterns each took a node of 256 MiB to several times that, and outlasted their timeout.

**Cause.** Each formula had a budget of its own, no permit counted patterns, and every use compiled them again.

**Fix.** A request's distinct patterns share the 16 MiB of its selectors, and its permit holds their price. A gateway or a worker compiles each once, when it is first used. Parsing takes turns, and comes off the timeout. The script's requests get 400 in 0.1 s, at 28 MiB. 100 at once that just fit peak at 172 MiB.

**What lost.** Adding up the formulas' own prices. Those take all between two slashes for a pattern, so formulas with divisions would have been refused.

**Tests.** `TestThePatternsOfAllFormulasShareOneBudget`, `TestParsingComesOffTheTimeout` and `TestTextIsCoveredByThePermit` fail under their mutants.

**Cost.** A request is refused from about 30 distinct patterns such as `[a-z]{900}`, or some thousand plain ones.
