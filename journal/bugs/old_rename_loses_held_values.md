# An older command's rename loses held values

State: fixed

**Found by** a tester of the operator's tools, a model.

**How it showed.** The command of 0.6.1 renamed a turbine in an upgraded cluster, exited with 0, and left its spared mode on the emptied device.

**Cause.** A rename runs in the command, which knows only what its own release stores.

**Fix.** From cluster version 8 on, a rename is recorded only if its command says that it carries lost spans, so that of 0.7.0 changes nothing. That of 0.6.1 records no rename, and until its first erasure it looks like any program that uses `BetweenDeletes`. That erasure is refused, so one step's points are under both names until the right command runs.

**Test.** `TestAnOlderCommandsRenameIsRefusedAndLosesNothing`, beside both releases.
