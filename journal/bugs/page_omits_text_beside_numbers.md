# A panel left out one device's text without a word

State: fixed

**Found by** a model that tested the page, as a lead.

**How it showed.** With numbers from one device and text from another in the same field, the panel had only the first.

**Cause.** A selector gets timelines only if it matches no numbers.

**Fix.** The panel names the text that it leaves out, and the option that shows it.

**Tests.** The browser test "a panel names the text that it leaves out beside numbers", seen to fail.

**Cost.** A look-up for each selector and view, after the chart is drawn. A live refresh makes none, so text that starts later is named at the next change of view.
