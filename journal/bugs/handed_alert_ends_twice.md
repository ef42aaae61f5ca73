# An episode ends twice if its device has just moved

State: fixed

**Found by** the simulation, in one of 40 seeds with splits and transfers. No release has rules.

**How it showed.** An episode had its 0, and another a few seconds later. `states` was right.

**Cause.** The taker stored the end before the giver told it that the alert was open. It then found no cause for that alert's end in the new times, and stored one as after an expiry.

**Fix.** An alert that is handed over puts its whole episode in the backlog.

**Test.** `TestAnEpisodeThatEndsBeforeItsHandOverEndsOnce`.
