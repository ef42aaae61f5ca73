# A gateway stayed overloaded while others kept the cores full

State: fixed

**Found by** the project's check, with losses of power on four full cores.

**How it showed.** After a power cut, one gateway refused half of its charts as `overloaded` for 24 s. The others had answered all of theirs after five.

**Cause.** A calm class may meet queues of 800 ms, and an overloaded one of at most 250. Where writes and repairs keep the queues between those two, a class that is once refused cuts its limit for nothing, since the queues are not its own.
The least limit should still let in dozens of small charts. But a query weighs at least the time of its messages, so it let in one. That answered fewer than came, and the debt was never repaid.

We first looked for an estimate that stays high without new samples, and found none. A build that logged each refusal showed the state, on two cores: one or two charts of 1 to 6 ms in flight, each weighing 150 to 700 ms, for up to 18 s. Release 0.6.1 has the same rules.

**Fix.** A request also starts if its class cannot be why messages are slow (`isBlameless`). The work in flight is then under half of the time that one request's messages take, all gateways together would run at most 64, the node is not starved, and one of the last two was answered within 800 ms.

**What failed.** Allowing a quarter of the queue that requests have met also passed the new test. But in a real flood that queue is long too, and `TestFloods` and `TestAFloodOfLongChartsDoesNotHoldUpAnotherClientsLongOnes` failed on their bystanders.
Without the exception for starved nodes, 112 to 232 requests of a flood that fills the cores with messages failed late, on eight seeds. With it 41 to 142 do, and before it was 41 to 79.

**Test.** `TestAnOverloadEndsThoughOthersKeepTheCoresFull`. Without the fix, 21 of its 30 loads were still refused 4 s after the jam.

**Cost.** A flood of small queries on a starved host may keep up to 64 of a class in flight. A cluster of over 64 nodes gains nothing, and a gateway that needs more than its share of those 64 can still stay overloaded.
