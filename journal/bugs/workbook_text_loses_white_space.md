# A workbook's text lost its line breaks

State: fixed

**Found by** a model that tested import.

**How it showed.** Messages, tags and selectors were stored with single spaces for their line breaks and runs of spaces, with exit 0.

**Cause.** The reader folded every cell, for the sake of wrapped headings.

**Fix.** The loader takes text, and an export's labels, as the sheet has them. Other [names and tags stay folded](workbook_tags_change_series.md).

**Tests.** `TestASheetsTextAndSelectorsKeepTheirWhiteSpace`, seen to fail.
