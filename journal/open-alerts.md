# A lack of evidence closes no alert

**Stands.** [docs/internals/rules.md](../docs/internals/rules.md#alerts) has the design. This is why.

## The problem

Testers showed twelve ways in which an alert [closed without a cause](bugs/alerts_close_without_cause.md), [never closed](bugs/alert_close_is_lost.md) or [paged wrongly](bugs/pages_missed_or_false.md).
Each round worked out from nothing whether an alert should be open, so whatever took evidence away closed it: a hold, expiry, or outages that another leader had counted.

## Choices

The options that lost were reasoned about, and not built.

| Question | Choice | What lost |
|---|---|---|
| Whether a point or a hold ended a condition | Ask again with each hold an hour longer | Whether a point lies at the span's end: inputs that are sent together have one just where another's hold runs out. Asking with no holds: under `OR`, a value of last year keeps the alert open |
| Which changes are live | The last hour's, for a rule with holds | The last five minutes', as for others: each point of a late device would put its alert's start in doubt, and a round would read back to it |
| A silence in another group | Its length is enough once it is open or stored | Handing outages over with each device: elections and restores would still need a rule of their own |
| Expiry or a delete | The lost spans that no delete has named | The spared value: a dead device loses it. A flag that deletes set: it would have to move with the device |
| Which values held when a device died | The entry that takes a spared value puts it in the series' record of lost spans, which deletes, moves, renames and backups already handle | Keeping it spared: a reader's alert would change what others get from `states`. Keeping it in the watch: backups lack that. Storing only until when it holds: `a > b` needs `b` to judge a late `a`. Inferring it from lost times, which was built first and gave [three wrong answers](bugs/expiry_ends_a_dead_devices_episode.md) |
| Alerts after a restore | Stored episodes with no end | Watches in backups: those of earlier releases lack them, and a standby would have to follow them |
| Which series are rules' output | The claims that each group logs before a rule is stored | A list in the alert's selector: new statistics would page in the second before every group had it |
| Labels that Alertmanager refuses | The old spelling, and `_device` | An escape for each character: routes on `wind_farm` would stop matching |
| A close that is repeated while its device moves | It moves too | Leaving it with the giver, whose repeats would end the next alert of that device |

## What it costs

- An alert that waits for late points takes a second `states` query each round, over the new times only.
- A close stays in its group's state for five minutes, and is posted about 35 times. Each post opens a connection.
- A group's first round of a rule asks for each device's last episode. A rule of silence that begins anew reads the points between its first and last episodes.
- A recorded value takes 48 bytes and its text, and every record of lost spans 8 more in memory and one on disk. While such a value holds, a round asks one query for each input in place of one in all, and one for the inputs' next points.
- A group's first round of a rule makes two more calls for each 512 devices that have no episode.
- The series of a dead device stay in the index while its alert is open.

## Left

- A backup does not show an alert that was only waiting for late points. The restored cluster opens it only if the newest point is still under an hour old. Otherwise Alertmanager drops it after 24 hours.
- An Alertmanager whose clock is over five minutes behind takes no close.
