# After a move, the repeat of a delete drops later posts

State: open

**Found by** a tester of fixes, a model..

**How it showed.** A delete with an ID was cut short, and devices changed groups. Senders that do not wait then posted to a paused node. The repeat dropped 60 of 60 posts, of devices that it had erased long before. They were counted.

**Cause.** A move rewinds the delete, so its repeat's onset also names the devices that it passes over. This is what remains of [repeated_delete_drops_later_post](repeated_delete_drops_later_post.md).

**Fix.** None has been tried.

**Tests.** `TestAfterAMoveTheRepeatOfADeleteKeepsOutNoPostOfADeviceThatWasDone` is expected to fail.

**Cost.** None.
