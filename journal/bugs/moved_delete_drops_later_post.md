# After a move, the repeat of a delete drops later posts

State: fixed

**Found by** a tester of fixes, a model.

**How it showed.** A delete with an ID was cut short, and devices changed groups. Senders that do not wait then posted to a paused node. The repeat dropped 60 of 60 posts, of devices that it had erased long before. They were counted.

**Cause.** A move rewinds the delete, so its repeat's onset also names the devices that it passes over. This is what remains of [repeated_delete_drops_later_post](repeated_delete_drops_later_post.md).

**Fix.** An onset also lists the devices that its delete passes over, and has not reached those. The onset of the earlier call still keeps their earlier posts out, so the later one never stands for it.

**Tests.** `TestAfterAMoveTheRepeatOfADeleteKeepsOutNoPostOfADeviceThatWasDone` and `TestADeleteThatPassesOverADeviceStandsForNoneThatErasedIt`, under `bars-passed-over*`.

**Cost.** Such an onset takes a map of the homes for each group that the delete had visited, so it fills the record sooner.
