# A sound file with a column of states was refused

State: fixed

**Found by** a model that tested import. No release had it.

**How it showed.** Under two rows of headings, such as `T1` and `T2` over `power,wind,state`, a file with no empty cell was refused, with advice to use the mapping of a sound one.

**Cause.** `completeNames` took the words under `state` for a sensor that is out.

**Fix.** Words under a heading such as `state` or `status` are no outage, unless that heading has numbers elsewhere, or the next column continues their caption. That [renamed other columns](worded_state_renames_neighbours.md), and the fix there replaced it.

**Tests.** `TestAStateInWordsIsNoOutage`, seen to fail.

**Cost.** As in 0.6.0, names may differ between a file whose states are all words and one whose states are numbers.

That fix and its tests have since given way to [a rule for names](../import-asks.md#names), which `TestAnOutageRenamesNoColumn` and `TestNamesFollowFromTheRowsOfHeadingsAlone` check.
