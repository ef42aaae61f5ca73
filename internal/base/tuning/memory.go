package tuning

// The ceilings of Queries and Writes are for a node whose store is not full. What they may hold follows the heap.
const (
	// SpareShare divides the heap's spare room into what queries, or writes, may take more. There are two of them,
	// and each causes copies on other nodes and in transit.
	SpareShare = 3
	// LeastShare divides a ceiling into what may always be held.
	LeastShare = 4
)

// Shares divides a node's --memory.
type Shares struct {
	Heads   int64 // unsealed points. Together with the index of series they may take twice this
	Copies  int64 // a gateway's copies of popular runs and heads
	Queries int64 // at most: plans and answers
	Writes  int64 // at most: bodies of requests, and what they are parsed into
	Buffers int64 // free ones, kept for reuse
	Tasks   int64 // at most: the scratch memory of tasks that wait for the disk
	Tables  int64 // at most: the kernel's page tables for mapped files
	Scans   int   // groups whose series may be listed at once
	Spare   Spare // may be nil
}

// Spare returns how much more the heap could hold at the latest garbage collection, which may be negative. behind says
// that a collection is running and has fallen behind, so that nothing large may start.
type Spare func() (bytes int64, behind bool)

// Heap returns the size that the garbage collector keeps a node within, and how much of that may be live. The rest of
// --memory is for what is allocated while a collection runs, and the rest of the heap for garbage and free spans.
func Heap(memory int64) (limit, live int64) {
	limit = memory - max(memory/10, 68<<20)
	return limit, limit * 3 / 4
}

// Split returns the shares of so many bytes. With Queries and Writes at their least they add up to three quarters.
func Split(memory int64) Shares {
	const fixed = 96 << 20 // for the runtime, and for one request of the largest size beside a full store
	return Shares{
		Heads:   (memory - fixed) / 4,
		Copies:  max(0, memory/8-fixed/3),
		Queries: max(memory*5/24, min(memory/4, 128<<20)),
		Writes:  memory / 5,
		Tasks:   memory / 32,
		Tables:  memory / 32,
		Scans:   int(max(1, memory>>29)),
		Buffers: min(memory/16, 64<<20),
	}
}
