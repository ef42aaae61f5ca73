# A leader that could not ask the gateway refused a replacement

State: fixed

**Found by** the [history check](../runs/history-check-0.7.0.md#later-runs), twice.

**How it showed.** `import --replace` stopped with a conflict just after a node had gone deaf. The replacement got 503, and the command's conditional repeat got 409.

**Cause.** The leader of a replacement, or of a write that a delete has overtaken, asks the gateway whether it still waits. It took 2 s of silence, or a broken connection, for a no.

**Fix.** Only the gateway's own word refuses. Silence gives `unavailable`, so a gateway that still waits asks the leader again, or the next one.

**Tests.** `TestAReplacementOutlastsAnUnansweredQuestion`. Before the fix it failed on all seeds where the gateway could not be called. Where the leader was deaf or muted it passed, as the gateway moved to the next leader within the 2 s.
The checker's cuts hold bytes back and deliver them later, so its deaf node may have been the gateway.

**Cost.** Through a gateway that cannot be called for good, such a request now fails at its timeout, and not after 2 s.
