# A rename brought back points that had expired

State: fixed

**Found by** a tester, a model..

**How it showed.** A rule was set and deleted during one step. The step went on copying from its older snapshot, and most of 12 million expired points were back.

**Cause.** Deletes and replacements were kept apart from steps, but changes of rules were not.

**Fix.** The edit that changes the rules also takes the baton away, so the step begins again. Waiting for the step, as a delete does, would leave a race with a paused node. A copy that is already on its way is refused, as opening expired times acts as a bar.

**Tests.** `TestAChangeOfRulesEndsTheStepOfARename`, under the mutant `rule-takes-baton`.

**Cost.** A change of rules repeats one step.
