# The code of one device and the word of another share a field

State: fixed

**Found by** the model that fixed [twins_take_words_of_a_title](twins_take_words_of_a_title.md).

**How it showed.** Under `T1,T2` and `status,status`, with no other heading twice, both columns go to `status` if one has numbers and the other only words. Exit 0. If the first of such a pair is empty, the words of the second go to a numbered name, with a note, though they may belong to the first's field.

**Cause.** The file has the shape of one with a status as a code and as a word, under a title or over units.

**Fix.** The exception for `status` is gone: one heading over numbers and over words always needs a mapping, which may give both one name. Without a mapping the second column is thus never stored in the first one's field, in any month.

**Tests.** `TestTheCodeOfOneDeviceAndTheWordOfAnotherStayApart` and `TestACodeAndItsWordShareTheirHeading`, seen to fail.

**Cost.** A status as a code and as a word under one heading needs a mapping. 0.6.0 loads it.

That fix and its tests have since given way to [a rule for names](../import-asks.md#names), which `TestAnOutageRenamesNoColumn` and `TestNamesFollowFromTheRowsOfHeadingsAlone` check.
