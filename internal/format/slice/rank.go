package slice

import "math/bits"

// Ranks sets ranks to how many points are earlier than each of the ascending times.
func (r *Reader) Ranks(ranks []int, times []int64) (err error) {
	for k := 0; k < len(times) && err == nil; {
		if !r.run.even && isSteady(ranks[:k]) && times[k] > r.run.first && times[k] <= r.run.last {
			var found int
			found, err = r.guessRanks(ranks[k:], times[k:], ranks[k-1], ranks[k-1]-ranks[k-2])
			if found > 0 || err != nil {
				k += found
				continue
			}
		}
		ranks[k], err = r.Rank(times[k])
		for k++; r.run.even && k < len(times) && times[k] > r.run.first && times[k] <= r.run.last; k++ {
			ranks[k] = r.evenRank(times[k])
		}
	}
	return err
}

// isSteady reports whether the last ranks rose evenly enough to guess the leaf of the next.
func isSteady(ranks []int) bool {
	k := len(ranks)
	if k < 3 {
		return k == 2
	}
	change := ranks[k-1] - 2*ranks[k-2] + ranks[k-3]
	return max(change, -change) <= LeafLen
}

// guessRanks expects the ranks to go on from last by the same step, which saves decoding the pyramid. It looks
// in that leaf and one neighbour, and returns how many of the first times it ranked.
func (r *Reader) guessRanks(ranks []int, times []int64, last, step int) (found int, err error) {
	r.Prefetch(0, (last+3*max(step, LeafLen))/LeafLen)
	index := min(last+step, r.run.n-1) / LeafLen
	held, err := r.leafTimes(index)
	if err == nil && !spans(held, times[0]) {
		before := times[0] < held[0]
		if before {
			index--
		} else {
			index++
		}
		if index < 0 || index*LeafLen >= r.run.n {
			return 0, nil
		}
		held, err = r.leafTimes(index)
		if before && times[0] > held[len(held)-1] || !before && times[0] < held[0] { // between the two
			ranks[0], found = index*LeafLen+Search(held, times[0]), 1
		}
	}
	for ; err == nil && found < len(times) && spans(held, times[found]); found++ {
		ranks[found] = index*LeafLen + searchNear(held, times[found], last+(found+1)*step-index*LeafLen)
	}
	return found, err
}

// searchNear is Search with a guess.
func searchNear(times []int64, t int64, guess int) int {
	const doubt = 4
	if from := max(min(guess-doubt, len(times)-2*doubt-1), 0); len(times) > 2*doubt && times[from] < t && t <= times[from+2*doubt] {
		x := (*[2 * doubt]int64)(times[from:])
		at := 4 & -earlier(x[4], t)
		return from + at + 1 + earlier(x[(at+1)&7], t) + earlier(x[(at+2)&7], t) + earlier(x[(at+3)&7], t)
	}
	return Search(times, t)
}

func (r *Reader) evenRank(t int64) int { return min(int(uint64(t-1-r.run.first)/r.step)+1, r.run.n) }

// lastTimes returns the times that leafTimes last decoded, if any, and the index of the first.
func (r *Reader) lastTimes() (first int, times []int64) {
	if index := r.timesKey - 1; index >= 0 {
		return index * LeafLen, r.times[:r.leafLen(index)]
	}
	return 0, nil
}

func spans(times []int64, t int64) bool {
	return len(times) > 0 && times[0] <= t && t <= times[len(times)-1]
}

// Rank returns how many points are earlier than t. It reads nothing where times are evenly spaced, and
// is quickest when t is near the last time asked for.
func (r *Reader) Rank(t int64) (int, error) {
	switch {
	case t <= r.run.first:
		return 0, nil
	case t > r.run.last:
		return r.run.n, nil
	case r.run.even:
		return r.evenRank(t), nil
	}
	if first, held := r.lastTimes(); spans(held, t) {
		return first + Search(held, t), nil
	}
	if r.run.text {
		return r.rankInBlocks(t)
	}
	if r.run.HasTier() {
		return r.rankByGuide(t)
	}
	if r.top == 0 {
		return r.rankInLeaves(0, t)
	}
	if r.lastRanked >= 0 {
		p, err := r.Page(1, r.lastRanked)
		if err != nil {
			return 0, err
		}
		if spans(p.T, t) {
			return r.rankInPages(1, r.lastRanked, t)
		}
	}
	return r.rankInPages(r.top, 0, t)
}

// rankInPages starts at a page before which every point is earlier than t.
func (r *Reader) rankInPages(level, index int, t int64) (int, error) {
	for index < unitsAt(level, r.run.n) {
		p, err := r.Page(level, index)
		if err != nil {
			return 0, err
		}
		if t > p.T[len(p.T)-1] {
			index++
			continue
		}
		k := 0 // the first node that does not end before t
		for n := p.Len(); n > 1; n -= n / 2 {
			k += n / 2 & -earlier(p.T[p.index.Starts[k+n/2]-1], t)
		}
		if level == 1 {
			r.lastRanked = index
		}
		i, j := p.Covers(k)
		first, last := p.Span(k)
		switch {
		case t <= first:
			return i, nil
		case p.Node(k).Gap() == 0 && j-i > 1:
			step := max(uint64(last-first)/uint64(j-i-1), 1)
			return i + int(min(uint64(t-1-first)/step, uint64(j-i-1))) + 1, nil
		case level == 1:
			return r.rankInLeaves(i/LeafLen, t)
		}
		level, index = level-1, index*PageLen+k
	}
	return r.run.n, nil
}

// rankInLeaves starts at a leaf before which every point is earlier than t.
func (r *Reader) rankInLeaves(index int, t int64) (int, error) {
	for ; index*LeafLen < r.run.n; index++ {
		times, err := r.leafTimes(index)
		if err != nil {
			return 0, err
		}
		if t <= times[len(times)-1] {
			return index*LeafLen + Search(times, t), nil
		}
	}
	return r.run.n, nil
}

// earlier returns 1 if a < b and otherwise 0, without a branch.
func earlier(a, b int64) int {
	_, borrow := bits.Sub64(uint64(a)^1<<63, uint64(b)^1<<63, 0)
	return int(borrow)
}

// Search returns how many of the rising times are earlier than t. It has no branch to mispredict.
func Search(times []int64, t int64) int {
	if len(times) == 0 {
		return 0
	}
	at := 0
	for n := len(times); n > 1; n -= n / 2 {
		at += n / 2 & -earlier(times[at+n/2-1], t)
	}
	return at + earlier(times[at], t)
}
