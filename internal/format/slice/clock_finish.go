package slice

import (
	"slices"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/base/vector"
)

// settle returns the use of each of a file's runs, and the clocks whose leaders are to move, by their places.
// A leader moves onto the blocks that its followers use or, if it has lost them all to an heir, onto the heir's.
func (s *sharer) settle(runs int) (uses []use, movers map[int]*clock) {
	uses, movers = make([]use, runs), map[int]*clock{}
	for _, u := range s.uses {
		uses[u.run] = u
	}
	for k := runs - 1; k >= 0; k-- { // followers come after their leader
		if c := movers[k]; c != nil {
			first, _ := slices.BinarySearch(c.starts, c.from)
			end, _ := slices.BinarySearch(c.starts, c.to)
			uses[k] = use{clockPart{c.from, c.to, first, end}, c, k}
		} else if c := uses[k].clock; c != nil {
			if c.to == 0 {
				c.from = uses[k].from
			}
			c.from, c.to = min(c.from, uses[k].from), max(c.to, uses[k].to)
			if c.leader >= 0 {
				movers[c.leader] = c
			}
		} else if c := s.deposed[k]; c != nil { // the heir's leader followed it, and so must have moved
			uses[k], movers[k] = use{clockPart{from: c.heir.from, to: c.heir.to}, c.heir, k}, c
		}
	}
	return uses, movers
}

// addClocks puts the clocks after the runs, and returns the records of the runs' parts.
func (b *Builder) addClocks() (records []byte) {
	uses, movers := b.sharer.settle(len(b.ids) / idSize)
	size := 0
	var clocks []*clock
	for _, u := range uses {
		if c := u.clock; c != nil && !c.placed {
			c.shift, c.placed = size-c.from, true
			clocks, size = append(clocks, c), size+c.to-c.from
		}
	}
	if len(movers) > 0 {
		b.moveLeaders(uses, movers, size)
	}
	start := len(b.data)
	b.data = buffers.Grow(b.data, size+len(b.ids)+len(b.entries)+len(uses)*clockPartSize+len(b.tiers)+vector.Overread)
	for _, c := range clocks {
		b.data = buffers.Append(b.data, c.data[c.from:c.to])
	}
	for k, u := range uses {
		if u.clock == nil {
			continue
		}
		size := entrySizeOf(b.Salt)
		id, entry := le.Uint32(b.ids[k*idSize:]), b.entries[k*size:][:size-crcSize]
		entry[flagsAt] |= flagRows
		appendChecksum(entry, 0, uint32(keyOf(id, b.Salt)))
		u.from, u.to = start+u.clock.shift+u.from, start+u.clock.shift+u.to
		records = u.append(records, id, keyOf(id, saltOfEntry(entry, b.Salt)))
	}
	return records
}

// moveLeaders writes the runs again, with rows in the leaves of some, and leaves room for so many bytes of clocks.
// Only bytes move. The Builder has just made them, so they cannot fail to be read.
func (b *Builder) moveLeaders(uses []use, movers map[int]*clock, room int) {
	const usualRowsSize = 32
	data := b.endFile(nil)
	file, err := Open(data)
	for _, c := range movers {
		room -= c.to - c.from - usualRowsSize*len(c.firsts)
	}
	b.Grow(len(data) + max(room, 0) + len(uses)*clockPartSize)
	for k := 0; k < len(uses) && err == nil; k++ {
		var run Run
		if run, err = file.RunAt(k); err != nil {
			break
		}
		if movers[k] != nil {
			b.move(&run, movers[k], &uses[k])
		} else {
			err = b.copyUnits(&run, nil)
		}
	}
	if err != nil {
		panic(err)
	}
}

// move adds the leader of c with the rows of the clock that it is to use.
func (b *Builder) move(r *Run, c *clock, u *use) {
	data, appendTimes := r.file.data, u.appendOwnRows
	if u.clock != c {
		m := new(matcher)
		appendTimes = func(b []byte, k int) []byte { return u.appendHeirsRows(b, m, c, k) }
	}
	offset := func(unit int) int { return uint40(data[r.table+unit*offsetSize:]) }
	var old rows
	for k := range c.firsts {
		leaf := cursor{b: data[offset(k):], end: offset(k+1) - offset(k) - crcSize}
		if !leaf.rows(&old) {
			leaf.skip(c.blockLen(k))
		}
		start := len(b.data)
		b.data = appendTimes(b.data, k)
		b.data = appendChecksum(append(b.data, leaf.b[leaf.at:leaf.end]...), start, unitID{index: k}.seed(r.key))
		b.starts = append(b.starts, start)
	}
	pyramid := offset(len(c.firsts))
	for unit := len(c.firsts); unit < r.units(); unit++ {
		b.starts = append(b.starts, offset(unit)-pyramid+len(b.data))
	}
	b.data, b.run = buffers.Append(b.data, data[pyramid:r.table]), *r
	b.addTable()
	b.run = Run{id: r.id}
}

// appendOwnRows appends the times of leaf k of the clock's leader.
func (u *use) appendOwnRows(b []byte, k int) []byte {
	c := u.clock
	if k < u.firstLeaf || k >= u.endLeaf {
		return append(b, c.column(k)...)
	}
	own := rows{stretch: stretch{first: c.firsts[k], offset: c.starts[k] - u.from, size: c.blockSize(k)}}
	return own.append(b)
}

// appendHeirsRows appends the times of block k of a deposed clock, as rows if the part has them. It is called for each in turn.
func (u *use) appendHeirsRows(b []byte, m *matcher, deposed *clock, k int) []byte {
	block := deposed.data[deposed.starts[k]:cap(deposed.data)]
	t := m.times[:copy(m.times[:], m.window.decode(block, deposed.blockSize(k)))]
	if !m.overlaps(u.clock, t) || !m.match(u.clock, t) || m.rows.offset < u.from || m.rows.offset+m.rows.size > u.to {
		return append(b, deposed.column(k)...)
	}
	if u.endLeaf == 0 {
		u.firstLeaf = k
	}
	u.endLeaf = k + 1
	m.rows.offset -= u.from
	return m.rows.append(b)
}
