# A member that could no longer be called was never given up

State: fixed
Covers: member_that_cannot_be_called

**Found by** the model that tested the core in the second session.

**How it showed.** A member was restarted so that its `--advertise` no longer led to it. It stayed `active`, 8 of 17 groups stayed on two replicas, and `admin remove` of a healthy node waited for it.

**Cause.** The control leader called a node back only until that had worked once. Its heartbeats then kept it alive.

**Fix.** The leader calls again four times in each span of `--dead-after`, and begins anew after a silence.

**Tests.** `TestAMemberThatCanNoLongerBeCalledIsGivenUp` failed without the fix.

**Cost.** One small call to each node every 7.5 s. Such a node is given up after at most 1.25 times `--dead-after`.
