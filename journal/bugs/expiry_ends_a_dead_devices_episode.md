# An episode ends falsely once all of its device's points have expired

State: open

Covers: corrected_point_leaves_false_end, expiry_closes_alert_with_two_holds, expiry_ends_episode_of_long_hold

**Found by** a tester of [the fixes to such alerts](expired_alert_ends_wrongly.md), a model, on a real node. The causes are read from the code.

| How it shows | Cause |
|---|---|
| The device sends a late cold point, which is then corrected to a hot one. The episode keeps its end, though the alert is open. That fix brought this in | `closingOf` stores the end in the time that is in doubt, where `merged` erases nothing |
| One input holds forever and another has a hold. Expiry closes the alert, and stores an end | `hasExpired` goes by `longestHold`, which skips inputs that hold forever |
| The hold is longer than the retention. Expiry stores an end, while the alert stays open | `awaitLatePoints` gives an alert its `Until` whenever the rule has a hold |

**Fix.** None was tried. The first fix stays, since a late cold point is far more common than its correction, and ended the episode at a wrong time without it.
All three infer from what is left which values held when the points expired. An open alert should store, for each input, until when its last value holds.

**Leads, each seen once.** With two inputs that have both expired, a cold point of one closes the alert, and the episode gets no end. A dead device that returns hot gets an end, and its start only after `for`.

**Test.** `TestExpiryEndsNoEpisodeOfADeadDevice` has all three as expected failures, each beside a run with no expiry.
