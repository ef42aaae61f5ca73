# An election in a rename gives an alert on recently expired points a later start

State: open

**Found by** the author of [the fix for older points](rename_leaves_a_dead_devices_alert.md), a model, and shown in the simulation.

**How it showed.** Points were kept for a minute, and those of a hot device had expired. Its leader was killed during a rename. Under the new name the alert began at the last point, and not where its episode did.

**Cause.** A new leader learns of renamed devices from their marks. Each round clears those within its live span, which is five minutes, or an hour for an alert with a hold.
By the code, a silence whose last point is that recent and has expired may not open either.

**What failed.** A new leader had every such alert with a hold look for its start again. That passed this test, but outside a rename it moved a right start to a later time, in `TestAnAlertWaitsForLatePointsUnderAShortRetention`. It was undone.

**Test.** `TestAnAlertOnRecentLostPointsFollowsARenameAcrossAChangeOfLeader`, which is expected to fail.
