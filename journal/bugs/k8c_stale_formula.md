# Import stores a formula's stale result

State: assumption
Covers: K8c

**Found by** the project's own records.

**How it showed.** A workbook whose saved result no longer fits its cells imports that result with exit 0.

**Cause.** Import reads results and does not calculate.

**Fix.** A workbook that says it was saved without calculating (`calcMode="manual"` with `calcOnSave="0"`, or `calcCompleted="0"`) stops the import.

**Assumption.** A program that changes a cell and keeps the old result leaves no trace. Only calculating as Excel does would show it, so import believes the result, and its report says that the sheet has formulas.

**Test.** `TestFormulasThatAreNotUpToDate` checks both parts.

**Cost.** Such workbooks must be calculated, or the column skipped.
