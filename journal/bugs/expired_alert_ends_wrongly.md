# An alert that had outlasted its points ended wrongly

State: fixed

Covers: hot_point_closes_expired_alert, late_point_ends_episode_late, delete_leaves_episode_open, short_retention_spoils_episodes

**Found by** a tester of rules, a model. No release had it.

| How it showed | Cause | Fix |
|---|---|---|
| A dead turbine returned still hot, and that closed its alert | Lost points counted only while the device had no others | They count up to its first new one |
| A late cold point ended the episode `for` too late | The end was put where the doubt ended | It is where the condition is known not to hold |
| A delete closed the alert, and its episode never ended | The delete's marks were to see to that, but the start was final | The round that closes the alert stores the end |
| Under a retention of seconds, elections left false ends just after the last lost point | A round that went over lost time again took a spared value for the start of a span | It takes the stored start, as it does for a span from before its time |

**Test.** `TestAnAlertThatHasOutlastedItsPointsEndsAsItWouldHave`, and `TestElectionsUnderAShortRetentionEndNoEpisodeEarly` for the last.
