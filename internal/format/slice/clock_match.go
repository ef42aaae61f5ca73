package slice

import "slices"

// matcher compares a leaf's times with a clock's.
type matcher struct {
	rows   rows // with an offset into the clock
	block  int  // the first that they need
	window blockWindow
	times  [LeafLen]int64
}

// overlaps reports whether some times lie partly within a clock's.
func (m *matcher) overlaps(c *clock, t []int64) bool {
	if c.leader < 0 && c.starts == nil {
		c.index(&m.window)
	}
	return len(c.firsts) > 0 && t[0] <= c.last && t[len(t)-1] >= c.firsts[0]
}

// blockOf returns the last block that begins no later than a time, or else the first.
func (c *clock) blockOf(t int64) int {
	k, found := slices.BinarySearch(c.firsts, t)
	if found {
		return k
	}
	return max(k-1, 0)
}

// meets is a quick test of a clock with no blocks yet: whether its leader has one of a few of the times.
func (m *matcher) meets(c *clock, file []byte, t []int64) bool {
	t = t[len(t)/2:]
	leaf, n := c.leaf(file, c.blockOf(t[0]))
	leaf.column(m.times[:n], 0)
	return slices.ContainsFunc(t[:min(len(t), 3)], func(at int64) bool { return m.times[Search(m.times[:n-1], at)] == at })
}

// likelySize returns about the bytes of a column of n times like those of m.block.
func (m *matcher) likelySize(c *clock, n int) int {
	return len(c.column(m.block)) * n / c.blockLen(m.block)
}

// match sets m.rows to some times, and reports whether those are costly, and the rows take under half as much.
func (m *matcher) match(c *clock, t []int64) bool {
	m.block = c.blockOf(t[0])
	if !isCostly(len(t), m.likelySize(c, len(t))) {
		return false
	}
	end := m.block + 1
	for end < len(c.firsts) && c.firsts[end] <= t[len(t)-1] {
		if end++; end-m.block > maxBlocks {
			return false
		}
	}
	s := &m.rows
	s.first, s.offset, s.size = t[0], c.starts[m.block], c.starts[end]-c.starts[m.block]
	s.skips, s.extras = s.skips[:0], s.extras[:0]
	times := m.window.decode(c.data[s.offset:cap(c.data)], s.size)
	s.row = min(Search(times, t[0]), LeafLen-1)
	row := s.row
	if len(t) == LeafLen && len(times)-row >= LeafLen && *(*[LeafLen]int64)(times[row:]) == *(*[LeafLen]int64)(t) { // the usual case, as one comparison of memory
		return true
	}
	for i, at := range t {
		if row < len(times) && times[row] == at {
			row++
			continue
		}
		for ; row < len(times) && times[row] < at && len(s.skips) <= maxSkips; row++ {
			s.skips = append(s.skips, byte(i))
		}
		if row < len(times) && times[row] == at {
			row++
		} else {
			s.extras = le.AppendUint64(append(s.extras, byte(i)), uint64(at))
		}
		if len(s.skips) > maxSkips || len(s.extras) > maxExtras*extraSize {
			return false
		}
	}
	return 2*(len(s.skips)+len(s.extras)) < m.likelySize(c, len(t))
}

// recode returns a column of the n times of a leaf, whose run has some use of a clock.
func (m *matcher) recode(leaf *cursor, n int, u *use, e *encoder) []byte {
	if !leaf.rows(&m.rows) {
		return ownColumn(leaf, n)
	}
	blocks := u.clock.data[u.from+m.rows.offset : cap(u.clock.data)]
	m.rows.pick(m.times[:n], m.window.decode(blocks, m.rows.size))
	return e.appendIntegers(nil, m.times[:n])
}
