# Large posts whose senders had left waited for each other's memory

State: fixed

**Found by** [the closing checks of 0.6.1](../runs/closing-checks-0.6.1.md), where 10 of 24 posts were neither stored nor counted within 50 s on full cores.

**How it showed.** We ran that script on one core beside 16 busy loops. The cluster was sound again after 7 s, yet the posts ended in waves 30 s apart, nearly all as `dropped`. After 73 s, 4 were stored, 14 counted and 6 still waiting. So they were counted late, and lost for no good reason.

**Cause.** A large post takes its memory as it is parsed. On crowded cores many were half parsed at once, and each needed more than the others left. A refusal ends that for a sender that waits. One that has left kept its memory, and asked again for 30 s.

**Fix.** One such post at a time may pass its share, as a bulk write may.

**Tests.** `TestWritesWhoseSendersLeftDoNotWaitForEachOthersMemory`.

**Cost.** A bulk write that needs to pass its share may wait for such a post.
