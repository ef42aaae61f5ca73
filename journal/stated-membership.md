# Who is in the cluster is stated, and not guessed
Status: current. [membership.md](../docs/internals/membership.md) has the rules.

## The problem

Two questions cannot be answered from a disk: whether a node that seems to be alone has since been joined by others, and whether directories at new addresses were moved or copied. Release 0.5.0 guessed at both.
It listened for 1.5 s before it believed a lone disk. It called strangers back, and refused them if most of their control group was elsewhere or another process seemed to be at work. Each guess had a case in which
[old data was served](bugs/old_lone_disk_cut_off.md) or [a copy captured a member](bugs/copy_taken_for_a_move.md). None of that code ran in the simulation.

These had to go on needing no command: a node at a new address, swapped addresses, all nodes at new addresses, `up` on other ports or with more nodes, and an empty directory under an old name. The upgrade from 0.5.0 had to roll.

## Options

They were decided by argument, and only the chosen ones were built.

| For | Option | Why not |
|---|---|---|
| Being alone | A flag, `--single`, without which a sole voter never serves | It is the safest. But every cluster of one node would stop at its upgrade, or at its first restart after `create` |
| | **No other seed means alone, and such a node admits only its seeds** | Chosen. Growing takes a restart with the flag either way |
| | Wait for any one seed | A seed that has also lost its disk knows of no cluster. So it waits for all |
| A move | Commit it in the control group before the node starts | With three voters, a power cut after which one has a new address never ends: the group waits for that voter, and the voter for the group. A swap is the same |
| | An empty disk joins under a new ID | That needs a commit too, with the same wait |
| A copy | An offline `relocate` that draws a new cluster ID | A command on each machine, for what needed none. And a disk from before it could not be put back |
| | Believe a new address only from a process that one has dialled | It protects the original and not the copy: a member that stayed would tell the copy of the original's later moves, and end its nodes |
| | **Seeds that have all moved draw a site** | Chosen. A copy needs new seeds to find its own nodes, so the operator has already said it |

The site is in each directory's `runs`, and in the introductions, and not in the topology or the greeting. So it needs no commit, 0.5.0 ignores it, and it works while the version is held.
It is drawn from the clock, so if two seeds draw at once the earlier follows the later.

## What it gained

| | 0.5.0 | Now |
|---|---|---|
| An old lone disk, with the others cut off | Served after 1.5 s | Waits |
| A member that meets a copy while the original is down | Joined the copy | Waits |
| A copy that starts beside its running original | Exited with 3 | Runs as a cluster of its own |
| A lone node's wait at a start | 1.5 s | None. One was ready 0.37 s after its upgrade |
| Hand-written lines outside tests | 2,663 | About 2,600, and 240 more in the simulation |

We had hoped for 1,300 lines fewer, and missed that. The guesses that went were about 550 lines. But letting a moved directory in, with no command and no commit, took 300, and creating, joining and the fencing of runs all stay.
Runs are still compared by the six fields of 0.5.0, since two releases that ranked them differently could hear two processes. Only three are now set: seat, moved and started.

`TestMembersMoveAndAreReplacedUnderFaults` runs whole nodes over simulated connections, under all other faults. 2,500 seeds passed, with 2,589 moves, 2,640 swaps, 2,706 moves of all nodes, 929 replacements, 915 clones and 2,689 copies, beside 333,757 writes.

## Wrong guesses

- **That a node which is wrongly told that it is alone harms only its own clients.** With the check of strangers deleted, other nodes' gateways took it for their leader, and 4 seeds of 12 failed. It now talks with no member that it has never heard of.
- **That putting such a node under the restart rule again is enough.** If the others have dropped its replicas it never gives up a history, and keeps what it has in memory. It now opens again.
- **That one number could rank both replacements and moves.** A replaced directory that moved unawares would then outrank its successor, [as once before](bugs/replaced_directory_moves_unawares.md).
- **That a warning would do for a cluster that grew under 0.5.0.** A tester, a model, lost 592 acknowledged points that way. Such a first node now refuses to start with no other seed.
- **That seeds would be kept current.** After three nodes had moved in turn, no seed led anywhere, and the next move waited for good. A directory now remembers its seeds: unchanged ones still say that this is the same cluster.
- **That one round of questions is enough.** A clone that was paused in the middle of it went by a silence that had since ended, and displaced its running original. It now calls the member again last of all.
- **That a site exists once it is drawn.** In 1 seed of 4,500 its founder could not save it, and settled in the former one, which stranded a node that had joined. A process now offers a site only once its disk has it.
- **That a file which stayed short of copies was this work's fault.** It showed in 4 seeds of 150. A leader that lost its lead and won it back within one pass of moves skipped some files, and took all for placed. None of 100 seeds failed after that fix, which has no scripted test.

4 seeds of 3,500 stayed down because a seed moved again before the cluster was back, and other nodes kept the old seeds. We left that to the operator, and the test now restarts those nodes with the new seeds.
To follow a caller instead would let a copy that has the original's seeds capture it.

## Tests that were replaced

| Was | Is |
|---|---|
| `TestFirstNodeGetsBackItsDiskFromWhenItWasAlone`, `TestOldLoneDiskThatNoPeerReaches` | `TestAnOldLoneDiskNeverServes`, in which the others are away for up to 40 s and not 0.7 s |
| `TestFirstNodeGetsBackItsLoneDisk...`: with no control leader, with the control group away, and among dead nodes; `TestALoneDiskKeepsWhatItsSeedSaid` | `TestAnOldLoneDiskCatchesUpThroughItsSeeds`, `TestAnOldLoneDiskWaitsForEverySeed`. The node no longer has to be called in time |
| `TestFirstNodeGivesUpTheHistoryThatItMadeAlone` | `TestALoneDiskThatWasWronglyBelievedIsGivenUp`, the same with real flags |
| `TestHeirGetsBackItsDiskFromBeforeOthersJoined` | `TestAnHeirsOldDiskNeverServes`, which also has clients use the heir |
| `TestLoneNodeRestartsJustAfterItsJoinerDied` | `TestALoneNodeAdmitsOnlyItsSeeds`, `TestAnOverrideEndsTheWaitForAJoinerThatDied` |
| `TestALoneNodeNoticesAnOldDisk` | `TestALoneNodeGoesOnFromAnOldDisk`, as an assumption |
| `TestWhoIsTakenForACopy`, `TestNoProcessTakesThePlaceOfOneThatAnswers` | `TestClaims`, and the tests of copies and clones in `sim/promises/addresses_test.go` |
| `TestACopyBesideAnOlderRelease` | `TestACopyCapturesNoUpgradedMember`, `TestAProcessWithNoSiteIsAdmittedOnlyWhereItIsKnownToBe` |
| `TestACopyThatHasWorkedGivesWayToAnOriginalAtWork` | `TestACopyThatHasWorkedStaysOutOfTheOriginal`: the copy no longer exits, as it is another site |
| `TestANewcomerThatIsKeptOutStops`, `TestACallerThatCannotBeCalledBackEndsNoMemberAtWork` | The same, but a clone now waits where it used to open. It must still exit |
| Tests of places beside releases that have no runs, such as `TestAnOlderReleaseEndsTheRunsOfATrial` | Gone with those releases. `node/server/mixed_releases_test.go` moves, replaces and copies nodes beside 0.5.0 |

The tests in `lost_log_end_test.go` timed their kills by the wait of a lone node. They now kill it once it has read its log, and still require that a kill comes in the middle of a leap.
