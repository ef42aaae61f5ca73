# One series that fails holds back the expiry of a chain

State: fixed

**Found by** a tester, a model, on real nodes. No release had it.

**How it showed.** A device had a field whose name was too long for its statistics. The hourly statistics of its other fields never expired.

**Cause.** The next rule of a chain waits by device, and counted the series that had failed.

**Fix.** It no longer waits for those. Their raw points still wait, and a new series of statistics takes them however old they are.

**Test.** `TestAChainWaitsForNoSeriesThatFails`.
