# An admin token that differs from another only by a blank

State: fixed

**Found by** a reader of the code, and shown by the tester of the operator's tools.

**How it showed.** A node started with an admin token that was its read token after a space. A reader who put a space before its password could then delete.

**Cause.** The check that tokens differ compared bytes, and only a token file refused blanks.

**Fix.** No token may begin or end with a blank, wherever it comes from.

**Test.** The case "spaced admin token" in `internal/node/server/config_test.go`.
