# A singled-out line emptied a board

State: fixed

**Found by** a tester, a model.

**How it showed.** A shared link to another turbine said "No points in this range", with a script error.

**Cause.** The link's variable kept the board's `only`. And the legend took its digits from a scale, which a blank chart lacks.

**Fix.** A link that changes a variable drops `only`, as the variable's box does. The legend needs no scale.

**Tests.** Two in `comparing.test.ts`.

**Cost.** None.
