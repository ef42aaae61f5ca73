# No post is dropped in doubt

**The problem.** A post whose sender has left must undo no later delete, and must not be lost. The record of bars kept the first promise at the cost of the second: whatever it did not know, it took for a later delete of the post's points. Five bug files are about such guesses, and each fix had added a way to know more.

**The rule.** A post is dropped only for an erasure that is known to have begun after it arrived, to name one of its points, and to have reached its device. A second delete mends a point that came back, and nothing mends a lost one.

## The guesses

| Guess | Now |
|---|---|
| A vague extent names every series, on every device, between the merged times | It names nothing for sure. The state is as it was, so replicas of 0.6.1 agree |
| So does a checkpoint or a bar of an earlier release, and a selector that cannot be parsed | The same. The code that sought better records from files, parents and peers is gone |
| An erasure is as young as its least age | Only a timekeeper's exact word drops a post. The note of the last bar and the floor's age are gone |
| A slow answer makes a post as old as it may be | Both times are intervals, and they must not overlap by more than a delete's 30 ms allow. The leader asks up to 8 times |
| A request came at the start of the pause in which its connection's last bytes came | It came with those bytes. Corrections over TLS or in chunks had been dropped |
| A request is as old as the one before it, if the buffer was never empty | It is dated when its turn comes |

## Dating an erasure

Every age that the replicas had was a least one. That can prove that a post came later, but never that it came first. A replica that catches up meets an old bar as if it were new.

| Option | Result |
|---|---|
| Give up the record, so that no delete drops a post | Least code. But a sender that gives up and deletes could then rely on nothing |
| Trust only the clock of the leader that began it | One dead node lets posts undo a delete. Two tests of that would have had to go |
| Take the greatest age that a majority knows | Replicas date a bar when they apply it, which may be after an election, and a move hands on only the least age |
| **Have the voters read their clocks during the bar** | Chosen. Each reading is one more onset, so no format changes |

The cost is a call to each other voter beside the bar, which a delete awaits for at most 10 ms more. A short extent takes 448 bytes and its names, where it took 320. Writes that no delete overtakes cost nothing more.
The readings wait for version 7, since a leader of 0.6.1 would take each for one more erasure to be in doubt about.

## What must not pass in doubt

A joined part that fails may be stored, and its shares go again under new IDs. If one passed a forgotten delete and got 204, an acknowledged write would have applied twice. So a gateway says whether doubt may store a part, and such a share gets 503.
Refusing it behind any bar is simpler, but fails waiting senders for unrelated deletes. A kept post is exempt, as nobody hears of its end: it is stored at least once.

A gateway of 0.6.1 does not say, so its parts are refused in doubt, in words that make it keep them. It loses them, counted, if the doubt lasts until it stops.

## Wrong guesses

We first wrote a test in which the oldest delete is the first to be forgotten. The record goes by logged ages, so among deletes of the same second any may be.

The timekeepers' clocks are taken to run at one rate. A post that has waited for an hour may be misjudged if it came within the drift of that hour.

## How it works in 0.7.0

### Who knows an age, and what the record keeps

| The age of | Is known by | Until |
|---|---|---|
| A write | Its gateway. The kernel tells when the connection's latest bytes came | Later bytes hide that, if the request is still unread |
| An erasure | Its **timekeepers**: the leader that began it, and from [cluster version](../docs/internals/versions.md) 7 the voters that answered meanwhile. The record has each one's uptime | They have all rebooted, or off Linux restarted. Each has 250 ms to answer |

The record keeps 2 MiB of packed extents, which is about 4,000 short ones, and 128 KiB of those over an hour old. The leader logs each age whenever it has doubled, so that all replicas forget alike.
The oldest merge into one **vague** extent, which tells only that a point may have been named. So does an erasure that is 30 days old, or of a release before 0.6.1.
