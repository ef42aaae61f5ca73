# The log and wire formats of cluster version 6

This is the design from before the fixes of 0.6.1 were built. [state-format.md](../docs/internals/state-format.md) has what came out, and each bug's file says where that differs.

## The problem

Several faults of 0.6.0 have one shape: a node looks, and logs later, and the entry does not repeat what it saw. Others keep a fact in a leader's memory that the next leader, or the next group, needs.
Mending those changes entries and checkpoints, and all such changes must make one cluster version, `cluster.Release61`.

## Rules

1. **An entry carries its conditions.** Every replica decides at apply, from replicated state alone, whether it takes effect.
2. **A logged entry applies as it did.** A new condition is a new kind, or a last field whose zero is the old meaning, or state that only a new kind fills.
3. **A new key of the checkpoint is absent until the version has risen**, so audits agree between releases, and a node can go back.
4. **What a device knows goes with it**, through a checkpoint, a split, a transfer and a new leader.
5. **A fix waits for the version only where it must.** Until then the leader makes the same check before it logs.

## What each fault needs

| Fault | Replicated fact | Entry | Kinds kept for it |
|---|---|---|---|
| A job lists files whose holders were removed | The holders that a group has given up | One entry gives a node up, and takes effect only if no listed file depends on it. Afterwards one check, which every entry that lists files passes through, refuses files that depend on it. A removal ends once a cut covers that entry in every group | 61 to 64 |
| A given-up write undoes an erasure after a move, and innocent posts are dropped | Recent erasures, exactly: series, kind of value, spans and their order | The bar states them in full. The checkpoint keeps them, and a split or a transfer hands them over with the cut-offs and their eras | 65 to 69 |
| A restore or a standby checks before it keeps writes out, or steps back | The fence, and the snapshot of the backup that is shown | A fence may require an empty group. A catalogue has each backup's place in its cluster's history, which orders them | 70 to 74 |
| A store is gone, full or hung | None expected | | 75 to 79 |
| Saves in flight pass an owner's room | The table's rows | `Put` gains a last field with the conditions that it was checked under | |

Queries need no entry. A task gains last fields for the kind of each name, each input's limit of holding, decimal edges of bins and its share of the request's meter.
An older node would ignore those and answer otherwise, so a gateway either gets the same answer without them or refuses until the version has risen.
