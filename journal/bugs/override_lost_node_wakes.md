# An override left the old membership able to commit beside its heir

State: fixed
Covers: override_lost_node_wakes, two_overrides, override_restarts_healthy_group, override_restarts_sound_group

**Found by** the testers who looked for lost data, which are models, on real processes.

**How it showed.** After `admin override`, a group answered every write with 204 and no query showed any of them, with `status` green. It took two
overrides a fifth of a second apart, or a hung node that woke during one. An override also restarted sound groups that were between leaders,
and so wiped out writes that no lost node ever had.

**Cause.** An override changed only the heir, on the word of a survey that was up to a second old. The other replicas were still a majority of the old membership.
They learned the heir's term and elected a leader above it. The heir followed, and answered each append with its own far higher commit index, which Raft takes for an
acknowledgement. And "no leader in one survey" was taken for "no majority".

**Fix.**
- An override first moves every survivor, durably, to a term that has leapt. A log that is so far behind its replica's term never leads and gets no vote. Only then are the logs compared.
  The term travels with Raft's own messages, so a lost node that wakes stops itself at the first contact, and no new format is needed.
- Each replica agrees to one override for each leap, and the heir refuses one that has been overtaken. All nodes also pass the command to the same one, which runs one at a time.
- A group is restarted only if its survivors cannot elect a leader without the lost nodes (`Survivors.CanElect`).
- For a minute the heir gives the lost nodes no place, and at the end every node is told that they are removed.
- A gateway refuses a write whose index a cut had before it was sent, or that was logged before an override which the cut is past.
- The restart rule no longer waits for a node that an override has removed. An heir that restarted just after one used to wait for good.

**Tests.** In `internal/sim/promises/override_test.go`: `TestOverridesThatOverlap`, `TestLostNodeWakesInAnOverride`, `TestLostMajorityWakesInAnOverride`, `TestInterruptedOverrideIsFinished`
and `TestOverrideSparesGroupsThatHaveAMajority` all fail on 0.4.0. `TestOverridesUnderFaults` passed 500 seeds. `internal/replication/consensus/override_test.go` has the single steps.

**Cost.** An override that dies between its two steps leaves groups stopped until it is run again, even if the lost node returns. `status` says so, and the second run finishes the
first also when it refuses because the node answers. The survivors of a group that it restarts must run this release: the calls cannot wait for a cluster version, since a lost node keeps that from rising.

**What failed.** The first way to finish an interrupted override took only the groups that it had stopped. Seed 18 had an heir that had restarted too, and waited for the control group, which waited for it.
A condition on the log's end, as first proposed, was not needed: once all survivors are stopped, their logs cannot change. The first test of the heir's shunning passed without it, because it let any node commit.
