# A replacement that the client repeated erased an acknowledged write

State: fixed
Covers: first_try_of_replacement_erases_write, unsent_replacement_ends_in_conflict

**Found by** the tester of clients and connectors, on release 0.6.0.

**How it showed.** An `import --replace` took effect, and a write into its span then got 204. The answer to the replacement was lost. The command exited with 0, and the write was gone.

**Cause.** The Go client repeats any request whose connection breaks. A write is then a replay and a delete has an ID, but a replacement simply took effect again.

**Fix.** The client reads a snapshot first, and each repeat says `unchanged_since` that. This holds also across moves and beside 0.6.0, but it made every lost answer an error. So the tries also share an ID, and an entry whose receipt the group still has does nothing.

An ID that lasts for good, as a delete's does, would need its own progress through transfers, backups and standbys. With the snapshot behind it, a forgotten receipt costs only an error.

**Tests.** `TestAReplacementThatTheClientRepeatsErasesNoLaterWrite`, seen to fail both without the fix and with only its first half.

**Cost.** One small query before each replacement. A repeat fails with `conflict` if its spans were written, sealed or moved since the first try and no receipt is left, or before cluster version 6.

**Its tester found two faults in that.** The client left the first try running, and on a paused gateway that took effect after the second, with no condition. The client now begins another try only when a node has been silent for 2 s, and withdraws the first.
A try whose body was never sent whole also counted, so a restart and a seal made an import fail. `TestAReplacementIsWithdrawnBeforeItIsRepeated` and `TestAReplacementThatWasNotSentWholeIsNoFirstTry` were seen to fail.
