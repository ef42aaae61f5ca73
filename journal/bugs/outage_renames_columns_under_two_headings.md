# An outage gave columns the names of others

State: fixed

**Found by** a model that tested import.

**How it showed.** Under captions such as `T1` and `T2`, a turbine that was out as a file began lost its prefix, or gave it to its neighbour. Of two columns headed `power`, the second took the series of a first that said only `fault`. All exited with 0.

**Cause.** Captions were carried and joined only over columns with a number in the first 500 rows. Repeated headings were numbered apart for text and for values.

**Fix.** Captions are carried over every headed column. A column is joined if it repeats the heading of one with numbers, or turns out to hold values. Repeated headings are numbered once, whatever they hold.

**Tests.** `TestAnOutageRenamesNoColumn`, seen to fail.

**Cost.** A column of text that repeats the heading of one of numbers, or the reverse, now has a name like `power (column 3)`.
