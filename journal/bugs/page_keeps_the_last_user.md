# The last user's devices and alerts outlasted a sign-out

State: fixed

**Found by** a tester, a model, in Chromium.

**How it showed.** After a sign-in for another site, a variable still suggested the first user's turbines, and their alerts stayed until the next answer.

**Cause.** Each part of the page had to forget by itself, and two did not.

**Fix.** Signing out clears the page's storage and loads it afresh, at the link that was open before the sign-in. So no part can be missed, and panels that the user opened go too.
A token that is refused causes no reload, which would lose a save that waits for the new one. The alerts and the suggestions are cleared then.

**Tests.** `alerting.test.ts` and `firefox.test.ts`.

**Cost.** A view that was not saved is gone after a sign-out, but for the browser's history.
