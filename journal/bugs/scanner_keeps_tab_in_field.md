# One sender's key moved another's points to a different series

State: fixed

**Found by** a tester of release 0.6.0.

**How it showed.** After anyone had written a key that begins with a tab, lines with a tab before their first field were stored under that key.

**Cause.** The plain parser skips blanks before the first field. The scanner looked those bytes up in a table of keys that outlives requests.

**Fix.** The table holds only keys that mean the same wherever they stand, so none that begins with a blank. The scanner stops at any key that the table lacks. A check in the assembly would have cost every line, and stated the rule twice.

**Tests.** `FuzzALineMeansTheSameAfterAnyRequest` compares a scanner that has read other requests with a new plain parser. Its seed with a tab was seen to fail.

**Cost.** None for other keys.
