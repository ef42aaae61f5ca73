# A split fails a long replacement

State: open

**Found by** a tester, a model.

**How it showed.** A replacement of 2.56 million points was being sent while 8 nodes grew to 12. It got 503 in every run in which groups split, although adding nodes should fail no request. Release 0.6.0 does the same.
By the code, so does a move of devices between groups, which was not tried.

**Cause.** A split closes the jobs of a replacement's steps, whose slices have devices of both groups. The gateway no longer has those points, so it can begin again only if all were one step.
This is what remains of [restart_fails_long_replacement](restart_fails_long_replacement.md).

**Fix.** None was built. A parent that waits for its own open steps is not enough: the gateway divides all steps by the homes of its start, so a group that has had no step yet must not split either.
So all splits and transfers would have to wait for all gateways. Replacements that overlap would then stop a cluster's growth, or with a limit on the wait would still fail. A whole fix has the child inherit the open jobs.

**Tests.** `TestALongReplacementOutlastsASplit` is expected to fail. It also checks that its device keeps the old points.

**Cost.** None.
