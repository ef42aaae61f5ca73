# The wait for an orphaned step begins again with each leader

State: open

**Found by** a tester of the core, a model, with the independent history check.

**How it shows.** A restarted node was not ready after 20 s, seven times in three runs, as a group had yet to end a job. That did not happen in the one run without replacements and backups.

**Likely cause.** A node that starts waits for the open steps of replacements. A leader asks about one that it did not begin only after 15 s, and the next leader begins that wait again. This is read from the code, and no run was traced.

**Fix.** None was tried. The wait should go by the [group's clock](../group-clock.md).

**Test.** `TestAnOrphanedStepIsAskedAboutWhileLeadersChange` is expected to fail.
