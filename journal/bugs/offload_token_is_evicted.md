# After 128 other stores, a cluster lost the ownership of its offload store

State: fixed

Found by a model, from a tester's lead.

**How it showed.** In a test of the ledger, the owner was refused once it had added to 128 others. It would have stopped uploading and deleting until `--take-over`, and lost no point.

**Cause.** The topology keeps the tokens of the 128 ledgers that were used last, and a store with no dead objects gets no new entry.

**Fix.** The tokens of listed offload stores are never dropped.

**Tests.** `TestAClusterNeverForgetsItsOffloadStore`.

**Cost.** None.
