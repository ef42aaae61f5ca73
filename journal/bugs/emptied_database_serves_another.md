# SQL serves another database once the named one is empty

State: fixed

**Found by** a reader of the code, and shown by the tester of clients.

**How it showed.** A connection to `test` got the rows of `plant` after all of `test` was deleted.

**Cause.** Each statement chose its database anew, and an unknown name stands for the only one.

**Fix.** A connection that has seen its database keeps to it. A new connection still cannot tell an emptied name from one that never existed, and gets the only database, as the reference says.

**Test.** `TestAnotherDatabaseNeverStandsInForAnEmptiedOne`.
