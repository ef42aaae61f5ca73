# A formula failed on a panel that listed both its inputs

State: fixed

**Found by** a tester, a model.

**How it showed.** The panel said "give the formula a name of its own".

**Cause.** Each selector became an item, and two picked the same device.

**Fix.** The page looks up the devices of several selectors, and asks for each once.

**Tests.** `comparing.test.ts`, with equal, nested and overlapping selectors.

**Cost.** A look-up for each selector of such a panel.
