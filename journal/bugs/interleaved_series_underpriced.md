# History of series with interleaved IDs took the index to twice its limit

State: fixed
Covers: interleaved_series_underpriced

**Found by** an earlier session, as a lead. The model that fixed it reproduced it.

**How it showed.** A node of 256 MiB got 100 devices' 400 fields one field at a time. One request with 1,500 weeks of one device then took its group's index from 0.44 to 2.18, and new series got 400. With the fields defined together, it ended at 0.58.

**Cause.** A file's table has a stretch for each series whose ID does not follow another of the file. The price went by the order of the request's columns, in which a device's series are always adjacent. A request with only some of a device's fields was underpriced in the same way.

**Fix.** A run pays for a stretch unless the request has the ID before it in the same window. The case above ends at 0.58. Only the leader's judgement changed, and no entry.

**A wrong guess.** That alone let two interleaved devices take the index to 1.66: the first was priced as if the second filled its gaps, and the second was then refused. A request that has refusals is now priced again, without counting on other devices.

**Tests.** `TestHistoryOfInterleavedSeriesLeavesRoomForOthers`, `TestInterleavedSeriesWithTheirOwnTimesStayInTheIndex` and `TestInterleavedSeriesThatComeTogetherTakeNoMore`, with the mutants `tables-priced-*`.

**Cost.** Such history now gets 400 once it would pass its device's share: about 598,000 of the 600,000 points above, where 5,600 did. That holds even if other devices' later history would have closed the gaps.
A request with new windows whose series are not in the order of their IDs is read once more, and twice more if it is priced again.
