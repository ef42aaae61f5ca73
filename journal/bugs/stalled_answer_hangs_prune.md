# One stalled S3 answer hung a prune, and every later backup

State: fixed
Covers: stalled_answer_hangs_prune

**Found by** the model that tested the operator's tools, in this round.

**How it showed.** An answer stopped after its header. The prune kept renewing its lease, and backups waited for it. An answer that was cut failed a prune with no second try.

**Cause.** The library bounds only the wait for a header, and only the opening of an object was tried again.

**Fix.** A read that gets nothing for 30 s fails. An object that breaks off is read again.

**Tests.** `TestAnAnswerThatStallsFails`, and `TestAnOutageOfReadsIsNoDamage` under `store-resume`.

**Cost.** None.
