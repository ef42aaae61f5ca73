# A live page went by a hold that had been unset

State: fixed

**Found by** a model that tested release 0.7.0 before it came out.

**How it showed.** For up to a minute after `field unset`, a live formula named the old hold, while its line had no limit.

**Cause.** The page read the stored holds once a minute, and the cluster applies them as they are.

**Fix.** A view with a formula, a curve or a timeline reads them at each refresh.

**Tests.** "a live formula follows a hold that someone else changes", in the page's `asking.test.ts`.
