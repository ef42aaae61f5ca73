# The list of fields panicked on a node that was not running

State: fixed

**Found by** a tester of 0.7.0, a model.

**How it showed.** On a node whose disk had failed, or that had yet to join, `GET /api/v1/fields` closed the connection and logged a stack trace.

**Cause.** The backend that stands in for such a node had no function for fields.

**Fix.** It refuses that request with 503, as it does the others. The API's other optional parts were read too, and each is checked before its use.

**Test.** `TestNodeComesBackWhenItsDiskDoes` now asks the failed node for each kind of list.

**Cost.** None.
