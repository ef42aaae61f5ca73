# On a starved host, healthy nodes refused a trickle of writes as overloaded

State: fixed
Covers: starved_host_gets_writes_refused

**Found by** a fixer, a model, whose part was overloads, with the history check's `deadlock-and-stop` on four nodes beside 8 or 24 busy loops.

**How it showed.** In 4 of 32 faults, a healthy node refused up to 76 small writes. It was getting about ten a second.

**Causes.** A build that logged each step of the door showed two.

- In three of the four, the deadlock was not the cause. Writes took 0.3 to 0.7 s for lack of cores, so the limit fell to three writes. The usual rate may pass the limit, but two of the nodes had just restarted and had none, and the third got a burst.
- In the fourth, the door never heard of the deadlock, while the other nodes did. It heard only if a probe found the replica of the called group halted, and only the oldest call is probed. A leader that hangs before it logs anything has nothing to apply, so it does not halt. A second trace showed both: calls to a halted node that were not probed, and probes that found nothing.

**Fix.** Some thirty small writes may pass the limit at any rate, until they queue for a second or one is refused. A call that hangs on a node whose pulses say that any replica has halted is an outage, and is always probed.

**A fault of that fix.** `TestLateMessagesAreNoOutage` stored 48 to 74 writes a second on six seeds, and 51 to 79 at 33e73bc. It wants 51.
The flood's first wave makes pings so late that nodes seem down, and so some gateways refuse nothing for seconds. Each time one of their writes was quick, they let in their twenty waiters at once, and all other writes waited for those nodes.
A write that has queued for a second, with over half a trickle in flight, ends the trickle for 10 s (`TestATrickleDoesNotResumeAfterAPileOfLateWrites`). Twelve seeds then stored 61 to 76.
We had suspected the echoes to silent leaders and the census at a node's start. On three traced seeds the echoes reported no outage, and the census was over in the first second.

**Wrong guesses.** That the deadlock explained them all. Presuming a usual rate after a restart would have left out the burst. Letting the trickle queue for 2 s made a real overload queue for 4.5 s.

**Tests.** `TestATrickleOnAStarvedHostIsNoOverload`, `TestATrickleThatQueuesIsShed` and `TestACallThatHangsOnAHaltedNodeIsAnOutage`. The same experiment then had no write refused in 56 faults. One write of 0.9 MB ran out of time and got `unavailable`, while a compiler also had those cores.

**Cost.** An overload of small but costly writes may queue for a second more before its first refusal. After a pile, a starved host has only its usual rate for 10 s. A gateway that shares no group with the halted node still depends on its probes.
