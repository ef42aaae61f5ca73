# A click on an alert showed another device's episodes too

State: fixed

**Found by** a tester, a model, in Chromium.

**How it showed.** One device had all the labels of another, and one more. The shorter one's alert showed both timelines, with their totals added.

**Cause.** The selector of episodes did not rule out further labels, as those of the fields did.

**Fix.** It rules out every label that a like device or its episodes have.

**Tests.** `alerting.test.ts`.

**Cost.** One look-up for each click.
