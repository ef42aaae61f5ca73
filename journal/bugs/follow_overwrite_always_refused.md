# Two fixes together refused every `standby follow --overwrite`

State: fixed

**Found by** a tester of fixes, a model, and by CI.

**How it showed.** The command got 400, as `era` was not known. No release had this.

**Cause.** One fix added that parameter while [another](delete_ignores_query_string.md) listed the known ones.

**Fix.** It is in the list.

**Tests.** `TestAnOrderThatIsReadAfterAPromotionIsRefused` and two others failed.

**Cost.** None.
