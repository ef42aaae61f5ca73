# Old figures, the wrong selector, and other small faults of the page

State: fixed
Covers: page_8, page_10, page_11

A tester (a model) whose part was the page found all but the last, which the page's fixer (a model) saw in the code. Each has a test in `misleading.test.ts`. The fixes cost nothing.

| How it showed | Cause | Fix |
|---|---|---|
| In Live, old figures stood beside a new chart while the aggregate was slow | The chart's arrival ended the whole panel's fade | Figures and counts fade until their own answer |
| Of two equal panels, the second got the text typed into the first | The edited panel was used again for the other | An edited panel is the last to be used again |
| A name with U+FFFD "cannot be read" | The selector's parser takes it for bad UTF-8 | The page escapes it, also in typed selectors |
| The status flickered to "1 of 3 failed" | Each retry counted from nothing | It counts the panels that show a failure |
| Changing the zone moved a link's range | Its wall times were read again in the new zone | They are written in UTC first |
| Two series had one name in the legend | Names were of label values alone | Equal names get their labels' names too |
| The largest float64 read "≈Infinity" | Rounding up overflowed | Such a value is rounded as text |
| A tab or newline in a title read "t" or "n" | Only the backslash was taken off | Escapes are decoded |
| An unfinished restore read "The cluster did not answer in time" | Every `unavailable` with no silent node did | The page names the restore |
