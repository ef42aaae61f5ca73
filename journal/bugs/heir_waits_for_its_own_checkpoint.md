# An heir waited for an ordinary checkpoint

State: fixed

**Found by** `TestASlowHeirIsNotDeposed`, on one seed of 100, once checkpoints fell due at other moments.

**How it showed.** On a slow disk an heir took 14 s to restart its group, and a second reign followed. Nothing was lost.

**Cause.** The replica had restarted, applied its log, and begun a checkpoint. As an heir it waited for that one, and then stored its own.

**Fix.** A replica that knows no leader begins no checkpoint just because its log has grown. One that was begun before the leader failed can still delay an heir.

**Tests.** That test, which passes on seeds 1 to 200.
