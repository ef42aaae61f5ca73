# A workbook's text lost its line breaks

State: fixed

**Found by** a model that tested import.

**How it showed.** Messages, tags and selectors were stored with single spaces for their line breaks and runs of spaces, with exit 0.

**Cause.** The reader folded every cell, for the sake of wrapped headings.

**Fix.** The loader takes text, names and tags as the sheet has them.

**Tests.** `TestOnlyASheetsHeadingsLoseTheirWhiteSpace`, seen to fail.

**Cost.** A tag with such white space names another series than it did in 0.6.0: the one that CSV gives.
