# `status` was green over groups of one replica

State: fixed
Covers: green_with_one_replica

**Found by** a model that tested operators' tools.

**How it showed.** One node grew to three. All were ready and `status` exited with 0 while 15 of 17 groups had one replica. The first disk was then lost, and an acknowledged write with it.

**Cause.** `status` compared a group with its layout, which gains one replica at a time. It also counted learners, for which no write waits.

**Fix.** It counts voters that have caught up, against three or the number of members. A node is not ready for the first time while a group has too few voters and it is none of them.

**Test.** `TestGreenMeansThreeVoters`. The mutant `green-learner` shows that the number alone was not enough.

**Cost.** The second and third node are ready some seconds later.
