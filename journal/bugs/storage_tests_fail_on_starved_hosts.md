# Tests of merges and of the page cache fail on starved hosts

State: fixed

**Found by** CI, now and then. Both faults were in the tests.

**Merges on each holder.** A holder that takes 500 ms longer than the quickest is stopped, and copies the files. The tests counted who had merged, on a real clock, so a holder that got no CPU changed the counts.
They now run on a clock that moves only when nothing can run, and on files in memory. Their checks are the same.

**The page cache.** Two tests wrote a file, and took it to stay cached. A loop of `cachestat` calls showed the kernel evicting 2 MiB of such a file within seconds, with 87 GB free, as the machine reclaims idle pages ahead of need.
The pager then rightly read from the disk. The tests now look again after a failure, and repeat it on a new file only if pages have gone. Our first guess, a count that the kernel cuts short, came once in 50,000 calls and never twice in a row.
