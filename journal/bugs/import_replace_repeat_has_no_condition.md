# A repeat of `import --replace` erased a later write

State: fixed

**Found by** a tester, a model.

**How it showed.** The answer to a replacement was lost, and a point was written into its span. The command tried again, exited 0, and the point was gone.

**Cause.** The fix of [client_repeats_replacement_over_write](client_repeats_replacement_over_write.md) counted the bytes of a body that was then swapped for the file's. So no try of a stream seemed to be sent whole, and no repeat had a condition. Its test passed for the same reason.

**Fix.** The body is counted once it is set.

**Tests.** `TestAStreamThatWasSentWholeIsRepeatedOnlyWithACondition` failed without the fix.

**Cost.** None.
