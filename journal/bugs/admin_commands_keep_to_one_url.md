# A revocation failed with its node, despite other URLs

State: fixed

**Found by** a model that tested under faults, as a lead.

**How it showed.** `token revoke` ended with EOF. On a paused node it would have waited for good.

**Cause.** The operator's commands chose a node once, before their first request.

**Fix.** Reads, and the changes that are safe to repeat, go on through the next URL after a lost answer, a 503 or five silent seconds. Any other change is not repeated, and its error says that it may have been made.

**Tests.** `TestARevocationGoesOnThroughAnotherURL` and `TestAChangeWhoseAnswerIsLostIsNotRepeated`, seen to fail.

**Cost.** A probe each second, while a command with several URLs waits.
