# Padding took the blanks inside quotes

State: fixed

**Found by** a model that tested the fixes of import.

**How it showed.** With spaced headings or a padded row, the declared string `"  hi "` was stored as `hi`. Exit 0.

**Cause.** A row did not know which of its blanks were quoted.

**Fix.** It does, and keeps those.

**Tests.** `TestBlanksInsideQuotesAreNoPadding`, seen to fail.
