package slice

import "github.com/shardline/shardline/internal/base/vector"

// The methods here start reads, and wait for none but those that tell them offsets. They change no result, and leave
// any error to the reads that follow.

// BytesPerPoint returns about the size of a point, with its share of the pyramid and of its clock. It takes no read.
func (r *Run) BytesPerPoint() float64 { return float64(r.table-r.from+r.clock.size()) / float64(r.n) }

// LeafBytesPerPoint returns the mean size of a point in the leaves and the clock of a run that has a tier.
func (r *Run) LeafBytesPerPoint() float64 {
	return float64(r.tier.leavesEnd-r.tier.leaves+r.clock.size()) / float64(r.n)
}

// ReadWholeAhead starts reading all of the run but its sieves, unless what lies beyond the given share of it costs more
// than the reads that this spares. It reports whether it did. A part of a run takes two or more, one after the other.
func (r *Run) ReadWholeAhead(share float64) bool {
	from, spared := r.from, r.Price()
	if r.HasTier() {
		from = r.tier.gaps
	} else if !r.even { // ranks take the pyramid too
		spared *= 2
	}
	if float64(r.table-from+r.clock.size())*(1-share) > float64(spared) {
		return false
	}
	if r.file.src != nil {
		r.file.ahead(from, r.table+(r.units()+1)*offsetSize, Points)
		r.file.ahead(r.clock.from, r.clock.to, Points)
	}
	return true
}

// ReadTimesAhead starts reading the leaves between two times, if those take about one read and can be found without
// the pyramid. Ranking the times would otherwise read the two ends first, each on its own. It reports whether it did.
func (r *Reader) ReadTimesAhead(first, last int64) bool {
	run := &r.run
	most := float64(16 * run.Price())
	if !run.HasTier() || run.even || run.file.src == nil ||
		share(run.first, run.first+(last-first), run.last)*float64(run.tier.leavesEnd-run.from+run.clock.size()) > most {
		return false
	}
	a, b := r.guessLeaf(first), r.guessLeaf(last)
	if a > b || float64((b-a)*LeafLen)*run.BytesPerPoint() >= 2*most {
		return false
	}
	r.readAround(a, b)
	return true
}

// ReadRanksAhead starts reading the leaves that probably hold some ascending times, in a run with a tier. If
// so little lies between those that their reads would be joined anyway, it asks for them as one.
func (r *Reader) ReadRanksAhead(times []int64) {
	if r.run.file.src == nil || len(times) < 2 {
		return
	}
	times = times[Search(times, r.run.first+1):]
	for len(times) > 0 && times[len(times)-1] > r.run.last {
		times = times[:len(times)-1]
	}
	if len(times) == 0 {
		return
	}
	first, last := r.guessLeaf(times[0]), r.guessLeaf(times[len(times)-1])
	if float64((last-first)*LeafLen)*r.run.LeafBytesPerPoint() <= float64((len(times)-1)*r.run.Price()/2) {
		r.readAround(first, last)
		return
	}
	for _, t := range times {
		leaf := r.guessLeaf(t)
		r.readAround(leaf, leaf)
	}
}

// readAround starts reading the leaves from first to last, and one more on each side.
func (r *Reader) readAround(first, last int) {
	r.ReadAhead(0, max(first-1, 0)*LeafLen, min((last+2)*LeafLen, r.run.n))
}

// ReadSieveAhead starts reading the pages of a sieve for the points [i, j), the rest of the tier, and the leaves of
// the run's first lead points. Those are one read if little lies between them. If not, and only a miss would need the
// rest of the tier, that is left out where the buckets are so few that most walks have none.
func (r *Run) ReadSieveAhead(s *Sieve, i, j, lead int) {
	const fewBuckets = 128
	offset := func(i int) int { return s.from + int(float64(s.Size())*float64(min(max(i, 0), r.n))/float64(r.n)) }
	margin := s.PageLen() + min(i, r.n-i)/16 // pages differ in size
	from := offset(i - margin)
	margin = s.PageLen() + min(j, r.n-j)/16
	if to, rows := offset(j+margin), s.to-s.tableSize(r.n); rows-to > r.Price() {
		r.file.ahead(from, to, Summary)
		from = rows
	}
	vector.Prefetch(r.file.peek(s.to-s.tableSize(r.n), s.to))
	end := r.leadEnd(lead)
	switch {
	case s.copied > 0:
		end = s.to + min(s.copied, end-r.tier.gaps)
	case r.tier.gaps-s.to > r.Price() && lead == 0 && j-i < fewBuckets*s.Points:
		end = s.to
	case r.tier.gaps-s.to > r.Price():
		r.file.ahead(from, s.to, Summary)
		from = r.tier.gaps
	}
	r.file.ahead(from, end, Summary)
}

// ReadLeadAhead is ReadSieveAhead without the sieve.
func (r *Run) ReadLeadAhead(lead int) {
	end := r.leadEnd(lead)
	if r.tier.copyEnd > r.tier.gaps {
		end = min(end, r.tier.copyEnd)
	}
	from, to := r.place(r.tier.gaps, end)
	r.file.ahead(from, to, Summary)
}

// leadEnd returns about the offset after the leaves of the first so many points of a run with a tier.
func (r *Run) leadEnd(lead int) int {
	return min(r.tier.leavesEnd, r.tier.leaves+r.leadBytes(lead, r.tier.leavesEnd-r.tier.leaves))
}

// leadBytes returns about how many of the bytes of all the run's leaves belong to its first so many points.
func (r *Run) leadBytes(lead, all int) int {
	lead, own := min(lead, r.n), r.clock.firstLeaf*LeafLen
	times := float64(r.clock.size()) / float64(max(r.n-own, 1)) // for each point
	values := (float64(all) - float64(times*float64(own))) / float64(r.n)
	return min(all, max(0, int(float64(values*float64(lead))+float64(times*float64(min(lead, own))))))
}

// Price is Source.Price.
func (r *Run) Price() int { return r.file.Price() }

// Lasts is Source.Lasts.
func (r *Run) Lasts() bool { return r.file.src == nil || r.file.src.Lasts() }
