# A paused holder of a manifest delays a chart by 300 ms

State: fixed

**Found by** `TestASealCostsTheGridNoRound`, once four windows shared their holders. That put a manifest on the node that the test pauses.

**Cause.** A manifest was asked of one holder at a time, and of the next only once the first counted as down.

**Fix.** The next holder is asked too after 45 ms, if the file takes one chunk.

**Tests.** That test failed on 12 of 60 seeds, and now passes on the 24 that were run, four of which had failed.

**Cost.** A slow holder's manifest may be sent twice.
