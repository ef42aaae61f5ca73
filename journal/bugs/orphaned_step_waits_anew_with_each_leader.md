# The wait for an orphaned step begins again with each leader

State: fixed

**Found by** a tester of the core, a model, with the independent history check.

**How it shows.** A restarted node was not ready after 20 s, seven times in three runs, as a group had yet to end a job. That did not happen in the one run without replacements and backups.

**Cause.** A node that starts waits for the open steps of replacements. A leader asked about one that it did not begin only after 15 s, and the next leader began that wait again. The simulation shows this; the tester's runs were not traced.

**Fix.** The floor's marks already date the log by the [group's clock](../group-clock.md). A new leader asks at once about a step that is over 15 s old by them, and closes it if the gateway answers without it, or has been declared dead.
A gateway that does not answer that early question loses nothing, so a pause of it is borne as before. Nothing new is stored. Below cluster version 8 the marks begin anew with each term, and so does the wait.

**Test.** `TestAnOrphanedStepEndsWhileLeadersChange`.

**Cost.** One more call from each new leader to each gateway with old steps.
