# A layout that ends in +01:00 put every row in January

State: fixed

**Found by** a model that tested the fix of [declared_layout_still_misread](declared_layout_still_misread.md).

**How it showed.** Under `2006-01-02 15:04:05+01:00`, March was stored as January, with exit 0. A literal `+00:00` lost to `--timezone`. 0.6.0 had this with `--time-format`.

**Cause.** Package time knows only `-07` as an offset, and takes other digits for fields or for text.

**Fix.** Such a layout is refused unless it gives right times, in a flag, a mapping or a declaration. Rewriting it [failed](layout_offsets_still_misread.md).

**Tests.** `TestAnOffsetThatALayoutSpellsOutMovesNoTime`, seen to fail.

**Cost.** None.
