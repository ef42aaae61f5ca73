# A comment filled a table's empty cells

State: fixed
Covers: default_comment_invents_points

**Found by** a model that tested the fixes to import.

**How it showed.** `#default alarm limits: 10, 50, 90` stored 90 in each gap, with exit 0. No release had this.

**Cause.** The new reader of annotations took any such comment for one.

**Fix.** It counts only beside another annotation, or above typed headings.

**Test.** `TestAPlainCommentGivesNoDefaults`.

**Cost.** None.
