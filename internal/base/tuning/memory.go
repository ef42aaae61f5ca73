package tuning

// The ceilings of Queries and Writes are for a node whose store is not full. What they may hold follows the heap.
const (
	// SpareShare divides the heap's spare room into what queries, or writes, may take more. There are two of them,
	// and each causes copies on other nodes and in transit.
	SpareShare = 3
	// LeastShare divides a ceiling into what may always be held.
	LeastShare = 4
)

// Overdraft returns how far past the heap's spare room one request of a share with some ceiling may go. On the smallest
// node that takes what is live to the heap's limit.
func Overdraft(ceiling int64) int64 { return ceiling / 4 * 3 }

// Shares divides a node's --memory.
type Shares struct {
	Heads   int64 // unsealed points. Together with the index of series they may take twice this
	Copies  int64 // copies of popular runs and heads, and kept lines
	Queries int64 // at most: plans and answers
	Writes  int64 // at most: bodies of requests, and what they are parsed into
	Buffers int64 // free ones, kept for reuse
	Tasks   int64 // at most: the scratch memory of tasks that wait for the disk
	Scans   int   // groups whose series may be listed at once
	Spare   Spare // may be nil
	// Brake returns once work may go on, which it may not while the garbage that took the node past its heap's limit
	// is collected. It may be nil.
	Brake func()
	// Lend has a cache follow the memory that all else leaves, in place of any earlier one. It may be nil.
	Lend func(Cache)
}

// Cache is memory outside the heap that can be given back at once.
type Cache interface {
	Size() int64
	// Fit sets the most that it may take, and what it may do with the system's page cache.
	Fit(most int64, pageCache PageCache)
}

// PageCache is how a Cache uses the system's.
type PageCache int32

const (
	// Bypass is for a cache that the operator has bounded.
	Bypass PageCache = iota
	// Consult takes what is there, such as a file that was just written, and adds nothing.
	Consult
	// Overflow also adds to it, once the cache has been full. The machine has more idle memory than the cache may take.
	Overflow
)

// LeastCacheShare divides --memory into what the cache keeps beside a full heap. It comes out of the unused tenth.
const LeastCacheShare = 32

// Spare returns how much more the heap could hold at the latest garbage collection, which may be negative. behind says
// that the Brake is on, so that nothing large may start.
type Spare func() (bytes int64, behind bool)

// NoRoom is what is spare once even the least of a share would take the node past --memory.
const NoRoom = -1 << 60

// SpareOf returns the bytes of a Spare, for a node that has so many live.
func SpareOf(memory, live int64) int64 {
	if live+Split(memory).Queries/LeastShare > memory-memory/10 {
		return NoRoom
	}
	_, most := Heap(memory)
	return most - live
}

// Exhausted reports whether there is NoRoom.
func (s Spare) Exhausted() bool {
	if s == nil {
		return false
	}
	bytes, _ := s()
	return bytes == NoRoom
}

// Heap returns the size that the garbage collector keeps a node within, and how much of that may be live. The rest of
// the heap is for garbage and free spans. Above it come a BrakeStep, what the steps that are under way allocate once the
// brake is on, and a tenth of --memory that stays unused.
func Heap(memory int64) (limit, live int64) {
	const underWay = 32 << 20
	limit = memory - memory/10 - underWay - BrakeStep(memory)
	return limit, limit*3/4 + BrakeStep(memory) - leastStep
}

// BrakeStep returns how far a node may pass its heap's limit before the brake goes on. A collection may end up to a tenth
// late, which the smallest nodes cannot afford. On the others, where the brake would stay on for longer, that seldom brings it on.
func BrakeStep(memory int64) int64 { return max(leastStep, memory/16-leastStep) }

const leastStep = 8 << 20

// Split returns the shares of so many bytes. With Queries and Writes at their least they add up to three quarters.
func Split(memory int64) Shares {
	const fixed = 96 << 20 // for the runtime, and for one request of the largest size beside a full store
	return Shares{
		Heads:   (memory - fixed) / 4,
		Copies:  max(0, memory/8-fixed/3),
		Queries: max(memory*5/24, min(memory/4, 128<<20)),
		Writes:  memory / 5,
		Tasks:   memory / 32,
		Scans:   int(max(1, memory>>29)),
		Buffers: min(memory/16, 64<<20),
	}
}
