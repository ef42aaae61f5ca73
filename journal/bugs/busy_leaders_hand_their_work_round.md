# Leaders that are busy with a seal hand all their leads round

State: fixed

**Found by** a run that looked for the cause of leaders that go silent with no fault, before the release.

**How it showed.** Three nodes of one core took 1.3 million points a second into four groups, with an alert and a statistic of every series. During a seal, one node found itself sluggish and gave its leads to the next. That one did so 8 s later, and then the third, which by then led everything.
Each change began the seals and the rules' rounds again. No write was stored for 10 s, and the cluster had not recovered 25 s after that.

**Cause.** A node counts as sluggish when its timers are far later than its peers'. They are so when the host withholds its cores, and also when its own work fills them.

**Fix.** Late timers are no evidence while the node uses over half of its cores, as was already so for its peers' complaints.

**Test.** `TestALeaderThatItsOwnWorkSlowsKeepsItsLeads`.

**Afterwards.** The same run, beside other work on its cores, moved no lead and found no leader silent. The longest pause for the collector was 42 ms. The alert lagged 3 to 5 s, and up to 15 s during the seal. The statistic's first pass had not ended after 80 s.
Release 0.7.0 has no such verdict, so this is not what silenced its leaders at full size. That was not reproduced.
