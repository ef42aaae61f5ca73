# A standby took writes after its order was cut off

State: fixed
Covers: stopped_follow_leaves_standby_writable

**Found by** a model that tested release 0.6.0.

**How it showed.** They got 204 throughout the first copy, and the first round erased them.

**Cause.** The groups were fenced after the topology's edit, and only by that request.

**Fix.** They are fenced before it, by the lockout of [follow_erases_racing_write](follow_erases_racing_write.md).

**Tests.** `TestAnOrderThatIsCutOffLeavesNoStandbyThatTakesWrites`.

**Cost.** None.
