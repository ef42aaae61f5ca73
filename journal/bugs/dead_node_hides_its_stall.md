# `status` lost the cause of a stuck node once it counted as dead

State: fixed

**Found by** a model that ran the simulated fault tests on new seeds: 20015 and 20033 of `TestAStalledDiskIsShownUntilItWorks`.

**How it showed.** After `--dead-after`, the status said only "is dead" of a running node whose disk had stalled.

**Cause.** A node's troubles came with the survey of its groups, and a dead node is in none.

**Fix.** The status asks dead nodes too.

**Test.** That test keeps seed 20015, which was seen to fail.

**Cost.** One probe's timeout in a status, while a dead node does not answer.
