package sample

// ReadPointsAhead starts to read the points [i, j), which are to be decoded once. It waits only to learn where they lie.
func (p *Part) ReadPointsAhead(i, j int) {
	if p.err != nil {
		return
	}
	defer p.catch()
	for _, s := range p.spansOf(i, j) {
		if !s.isLoose() && !s.streamed {
			s.open().ReadAhead(0, s.i, s.j)
		}
	}
}
