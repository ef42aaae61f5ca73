# A rename judged retention by one node's clock

State: fixed

**Found by** a tester, a model..

**How it showed.** With one slow clock of three, a rename into a shorter rule stopped halfway. With a fast one, it took a short series for expired, and exited 0.

**Cause.** It asked its gateway for the time, while groups go by a majority.

**Fix.** At first the command's own clock had to agree within five minutes, which [did not always help](rename_shares_wrong_clock.md). Now it reads none.

**Tests.** `TestAWrongClockThatTheCommandSharesDecidesNothing`.

**Cost.** None.
