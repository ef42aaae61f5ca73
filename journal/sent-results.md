# A result is sent until the rule finds points for it

**Stands.** [docs/internals/rules.md](../docs/internals/rules.md#statistics-that-clients-send) has the design.

**Problem.** A rule erases its results whose points are gone, so it must know which are its own. The first record of that had three holes.
It [missed renamed results](bugs/renamed_statistics_are_erased.md), it missed writes in the second before a group had logged the rule, and it [kept too much](bugs/equal_sent_statistic_outlasts_its_points.md).

**Rule.** A result that was not worked out from its present source is sent, from the entry that brings it until a comparison finds points for it.

## Options

The losing ones were reasoned about, and not built.

| Question | Choice | What lost |
|---|---|---|
| What to store | The sent times, which most series lack | The rule's own times. That needs no announcement, but gives every series of results a record of about 150 bytes, and every write a look-up for each column |
| Writes before a group knows the rule | All groups log its output before it is stored, and an apply then checks again | Counting all present points as sent when a group logs a rule: after a restore, the statistics of deleted points would stay. A check in the leader's write path: a write would then need the registry's group |
| Which renamed results are sent | Those whose source the same rename does not bring | All of them: a device that is renamed while its rule is deleted would keep the statistics of points that are deleted next |
| When a window is taken back | In any comparison, and what becomes sent is compared | Only when something differs: that saved a read, and was the bug |

## Cost

Ordinary writes and charts do what they did. A step that compares results makes one more read of the record, which it made only for a difference. The step for a window that has just ended makes none.
An apply of new statistics takes one entry in each group, and lists their series twice.

A statistic that a client writes over the rule's own, in a window that has points, is now put right within seconds. It used to stay until those points or the rule changed.

## Left

A delete within seconds of a send may come before the comparison. The statistic then stays, as one whose window has no points.
A series keeps 1,024 sent spans apart. If a bulk load or a rename brings more empty stretches than that, some of the rule's own windows between them stay sent. Both err towards keeping a statistic.
