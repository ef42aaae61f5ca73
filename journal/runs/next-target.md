# Ten million series on eighteen machines

**The question.** `wholejob --size next` needs 144 cores for its nodes, so one host can run only a sixth of it. At 3% of its load, on six nodes of one core, every class had a p99 of at most 210 ms, also with a zone lost, and nothing failed.
That run has no cells, which need twelve nodes. Do cells, the control group and the tick hold with 10 million series and a burst on one farm, and with six nodes lost at once?
