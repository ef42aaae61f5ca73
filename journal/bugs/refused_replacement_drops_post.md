# A replacement that erased nothing dropped a post

State: fixed
Covers: refused_replacement_drops_post

Found by a tester, a model. Release 0.6.0 has it too.

**How it showed.** A post whose sender had left waited in a paused node. A replacement with `unchanged_since` got 409 meanwhile, and the post was dropped all the same.

**Cause.** The bar stated the replacement's extent before anything had decided whether it would take effect. So did one that was withdrawn or lost its steps, and a delete that its leader refused.

**Fix.** A replacement's bar states nothing. Its `Replace` entry has the extent, and acts as a second bar only if it takes effect. A post that passes between the two is erased by that entry, or makes it clash.
A delete must state its extent before it lists its devices, so its leader checks the ID and the memory for tombstones first.

An entry that takes a bar back lost: a post may be dropped before that comes, a leader may fail in between, and the record keeps two erasures of one extent as one.

**Tests.** `TestAReplacementThatErasesNothingKeepsNoPostOut`, `TestADeleteThatFindsNoMemoryKeepsNoPostOut` and `TestOnlyAReplaceThatTakesEffectKeepsPostsOut`.

**What went wrong.** That fix waited for cluster version 6, and left out a delete that fails later. The fix of [failed_erasure_drops_post](failed_erasure_drops_post.md) has replaced it.
