# A rename was misled by a wrong clock that it shares with its node

State: fixed

**Found by** a model that read the code.

**How it showed.** Only in a test, with stand-ins for three nodes. One of them and the command were an hour ahead, and the command took points for expired that the majority keeps. It was not tried on real processes, which all had one clock.
By the code, the rename then leaves those points under the old name, or with a slow clock stops halfway. It erases nothing that it has not copied.

**Cause.** The command checked one node's clock against its own, which on that node's machine is the same clock. This is what remained of [rename_trusts_one_clock](rename_trusts_one_clock.md).

**Fix.** The command reads no clock. It [asks how far the groups' logged cut-offs have come](../rename-checks.md), and exits with 1 if old points remain.

**Tests.** `TestAWrongClockThatTheCommandSharesDecidesNothing`, under the mutant `rename-own-clock`, and `TestARenameFailsWhileOldPointsRemain`.

**Cost.** A rename waits up to a minute for due points to expire.
