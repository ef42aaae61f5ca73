# The repeat of a delete dropped a post that came after the delete had taken effect

State: fixed
Covers: repeated_delete_drops_later_post, resumed_delete_drops_later_post

**Found by** a tester, a model.

**How it showed.** A delete took effect, but its answer was lost. Its repeat spared a later write, and dropped a post from the same time whose sender had left.

**Cause.** Each call stated the delete's whole extent anew, also for the devices that were done.

**Fix.** That of [failed_erasure_drops_post](failed_erasure_drops_post.md). A call states only the devices that it has gone through itself. The first form of that fix kept only the end of those, and so still had the fault after a try that had ended part of the way.

**Tests.** `TestTheRepeatOfADeleteKeepsOutNoPostOfADeviceThatWasDone`, under `delete-resumes`.

**Cost.** The record of bars grows by two keys of devices for each second that a delete takes in a group.
