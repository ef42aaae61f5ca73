# A pause just after a write was read let it undo a delete

State: fixed

**Found by** `TestAnOverdueWriteInAPausedNodesSocketUndoesNoDelete`, in 9 of 96 runs on a crowded host.

**How it showed.** Of 20 posts to a node that was being paused, one was stored after a delete that came 5 s later. A trace gave 19 of them an arrival at 0.43 s, and that one 5.76 s.

**Cause.** The listener read a request's age from the kernel, and the API later took that from the present. A pause between the two made the request seem newer by the pause's length.
A stop signal takes milliseconds to reach all threads on a crowded host, so the node was often in that gap. Release 0.5.0 makes the same subtraction, with a far shorter gap.

**Wrong guesses.** Raw system calls, the 30 ms that a delete lasts at least, and a new leader's list of deletes.

**Fix.** Nothing keeps an age. `sched.When` turns one into a time at once, and reads again if the clock has moved by a millisecond meanwhile.
Reading the clock first would have been enough for the delete. But it errs early by the whole pause, and would drop a post that followed the delete if its sender did not wait.

**Tests.** `TestARequestsAgeCountsAPauseAfterItWasRead` was seen to fail. `TestAPauseBeforeAnyReadingShiftsNoEvent` tries each place for the pause. The test that found it is unchanged.
