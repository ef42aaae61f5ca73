# The page lost track of the series that was singled out

State: fixed
Covers: page_4, page_5, page_6

A tester (a model) whose part was the page found these. Each has a test in `misleading.test.ts` that failed before. The fixes cost nothing.

| How it showed | Cause | Fix |
|---|---|---|
| Zoomed into its outage, the series gave way to all the others, also in the CSV | The choice was read as a place among the lines shown, and no place meant no choice | It is read as a selector. The panel names it, and says that there are no points |
| A double-click changed the choice | Both of its clicks toggled it | The second click undoes the first, before the zoom adds to the history |
| A long legend scrolled to its bottom | It subtracted two offsets that count from different ancestors | It subtracts places on screen |
