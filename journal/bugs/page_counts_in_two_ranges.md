# A live formula left out "-1" points

State: fixed

**Found by** a tester, a model, in Chromium.

**How it showed.** A formula over the last hour of points a second apart now and then asked about a hold, with a negative count and nothing to choose.

**Cause.** The second count took `now` from the `Date` header of the first, which has only whole seconds.

**Fix.** It takes the range from the first answer's body.

**Tests.** `levels.test.ts`.

**Cost.** None.
