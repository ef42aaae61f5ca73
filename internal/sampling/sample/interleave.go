package sample

import (
	"fmt"
	"math"

	"github.com/shardline/shardline/internal/format/slice"
)

// mergeLen is how many points of interleaved sources are merged at a time.
const mergeLen = 4096

var errSharedTime = fmt.Errorf("%w: two runs of a series have a point at the same time", slice.ErrDamaged)

// split is a moment in a group, and how many points are earlier: in the Part, and in each source.
type split struct {
	group *group
	t     int64
	rank  int
	ranks []int
}

// splitter finds where an index of the Part falls in each of a group's sources. It keeps its last few
// answers, as a bucket starts where the one before it ended.
type splitter struct {
	recent [4]split
	clock  int
}

func (s *splitter) forget() {
	for k := range s.recent {
		s.recent[k].group = nil
	}
}

func (s *splitter) appendSpans(dst []span, g *group, i, j int) []span {
	from := len(dst)
	for k, rank := range s.find(g, i) {
		dst = append(dst, span{&g.sources[k], rank, 0})
	}
	all := dst[from:]
	dst = dst[:from]
	for k, rank := range s.find(g, j) {
		all[k].j = rank
		if all[k].i < rank {
			dst = append(dst, all[k])
		}
	}
	return dst
}

// find returns the sources' indexes at the Part's index i.
func (s *splitter) find(g *group, i int) []int {
	near := split{t: g.first, rank: g.start}
	for _, r := range s.recent {
		if r.group == g && abs(r.rank-i) <= abs(near.rank-i) {
			near = r
		}
	}
	if near.rank == i && near.ranks != nil {
		return near.ranks
	}
	s.clock++
	found := &s.recent[s.clock%len(s.recent)]
	found.group, found.ranks = nil, found.ranks[:0]
	if i == g.end { // no time need be later than the last point
		for k := range g.sources {
			found.ranks = append(found.ranks, g.sources[k].to)
		}
		return found.ranks
	}
	found.seek(g, i, near.t, near.rank)
	return found.ranks
}

func abs(x int) int { return max(x, -x) }

// seek searches for a time before which there are i points, starting from another whose rank is known. It
// goes by the points' local spacing, and bisects when that is slow to work.
func (s *split) seek(g *group, i int, t int64, rank int) {
	low, high := g.first, g.last // point i's time is between them
	spacing := float64(uint64(high-low)) / float64(g.end-g.start)
	for round := 0; low <= high; round++ {
		// Work in offsets from low, which cannot overflow.
		width := uint64(high - low)
		offset := float64(i-rank) * spacing
		if t >= low {
			offset += float64(uint64(t - low))
		} else {
			offset -= float64(uint64(low - t))
		}
		s.t = low + int64(width/2)
		if offset >= 0 && offset < float64(width) && (round < 8 || round%2 == 0) {
			s.t = low + int64(min(uint64(offset), width))
		}
		s.rank, s.ranks = g.start, s.ranks[:0]
		for k := range g.sources {
			s.ranks = append(s.ranks, g.sources[k].rank(s.t))
			s.rank += s.ranks[k] - g.sources[k].from
		}
		switch {
		case s.rank == i:
			s.group = g
			return
		case s.rank < i && s.t < high:
			low = s.t + 1
		case s.rank > i && s.t > low:
			high = s.t - 1
		default:
			must(errSharedTime)
		}
		spacing *= 2
		if s.rank != rank {
			spacing = math.Abs(float64(uint64(max(s.t, t)-min(s.t, t))) / float64(s.rank-rank))
		}
		t, rank = s.t, s.rank
	}
}

// appendMerged appends the points of spans in time order.
func (p *Part) appendMerged(dst columns, spans []span) columns {
	for k := range spans { // the longest goes first, and is then moved in long stretches
		if spans[k].j-spans[k].i > spans[0].j-spans[0].i {
			spans[0], spans[k] = spans[k], spans[0]
		}
	}
	fromT, fromV := len(dst.t), len(dst.v)
	dst = spans[0].appendTo(dst)
	for _, s := range spans[1:] {
		p.spare = s.appendTo(p.spare.slice(0, 0))
		dst = dst.join(p.spare)
		mergeInto(columns{dst.t[fromT:], dst.v[fromV:]}, p.spare)
	}
	return dst
}

// mergeInto merges more with the points at the start of all, which has just enough room for both.
func mergeInto(all, more columns) {
	j := len(more.t)
	i := len(all.t) - j
	if j*16 < i {
		for ; j > 0; j-- {
			at := slice.Search(all.t[:i], more.t[j-1])
			copy(all.t[at+j:], all.t[at:i])
			copy(all.v[at+j:], all.v[at:i])
			all.t[at+j-1], all.v[at+j-1], i = more.t[j-1], more.v[j-1], at
		}
		return
	}
	for i > 0 && j > 0 {
		if k := i + j - 1; all.t[i-1] > more.t[j-1] {
			i--
			all.t[k], all.v[k] = all.t[i], all.v[i]
		} else {
			j--
			all.t[k], all.v[k] = more.t[j], more.v[j]
		}
	}
	copy(all.t, more.t[:j])
	copy(all.v, more.v[:j])
}
