package sample

import "github.com/shardline/shardline/internal/format/slice"

// AppendGaps appends the two points around each gap longer than nanos, for at most limit gaps. It skips
// what the pyramids show to have no gap, and scans the rest.
func (p *Part) AppendGaps(dst []Point, nanos int64, limit int) (all []Point) {
	all = dst
	if p.err != nil {
		return all
	}
	defer p.catch()
	longest := uint64(max(nanos, 0))
	for i, stride := 0, slice.LeafLen; i < p.n-1 && limit > 0; {
		if g := p.groupOf(i); i == g.start && i < g.end-1 && p.listsGaps(g, longest) {
			all, limit = p.appendListed(all, g, longest, limit)
			i = g.end - 1
			continue
		}
		if g := p.groupOf(i); i == g.end-1 { // between two runs, whose ends may need no read
			if before, after := p.at(i), p.at(i+1); uint64(after.T-before.T) > longest {
				all, limit = append(all, before, after), limit-1
			}
			i, stride = i+1, slice.LeafLen
			continue
		}
		if skipped := p.skipCovered(i, longest); skipped > i+slice.LeafLen {
			i, stride = skipped, slice.LeafLen
		}
		end := min(i+stride+1, p.groupOf(i).end)
		t, v := p.load(i, end, true)
		for k := 1; k < len(t) && limit > 0; k++ {
			if uint64(t[k]-t[k-1]) > longest {
				all, limit = append(all, Point{t[k-1], v[k-1]}, Point{t[k], v[k]}), limit-1
			}
		}
		i, stride = end-1, min(2*stride, decodedLen-1)
	}
	return all
}

// listsGaps reports whether a group is one run that knows its long gaps, and leaves them in the Part's list.
func (p *Part) listsGaps(g *group, longest uint64) bool {
	s := &g.sources[0]
	if len(g.sources) > 1 || s.isLoose() {
		return false
	}
	complete, err := s.open().Gaps(&p.gaps, longest)
	must(err)
	return complete
}

// appendListed appends those of the listed gaps that are in the group, and returns what is left of the limit.
func (p *Part) appendListed(dst []Point, g *group, longest uint64, limit int) ([]Point, int) {
	for _, gap := range p.gaps.Gaps {
		if gap.Nanos() > longest && gap.BeforeT >= g.first && gap.AfterT <= g.last && limit > 0 {
			dst, limit = append(dst, Point{gap.BeforeT, gap.BeforeV}, Point{gap.AfterT, gap.AfterV}), limit-1
		}
	}
	return dst, limit
}

// skipCovered returns a point up to which, from point i, some one source leaves no gap.
func (p *Part) skipCovered(i int, longest uint64) int {
	g, start := p.groupOf(i), p.at(i).T
	end := start
	for k := range g.sources {
		s := &g.sources[k]
		from, levels := s.rank(start), s.levelsFor(s.size)
		if levels > 0 && from < s.to && apart(s.time(from), start) <= longest {
			last := span{s, from, s.to}.gapless(levels, longest)
			end = max(end, s.time(last))
		}
	}
	return min(g.rank(end), g.end-1)
}

// gapless returns a point up to which, from its start, the span has no gap.
func (s span) gapless(level int, longest uint64) int {
	var before int64
	for i := s.i; i < s.j; {
		page, k, _ := stretch{span{s.source, i, i + 1}, level}.nodes()
		from, to := page.Covers(k)
		first, last := page.Span(k)
		if i > s.i && apart(first, before) > longest {
			return i - 1
		}
		gap := page.Node(k).Gap()
		if gap > float64(longest) || gap == 0 && apart(first, last)/uint64(max(to-from-1, 1)) > longest {
			if level == 1 {
				return i
			}
			inside := span{s.source, i, min(to, s.j)}
			if end := inside.gapless(level-1, longest); end < inside.j-1 {
				return end
			}
		}
		i, before = to, last
	}
	return s.j - 1
}
