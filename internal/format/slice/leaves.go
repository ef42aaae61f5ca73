package slice

import "github.com/shardline/shardline/internal/base/vector"

// lookAhead is how far before their turn the bytes of leaves are prefetched. Memory answers in less time than these take to decode.
const lookAhead = 4 << 10

// leafStream is neighbouring leaves whose bytes have been asked for together. Reading anything else ends the life of b.
type leafStream struct {
	b           []byte // from the next leaf on, if that is at hand
	index, last int    // of the next leaf, and after the last
	from, end   int    // the offsets of the next leaf, and of the end of the last
	shift       int    // from those offsets to where the bytes are read
	known       int    // the leaves before this one have their ends in ends
	ends        [PageLen]int
}

// openLeaves begins the leaves [first, end). If they cannot be had together, next finds them one by one.
func (r *Reader) openLeaves(s *leafStream, first, end int, withTimes bool) {
	s.index, s.known, s.last = first, first, end
	from, to, err := r.locate(unitID{index: first}, end-first)
	if err != nil || from >= to || to > r.run.table {
		return
	}
	if withTimes {
		r.run.expectLeaves(first, end, from)
	}
	at, stop := r.run.place(from, to)
	var b []byte
	if file := r.run.file; file.src == nil {
		b = file.data[at:]
	} else if b, err = file.src.Read(at, stop, r.run.table, Points); err != nil {
		return
	}
	s.from, s.end, s.shift = from, to, at-from
	if uint(first-r.streamed) > 1 {
		vector.Prefetch(b[:min(to-from, lookAhead, len(b))])
	}
	r.streamed = end
}

// findEnds notes where the stream's next few leaves end. After an error those are zero, and it is met again.
func (r *Reader) findEnds(s *leafStream) {
	s.b, s.known = nil, min((s.index/PageLen+1)*PageLen, s.last)
	ends := s.ends[s.index%PageLen:][:s.known-s.index]
	if r.run.HasTier() {
		ends[0], _ = r.leafEnd(s.index)
		if g := r.guide.held(s.index); g != nil {
			for k := range ends {
				ends[k] = g.end(s.index + k)
			}
		}
		if s.known == r.firsts[1] {
			ends[len(ends)-1] = r.run.tier.leavesEnd
		}
		return
	}
	at := r.entry(unitID{index: s.index + 1})
	table, err := r.run.file.bytes(at, at+len(ends)*offsetSize, r.tableEnd, Summary)
	if err != nil {
		clear(ends)
		return
	}
	for k := range ends {
		ends[k] = uint40(table[k*offsetSize:])
	}
}

// peekLeaves reports whether the stream has so many bytes at hand.
func (r *Reader) peekLeaves(s *leafStream, size int) bool {
	if s.b == nil {
		s.b = r.run.file.peek(s.from+s.shift, r.run.file.size)
	}
	return len(s.b) >= size
}

// next sets c to the stream's next leaf, and returns its name.
func (r *Reader) next(s *leafStream, c *cursor) unitID {
	if s.index == s.known && s.end > 0 {
		r.findEnds(s)
	}
	u, to := unitID{index: s.index}, s.ends[uint(s.index)%PageLen]
	s.index++
	size := to - s.from
	sound := size > crcSize && size <= maxUnitSize && to <= s.end
	if sound && len(s.b) < size+vector.Overread {
		s.b, r.err = r.run.file.bytes(s.from+s.shift, to+s.shift, r.run.table, Points)
		sound = r.err == nil
	}
	if !sound {
		*c, s.end = cursor{}, 0
		r.open(c, u)
		return u
	}
	r.err, c.b, c.at, c.end, c.from, c.ahead = nil, s.b, 0, size-crcSize, s.from, nil
	s.b, s.from = s.b[size:], to
	if lookAhead+c.end < len(c.b) {
		c.ahead = c.b[lookAhead : lookAhead+c.end]
	}
	return u
}
