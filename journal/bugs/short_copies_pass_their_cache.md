# Copies of short runs take more than their cache may

State: fixed

**Found by** a developer, a model, who asked the heap what each of the soak's growing parts takes.

**How it showed.** A cache of runs with a limit of 4 MiB took 7.2 when its runs had one point each. Runs of 3,000 points kept to the limit.

**Cause.** A copy counted as its bytes and 384 more. With its open file, its key and the cache's lists, it takes about 900 more.

**Fix.** It counts as 1,024 more.

**Test.** `TestCopiesOfEverNewFilesLevelOffInTheHeap`.
