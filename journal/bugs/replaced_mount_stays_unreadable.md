# A directory stayed shut after its mount was replaced

State: fixed

**Found by** a tester of the fix of [hung_directory_blocks_promotion](hung_directory_blocks_promotion.md), a model.

**How it showed.** Offloaded history still got 503 with a sound directory in place. One hung object, asked for 300 times, shut out the sound ones too.

**Cause.** Once 256 calls hung, no other was ever made.

**Fix.** A trial goes through now and then, and any call that returns opens the directory again. One object has a smaller bound of its own.

**Tests.** `TestHungCallsAreFewAndKeepNothingSoundOutForLong`, which is of new code, so only the script was seen to fail.

**Cost.** After a long hang, up to five minutes pass before the next trial.
