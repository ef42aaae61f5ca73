# A query from a half-closed connection got `unavailable`

State: fixed

**Found by** a tester who sent a chart as `nc -N` does.

**Cause.** The end of the client's input cancelled the query, and the error was worded as an outage.

**Fix.** A close right after the request [cancels nothing](../outbox.md#half-closed-queries). A later one ends the query with a 400 that names the cause.

**Tests.** `TestAHalfClosedQueryIsAnswered` and `TestAQueryThatIsGivenUpEndsAndBlamesNoNode`.
