# A long `for` stalled the correction of episodes for good

State: fixed

**Found by** a tester, a model, on release 0.7.0.

**How it showed.** Under `for: 2d`, each of 512 devices got one late point that ended its episode. No end was ever stored.

**Cause.** A step was sized by its marks, but read twice `for` on each side of them. It timed out, and was tried again at the same size.

**Fix.** A step is sized by all that it reads. One that still times out comes again with an eighth of its devices, or with a quarter of its span if it has only one.

**Tests.** `TestOnlyTheDevicesAtFaultStayMarked` and `TestADeviceThatTimesOutAloneGetsShorterSteps`.
