# Some backfills shared fewer syncs than they should

State: fixed

**Found by** the review of release 0.6.0, on seeds 11, 55, 59 and 104 of `TestABackfillSharesSyncsAndOutlastsAnyOneNode`.

**How it showed.** Only in the simulator. 6 of 142 new seeds took 0.50 to 0.63 syncs a post, where the test allows 0.5.

**Cause.** Senders that wait for their answers travel as one crowd. Once some were answered apart from the rest, the two parts took turns for good. The worst seeds had about 105 trips, where others had 55.

**Fix.** Up to 1,024 late points in a crowd wait for the trip ahead, for at most 25 ms. Doing so for all small posts lost: it took a live one from 8.8 to 10.1 simulated ms.

**Tests.** `TestTheHalvesOfABackfillComeTogether` and three of the kept seeds were seen to fail. The first test passes on seeds 30001 to 30200.

**Cost.** Such posts may take up to 25 ms longer. This was not measured on real nodes.
