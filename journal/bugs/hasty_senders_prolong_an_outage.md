# Senders that repeat at once keep a cluster from recovering

State: fixed

**Found by** a tester of release 0.7.0, at full size. Its senders gave up after 2 s and repeated after 0.1 s. Three minutes after a power cut of 5 s, the cluster had not recovered.

**Reproduced** on three nodes of one core each, at 40% of those: 1,300 posts a second of 1,440 points, each repeated by itself until it is stored. All were killed for 5 s.

| | Before | After |
|---|---|---|
| First write stored after the start | 10 s | 6 s |
| Refusals a second, at most | 27,000 | 11,600 |
| Usual waits after the start | Never. From 17 s on the generator also lacked descriptors | 19 s; 10 s in a second run |
| Slowest `/health` of each 2 s, once the nodes ran | 80 to 330 ms, and then timeouts | Under 150 ms |

The old program was run once. All ran in minutes in which the host withheld little. At 800 posts a second both recovered, in 9 s.

**Cause.** The suspects were the kept writes of senders that had left, but the node that was watched kept only 141. The cost was in the refusals. Each write that is owed came back every quarter of a second, and a refusal costs about a fifth of storing.
They first slowed the replay of the logs, so that more was owed. Then they made writes slow, the line took that for a queue and let fewer in, and so it refused more.

**Fix.**

- After an outage, and for as long as refusals are then over three times what is stored, they are answered later, after up to 0.9 s. This is what ends the overload. A flood with no outage is refused as promptly as before.
- A post whose sender has left gives way to those that wait, and equal ones are kept once. In a model of the cluster that takes the recovery from 6.6 s to 5.1 s. It uses memory of its own, so that no more are dropped.

Taking young posts first while senders leave gained nothing in that model, and was removed.

**Cost.** In such a storm a sender holds its connection four times as long, and the node its body. Kept writes may take half as much memory again.

**Limit.** Each write that is owed still comes once a second. So a cluster recovers only if that many refusals leave it more than its load: at a third of its cores, after about ten seconds' worth. Past that, senders must back off.
With 2,200 smaller posts a second, recovery took 8 s where it had taken 13. Another such run did not recover: the host withheld a quarter of the cores just after the start, and the generator then passed its 20,000 descriptors.

**Tests.** `TestHastySendersDoNotProlongAnOutage`, `TestAWriteWhoseSenderHasLeftGivesWayToThoseThatWait` and `TestEqualWritesAreKeptOnceAndWithTheLatestArrival`.
