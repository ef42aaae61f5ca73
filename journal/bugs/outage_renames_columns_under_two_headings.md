# An outage gave columns the names of others

State: fixed

**Found by** a model that tested import.

**How it showed.** Under captions such as `T1` and `T2`, a turbine that was out as a file began lost its prefix, or gave it to its neighbour. Of two columns headed `power`, the second took the series of a first that said only `fault`. All exited with 0.

**Cause.** Captions were carried and joined only over columns with a number in the first 500 rows. Repeated headings were numbered apart for text and for values.

**Fix.** The file is refused if numbers in its empty columns, or in place of a twin's words, would change a name. So is one heading over numbers and over words. A column whose values begin late is joined too. Joining twins whatever they hold was tried first, and [renamed sound files](twins_take_words_of_a_title.md).

**Tests.** `TestAnOutageRenamesNoColumn`, seen to fail.

**Cost.** Such a file needs a mapping, which a sound one gives.
