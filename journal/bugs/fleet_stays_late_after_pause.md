# On busy nodes, a fleet's posts stayed late after a pause

State: fixed

**Found by** `TestAFleetCatchesUpOnNodesThatOthersKeepBusy`, when one more idle loop in each node gave seed 2 another history.

**How it showed.** Posts were late for 20 to 23 s after all nodes had paused for 10 s. Most seeds take about 9 s, and the limit is 20. Of seeds 1 to 60, six failed, and five on release 0.6.0.

**Cause.** We had guessed at the line's limit. But a trace showed that the fleet had caught up after 9 s there too, and that nothing waited. With messages 45 ms late, single posts went on taking just over a second, where the gateway led one of the groups.
That group's part was back a round trip before the others, and the trip waited only 48 ms for those before it asked for its cut. They then waited for that cut, for the gateway's call that was under way, and for their own.
A tick's cut was also given up after 192 ms, and asked for anew.

**Fix.** A trip waits for its other parts as long again as the first took, up to 250 ms. Those that still miss the cut do not wait for it. A tick's cut is awaited for as long as the control group has a leader.

**What failed.** That last change alone mended nothing, and made writes over links of 250 ms time out, as the later parts still waited behind it.

**Tests.** `TestTheNearAndFarPartsOfASlowWriteShareOneCut` has the cause by itself. `TestAFleetCatchesUpOnBusyNodesWhateverTheSeed` runs seeds 1 to 100. The first test passes on seeds 1 to 200.

**Cost.** Where every part takes over 48 ms, a group in trouble holds up the other parts of its trip for up to 250 ms, where it was 48.
