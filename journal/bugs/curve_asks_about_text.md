# A power curve asked for a hold because of its field's text

State: fixed

**Found by** a model that tested release 0.7.0 before it came out.

**How it showed.** `power` and `wind` were always written together, but for one `power="Bad"`. The curve said that it left a point out, and asked how long `wind` holds.

**Cause.** The page counts a curve's points with and without holds. An aggregate of only `count` now brings a field's text too.

**Fix.** It counts only numbers.

**Tests.** "a curve does not ask about its field's text", in the page's `asking.test.ts`.
