# Offsets that a layout spells out were still misread

State: fixed

**Found by** a model that tested the fix of [literal_offset_in_layout_moves_times](literal_offset_in_layout_moves_times.md).

**How it showed.** Under `20060102T1504+01`, March was still stored as January. That fix also took the `-00:00` of a daily file for an offset, and refused `UTC+8`.

**Cause.** It rewrote layouts by patterns, which were guesses.

**Fix.** No layout is rewritten. One that has a field twice, or a signed field outside a whole time of day, is refused. An offset that is mere text must be the one at which each row is read. In `T15-04`, the `04` stays the minutes.

**Tests.** `TestAnOffsetThatALayoutSpellsOutMovesNoTime`, seen to fail.

**Cost.** `+01:00` must be written `-07:00`. A layout that means to have a field twice, or a dash before only its seconds, is refused.
