# A replacement that was half sent to a paused node ended in a conflict

State: fixed

**Found by** a tester, a model.

**How it showed.** `import --replace` exited 1 with `conflict` in 2 of 3 runs, though nobody else wrote.

**Cause.** The second try began before the first had ended and been found incomplete. And a small body counts as sent once the kernel has it, so the repeat had a condition, which any seal breaks.

**Fix.** A try cuts off the body of the last one as it begins, and so knows at once whether that can have arrived. That alone made the script fail every time. So a group that has replaced nothing since the snapshot also waives a repeat's condition. At first any delete counted, which a tester showed as `unrelated_delete_fails_unsent_replacement`.

**Tests.** `TestATryThatIsOvertakenHalfSentCanNeverArrive`, and `TestAReplacementThatTheClientRepeatsErasesNoLaterWrite` with a delete and a seal between the tries, failed without the fix.

**Cost.** None.
