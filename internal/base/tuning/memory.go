package tuning

// Shares divides a node's --memory.
type Shares struct {
	Heads   int64 // unsealed points. Together with the index of series they may take twice this
	Copies  int64 // a gateway's copies of popular runs and heads
	Queries int64 // plans and answers
	Writes  int64 // bodies of requests, and what they are parsed into
}

// leastQueries is the budget of one request.
const leastQueries = 64 << 20

// Split returns the shares of so many bytes.
func Split(memory int64) Shares {
	s := Shares{Heads: memory / 4, Queries: max(memory*5/24, 2*leastQueries), Writes: memory / 5}
	s.Copies = max(0, memory/3-s.Queries)
	return s
}
