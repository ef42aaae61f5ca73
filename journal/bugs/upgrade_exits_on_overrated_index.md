# A node that fitted its `--memory` exited after an upgrade

State: fixed

**Found by** a tester, a model, in the fix of [k21_past_memory](k21_past_memory.md). No release had it.

**How it showed.** A node of 0.6.0 with about 200,000 slices served within 256 MiB. With the same flags, the new program exited at each start.

**Cause.** The check went by the index's estimate, which has 1,024 bytes for a file that takes about 600, and compared that with the heap's limit, which is three quarters of 256 MiB.

**Fix.** A node exits only if it also holds more than all of `--memory` after three full collections.

**Tests.** `TestANodeStartsIfItFitsWhateverItsIndexIsEstimatedAt`. The tester's node now serves with 153 to 187 MiB.

**Cost.** A node that cannot fit passes `--memory` for a moment before it exits.
