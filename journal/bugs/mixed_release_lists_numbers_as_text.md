# A request for text got numbers during an upgrade

State: fixed

**Found by** a tester, a model.

**How it showed.** While some nodes ran 0.5.0, look-ups and exports with `type=text` had a third of the series of numbers.

**Cause.** That release skips the field of a call that names the kinds.

**Fix.** A cluster below version 5 has no text, so no group is asked.

**Tests.** `TestNoOlderNodeIsAskedForText`, which failed before.
