# Large posts whose senders had left were lost uncounted

State: fixed

**Found by** a tester of release 0.6.0.

**How it showed.** In an outage, 19 of 24 posts of 3 MB found no memory, and were logged as ordinary 503s.

**Cause.** The node asked whether the sender had left while the close still lay behind unread bytes.

**Fix.** Before it answers such a 503, the node reads the body to its end, and only then asks. Waiting 30 s for memory whenever it cannot tell would store more of them, but would hold back the early refusal of every large write in an overload.

**Tests.** `TestAWriteThatFailsBeforeItsSenderCanLeaveIsCounted`, seen to fail.

**Cost.** Such a 503 comes 100 ms after the body's end, and no longer during it.
