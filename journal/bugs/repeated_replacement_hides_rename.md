# The repeat of a replacement that a rename had passed got 200

State: fixed

**Found by** a tester of fixes, a model..

**How it showed.** As in [rename_passes_replacement](rename_passes_replacement.md), but the sender left before the 409. Its repeat got 200, and the erased points were back.

**Cause.** Only the present try was asked about, and the first one's receipts answered it.

**Fix.** A repeat ends with 409 if a step has begun since the snapshot of its first try, as a delete does.

**Tests.** `TestAReplacementThatARenamePassedBetweenItsTriesSaysSo`, seen to fail.

**Cost.** Also a rename of other series gives such a repeat a 409.
