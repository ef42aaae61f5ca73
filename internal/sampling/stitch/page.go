package stitch

// Page is the Job of fetching raw points of one piece: at most Count, from its point From on.
type Page struct {
	Spec        *Spec
	Piece       int
	From, Count int64
	T           []int64 // the result
	V           []float64
	asked       bool
}

// Ask implements Job.
func (p *Page) Ask(r *Round) {
	if !p.asked {
		p.asked = true
		r.add(p.Piece, rawWork(p.Count), int(p.Count), appendInts(r.begin(opRaw), p.From, p.Count))
	}
}

// Accept implements Job.
func (p *Page) Accept(_ int, answer []byte) error {
	r := read(answer)
	r.int64()
	p.T, p.V = r.packed().AppendTo(nil, nil, p.Spec.origin())
	return r.end()
}
