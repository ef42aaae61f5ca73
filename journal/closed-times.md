# Expired times stay closed, and a sender is told to wait

This decision stands.

## The problem

When most of a group's clocks go back, a node cannot tell whether they were wrong before or are wrong now. Release 0.5.0 guessed by the size of the step: up to half of a rule's time it held the cut-off, and past that it followed.
Both guesses could be wrong. Following let [an expired time take another value](bugs/k36_expired_time_written_again.md). Holding answered 400 `too_old` to points that were within retention, and senders drop those.
After a large step the same happened to live points, for the minute until the next round of expiry.

We had written that no fix is possible. That took "store" and "refuse for good" for the only answers. A third, 503, is right in both histories, since an operator can then say which it is.

## Options

All were weighed on paper, and only the last was built. None changes the cost of a write that is stored.

| Option | Why not |
|---|---|
| The leader logs the greatest cut-off so far | A new rule has no cut-off so far. Taking another rule's would expire live points of series that were exempt |
| One time for the group, which never goes back, and from which all rules count | After a clock that was a year ahead, a new rule of an hour would delete all its series' live points |
| The leader refuses closed times before it logs | A round of expiry between its check and the entry opens them |
| Each series keeps its own greatest cut-off | A series whose points have all expired leaves the index, and comes back with none |
| **A rule has two times: where it expires, and where it is open** | Chosen |

Expiry goes by the clocks alone, so a wrong past deletes nothing more. The second time only stops cut-offs from going back, and is where a new series begins, which has no points to lose.
It is logged as a distance from the first, so it is zero while clocks are sound, and old entries apply as they did.

The logged time alone cannot choose between 400 and 503: it is up to a minute stale, and that minute was the loss. We first asked the voters' clocks about every point that was too old, but a paused voter then holds up
such a write for a second. Now they are asked only if the leader's own clock or the logged time would keep the point. That first version also missed the posts that share a call, which take another path.

## The reset

It is a counter in the topology, which each logged rule repeats. A group whose rules have another count forgets their cut-offs once. That also starts a lone node's steady clock again, so one command
replaces "delete all rules and set them again", and the rules are never absent. It may expire points, so it is counted as if there had been no rules.

## The price

After clocks that were ahead by more than a rule's time, that rule's series take no live point until the reset. Release 0.5.0 went on by itself within a minute, and lost that minute's points.
Until the cluster's version has risen, the second time cannot be logged, and the cut-offs simply stand still while the clocks are behind.
