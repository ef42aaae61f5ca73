package slice

import "github.com/shardline/shardline/internal/base/vector"

// lookAhead is how far before their turn the bytes of leaves are prefetched. Memory answers in less time than these take to decode.
const lookAhead = 4 << 10

// leafStream is neighbouring leaves whose bytes have been asked for together.
type leafStream struct {
	b         []byte // from the next leaf on
	table     []byte // from the offset of its end on, unless the run has a guide
	index     int
	from, end int // the offsets of the next leaf, and of the end of the last
}

// openLeaves begins the leaves [first, end). If they cannot be had together, next finds them one by one.
func (r *Reader) openLeaves(s *leafStream, first, end int) {
	*s = leafStream{index: first}
	from, to, err := r.locate(unitID{index: first}, end-first)
	if err != nil || from >= to || to > r.run.table {
		return
	}
	if b, err := r.run.bytes(from, to, r.run.table); err == nil {
		s.b, s.from, s.end, s.table = b, from, to, r.run.file.data[r.entry(unitID{index: first + 1}):]
		if uint(first-r.streamed) > 1 {
			vector.Prefetch(b[:min(to-from, lookAhead)])
		}
		r.streamed = end
	}
}

// next sets c to the stream's next leaf, and returns its name.
func (r *Reader) next(s *leafStream, c *cursor) unitID {
	u, to := unitID{index: s.index}, 0
	s.index++
	switch g := r.guide.held(u.index); {
	case s.end == 0:
	case !r.run.HasTier():
		to, s.table = uint40(s.table), s.table[offsetSize:]
	case g != nil && s.index < r.firsts[1]:
		to = g.end(u.index)
	default:
		to, _ = r.leafEnd(u.index) // an error is met again
	}
	if to <= s.from+crcSize || to > s.end {
		*c, s.end = cursor{}, 0
		r.open(c, u)
		return u
	}
	r.err, c.b, c.at, c.end, c.ahead = nil, s.b, 0, to-s.from-crcSize, nil
	s.b, s.from = s.b[to-s.from:], to
	if lookAhead+c.end < len(c.b) {
		c.ahead = c.b[lookAhead : lookAhead+c.end]
	}
	return u
}
