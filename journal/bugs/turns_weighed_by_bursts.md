# Untidy changes of a tag counted time twice, and lossy fleets were refused

State: fixed

Found before any release by a tester, a model, with fleets that the check had not been tuned to.

**How it showed.** A device that reports more slowly in one mode, or also at the moment of a change, got an integral up to twice too high on a quarter of its days.
Thirty devices with no changing tag were refused as taking turns if they lost a tenth of their points, reported on change, or woke for short bursts.

**Cause.** The evidence counted bursts, whatever their length.

**Fix.** [Another rule](../series-that-take-turns.md#the-rule) has replaced that search.

**Test.** `TestTheIntegralOfAFleetIsRightOrRefused`.
