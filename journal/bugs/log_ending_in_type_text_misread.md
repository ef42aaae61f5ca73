# A log headed `type,text` was split as an export is

State: fixed
Covers: log_ending_in_type_text_misread

**Found by** a model that tested the fixes to import.

**How it showed.** With a space after each comma, its strings gained quotes. No release had this.

**Cause.** Those two headings alone made the reader keep spaces and CRs.

**Fix.** It also asks for `value`, and for `name` or `series`.

**Test.** `TestALogWithTypeAndTextIsNoExport`.

**Cost.** None.
