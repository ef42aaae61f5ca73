# The page drew a formula while its condition was false

State: fixed

**Found by** a tester, a model.

**How it showed.** `bearing - ambient` where `mode = 'RUN'` ran on across a stop of 48 minutes, and across a whole chart that lay within it.

**Cause.** The page guessed a derived line's breaks from its spacing, as it does a sensor's.

**Fix.** It asks for the states of the formula times zero, which are the spans in which it holds, and joins points only within one. If that fails, it joins no gap and says so.

**Tests.** `holding.test.ts`, by each method and setting of gaps.

**Cost.** One more scan for each formula's panel. A formula within two steps or four bytes of its limit is drawn unjoined.
