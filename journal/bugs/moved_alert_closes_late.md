# An alert stays listed after its device has moved

State: fixed

**Found by** the independent history check, on real nodes. No release has rules.

**How it showed.** A device moved, and its former group changed leaders twice. Its alert ended, and was listed for 29 s more.

**Cause.** The giver lists an alert until it has handed that over, and did so only 15 s after its last change of leader.

**Fix.** Only marks wait for that. The taker repeats each end for 15 s after a hand-over, as the giver's former leader may yet tell Alertmanager otherwise.

**Test.** `TestAnAlertClosesOnTimeWhileItsFormerGroupKeepsChangingLeaders`.
