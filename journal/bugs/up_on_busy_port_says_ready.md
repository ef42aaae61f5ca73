# A second `up` said ready for the first cluster's nodes

State: fixed
Covers: up_on_busy_port_says_ready

**Found by** the model that tested the operator's tools, in this round.

**How it showed.** With its ports taken, `up` printed `ready`, and its user then wrote to and deleted from the other cluster.

**Cause.** It polled addresses, and the other cluster answered before its own nodes had failed to listen.

**Fix.** It first checks that its ports are free. Two that start within the same few milliseconds could still both pass that.

**Tests.** `TestUpRefusesPortsThatAnotherProgramAnswersOn`, which failed without the check.

**Cost.** None.
