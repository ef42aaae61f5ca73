# In a flood, queries that had been spared waited until their timeout

State: fixed

Found by `TestFloods/disks,_pause_true`, when another change gave its seed a new history. Release 0.6.0 fails it on 2 of seeds 1 to 30.

**How it showed.** With a node paused, one gateway had 170 queries waiting and refused none. They got 503 `unavailable` after 5 s.

**Cause.** Newer queries that found room passed those which had been judged and spared. Their ends also repaid the class's debt, which stayed at a tenth of what would have had others refused. A first guess, that an outage had cancelled the debt, was wrong.

**Fix.** Only modest clients pass a spared request. Refusing newcomers once one had waited for half its timeout did not mend it, nor did starting it then.

Seed 107 had a second cause. The flood's first wave had never waited, but its ends repaid the debt too. One gateway owed for 24 queries while 54 waited, and spared some 60 that it then ran two at a time. A request is now judged by the work that waits, if that is more than the debt.

**Tests.** That test, and `TestALongQueueIsRefusedThoughItsDebtIsRepaid`.

**Cost.** A cheap query may wait behind a dearer one of its class that has waited for a sixth of its timeout.
