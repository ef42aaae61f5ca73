package stitch

// Page is the Job of fetching raw points of one piece: at most Count, from its point From on.
type Page struct {
	Piece       int
	From, Count int64
	Points      Points // the result
	asked       bool
}

// Ask implements Job.
func (p *Page) Ask(r *Round) {
	if !p.asked {
		p.asked = true
		r.add(p.Piece, rawWork(p.Count), appendInts(r.begin(opRaw), p.From, p.Count))
	}
}

// Accept implements Job.
func (p *Page) Accept(_ int, answer []byte) error {
	r := &reader{rest: answer}
	r.int64()
	p.Points = r.points(r.int())
	return r.end()
}
