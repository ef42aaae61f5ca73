# Where the time goes
Status: current.

**The question.** One host cannot hold the lean target's 32 cores of nodes beside its generators, nor a fifth of the large target. At full size, on separate disks and links, what do dashboards wait for, how far is that from the hardware's limit, and what gives first?
