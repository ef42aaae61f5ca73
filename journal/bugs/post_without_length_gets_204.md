# A post with no length got 204, and stored nothing

State: fixed

**Found by** a tester of release 0.6.0.

**How it showed.** Posts over HTTP/1.0 with a chunked body, or with no `Content-Length`, were acknowledged.

**Cause.** net/http takes such a body for empty, also over HTTP/1.1 if no header frames it.

**Fix.** `checkLength` answers 411 where requests are routed. A seal and `/query` are left out, because `curl -X POST` with no body states no length, and both are used so.

**Tests.** `TestAPostOfNoStatedLengthIsRefused` goes through every route, and was seen to fail.

**Cost.** `curl -X POST` to `/write` with no body at all now gets 411.
