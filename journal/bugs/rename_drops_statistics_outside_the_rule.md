# A rename out of a rule's reach lost its statistics

State: fixed

**Found by** a tester of the operator's tools, a model.

**How it showed.** A rule read one site, which was then renamed. The command exited with 0, and 11,200 of 14,000 statistics were gone. No rule stored them under the new name.

**Cause.** Points that expire move first. Between the steps the rule took them for deleted, and erased the old name's statistics before their turn had come.

**Fix.** A result that no rule would work out again moves before its points, and before the results that it rests on. Episodes always do. Each run asks the cluster for that order, so it holds after an interruption too.
Other statistics still move after their points. Under the new name a rule could otherwise erase them as having none, and the points could expire before they came. The plan takes one more request for each 100 series.

**Not chosen.** Rules could leave the old names alone while a rename is unfinished. If they kept their marks, expiry would wait for the rename, which itself waits for expiry. If they dropped them, an interrupted rename would miss deletes and late points.

**Test.** `TestARenameOutOfTheRulesReachTakesAllTheirResults`.
