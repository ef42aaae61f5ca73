# A title gave a column another name each month

State: fixed

**Found by** a model that tested the fixes of import.

**How it showed.** Under `Site,North,Month,March`, a code beside its word went to `March Status`, and then to `April Status`. Exit 0.

**Cause.** Twins were joined with any row beside them, whatever they held.

**Fix.** That is [undone](twins_take_words_of_a_title.md).

**Tests.** `TestACodeAndItsWordShareTheirHeading`, seen to fail.

That fix and its tests have since given way to [a rule for names](../import-asks.md#names), which `TestAnOutageRenamesNoColumn` and `TestNamesFollowFromTheRowsOfHeadingsAlone` check.
