# All three nodes were ready with one copy, after the first had been dead

State: fixed
Covers: ready_after_source_returns, full_joiner_keeps_other_unready

**Found by** the model that tested the third session's fixes for lone nodes and readiness.

**How it showed.** The first node was down for 40 s while it grew to three. The joiners became ready without its files, and so did it when it returned. Also, a joiner with a full disk kept the other joiner unready for good.

**Cause.** Both are gaps in [ready_before_slices_copied](ready_before_slices_copied.md). Nobody waited for a file whose only holder had been dead. And a move was logged only if every new holder had its copy.

**Fix.** The only live holder of a file is not ready after its start until that has a second copy, if some node has room and its group has another voter. The last condition came after CI showed a lone node waiting for a joiner that never came. A move that fails in part logs the copies that it made, for a file that is short of them.

**Tests.** `TestTheOnlyHolderOfSlicesIsNotReadyUntilTheyAreCopied` and `TestAFullJoinerHoldsUpNoOther` fail under the mutants `ready-only-holder` and `move-in-part`.

**Cost.** A first node that restarts while it grows is unready until its files are copied.
