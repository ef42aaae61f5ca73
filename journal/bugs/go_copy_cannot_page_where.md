# The Go client's Copy could not page an aggregate with a condition

State: fixed

**Found by** a tester of 0.7.0, a model.

**How it showed.** Over the budget, `Copy` of a request with `Where` got `bad_request`, about a selector that the caller had not written.

**Cause.** Such a request must keep each device in one page. `Copy` replaced that choice with its option `Wide`, and so divided by name.

**Fix.** Either reason keeps devices whole. Reading on showed a second mistake: beside a field of text, the pages of a count would have asked for the type `all`, which `where` refuses.
The pager now knows that `Where` brings only numbers, unless the request asks for text.

**Test.** `TestPagesAddUpToTheWholeAnswerAtOneSnapshot` has both cases.

**Cost.** None.
