package machine

import "runtime"

// Cores is how many cores the process was given, by the machine or by its container.
var Cores = runtime.GOMAXPROCS(0)

// UseCores runs Go code on a few more threads than cores. Go reads the network only when a thread has nothing
// else to do, or every 10 ms, and has no priorities. With all threads busy on queries, each hop of a write would
// wait behind them. A spare thread sleeps in the kernel, which runs it as soon as a message arrives.
func UseCores(cores int) { runtime.GOMAXPROCS(cores + max(2, cores/8)) }
