# A rename judged retention by one node's clock

State: fixed

**Found by** a tester, a model..

**How it showed.** With one slow clock of three, a rename into a shorter rule stopped halfway. With a fast one, it took a short series for expired, and exited 0.

**Cause.** It asked its gateway for the time, while groups go by a majority.

**Fix.** Where a rule expires points, the command's own clock must agree within five minutes. No route gives the majority's time, so a command that runs on the very machine whose clock is wrong is [still misled](rename_shares_wrong_clock.md). It loses nothing.

**Tests.** `TestOneWrongClockDecidesNothing`, under the mutant `rename-two-clocks`.

**Cost.** A wrong clock on the operator's machine stops a rename.
