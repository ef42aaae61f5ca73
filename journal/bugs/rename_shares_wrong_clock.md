# A rename is misled by a wrong clock that it shares with its node

State: open

**Found by** a model that read the code.

**How it showed.** Only in a test, with stand-ins for three nodes. One of them and the command were an hour ahead, and the command took points for expired that the majority keeps. It was not tried on real processes, which all had one clock.
By the code, the rename then leaves those points under the old name, or with a slow clock stops halfway. It erases nothing that it has not copied.

**Cause.** The command checks one node's clock against its own, which on that node's machine is the same clock. This is what remains of [rename_trusts_one_clock](rename_trusts_one_clock.md).

**Fix.** None was tried. No route gives the majority's time.

**Tests.** `TestAWrongClockThatTheCommandSharesDecidesNothing` is expected to fail.

**Cost.** None.
