# A post that a delete kept out failed the writes that were joined with it

State: fixed

**Found by** a model that tested release 0.6.0 on real processes.

**How it showed.** On a healthy cluster, about 1% of other devices' writes got 503 if they repeated a point.

**Cause.** The leader refuses the whole joined part. The gateway took it as perhaps stored, so it failed each share that met a replay, and told leaders that all their senders had left.

**Fix.** A leader that refuses an overtaken part first logs an entry that only looks for its receipt. It then answers with that receipt, or says that nothing is stored. In that case the shares go on as they would alone. This also covers a post that is withdrawn.
A joined part with a sender that has left goes apart before it is divided among new groups, since one half could be stored and another refused. One that is refused with no time left no longer has all its kept posts counted as deleted.

**Tests.** `TestAPostThatADeleteKeepsOutFailsNoOtherThatWasJoinedWithIt`, `TestAPartThatWasStoredBeforeADeleteIsNotRefusedAfterIt` and `TestAPostIsNotTakenForOvertakenBecauseItsJoinedPartWas` fail under the mutants `join-unstored`, `join-still-waits`, `refused-stored` and `join-overtaken`. `TestAJoinedPartWhoseGroupSplitsFailsNoSenderThatWaits` fails under `join-divided`.

**Cost.** One small entry for each refusal.

**What failed.** The first fix passed the script, but answered 204 with no replays counted, as a share had never had to report any. The project's test showed it.
