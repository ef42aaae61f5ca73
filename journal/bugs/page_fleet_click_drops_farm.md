# A click in Fleet removed the farm from a comparison

State: fixed

**Found by** a tester, a model.

**How it showed.** Panels of a turbine and of its farm both became the clicked turbine. A band stayed with the old site.

**Cause.** A new variable was added to every selector that lacked its label, and took its first value only from the panels' own selectors.

**Fix.** A selector is not narrowed if a part of it is named beside it. A band can give a variable its first value.

**Tests.** Two in `comparing.test.ts`.

**Cost.** None.
