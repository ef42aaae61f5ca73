package slice

import (
	"math"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/base/exact"
	"github.com/shardline/shardline/internal/base/vector"
)

// Builder writes a file. Its zero value is ready, and the same points always give the same bytes. It
// encodes as it goes, so it holds little more than the file.
type Builder struct {
	// Format is Version4, or else stands for Version. Set it before the first point. Copying a run of Version4 sets it too.
	Format int
	// Salt, if not zero, makes a file of Version4 one of Version5. Set it with Format. A Builder with none takes that of a file
	// from which it copies its first run.
	Salt uint16

	data                []byte
	ids, entries, tiers []byte

	run    Run
	step   int64 // between the run's first two points
	t      []int64
	v      []float64            // with t, the points of the unfinished leaf
	starts []int                // of the units in data
	levels [maxLevels + 1]level // from 1

	encoder encoder
	huller  Huller
	sharer  sharer

	strings []string // with t, the points of the unfinished block of text
	hasText bool
}

// level is one level of the pyramid being built. Its units wait here until the run's leaves are written.
type level struct {
	draft
	pages, sums shelf
}

type shelf struct {
	data   []byte
	starts []int
}

// Add appends points to a series' run. IDs never fall from call to call, and times rise within an ID.
// Anything else is a bug in the caller, and panics before it can spoil a file.
func (b *Builder) Add(id uint32, t []int64, v []float64) {
	if len(t) == 0 {
		return
	}
	if id < b.run.id {
		panic("slice: series IDs out of order")
	}
	if b.run.n == 0 || id != b.run.id {
		b.endRun()
		b.beginRun(id, t[0])
	}
	for len(t) > 0 {
		n := min(len(t), LeafLen-len(b.t))
		if b.run.n += n; n == LeafLen {
			b.addLeaf(t[:n], v[:n], true)
		} else if b.t, b.v = append(b.t, t[:n]...), append(b.v, v[:n]...); len(b.t) == LeafLen {
			b.endLeaf(true)
		}
		t, v = t[n:], v[n:]
	}
}

func (b *Builder) beginRun(id uint32, first int64) {
	b.run = Run{id: id, key: keyOf(id, b.Salt), salt: b.Salt, first: first, even: true}
}

// Finish returns the file, which the caller then owns, and empties the Builder.
func (b *Builder) Finish() []byte {
	b.endRun()
	var clockParts []byte
	if len(b.sharer.uses) > 0 {
		clockParts = b.addClocks()
	}
	b.sharer = sharer{}
	return b.endFile(clockParts)
}

// endFile adds the directory, and returns the file.
func (b *Builder) endFile(clockParts []byte) []byte {
	label := le.AppendUint16([]byte(magic), b.version())
	label = appendUint40(appendUint40(label, len(b.ids)/idSize), len(b.data))
	data := buffers.Grow(b.data, len(b.ids)+len(b.entries)+len(b.tiers)+len(clockParts)+vector.Overread)
	for _, part := range [...][]byte{b.ids, b.entries, b.tiers, clockParts, noUnit[:vector.Overread]} {
		data = buffers.Append(data, part)
	}
	le.PutUint16(data[len(data)-footerSize-saltSize:], b.Salt)
	copy(data[len(data)-footerSize:], appendChecksum(le.AppendUint32(label, uint32(len(b.tiers)/tierSize)), 0, 0))
	b.data, b.ids, b.entries, b.tiers, b.run = nil, b.ids[:0], b.entries[:0], b.tiers[:0], Run{}
	b.hasText = false
	return data
}

func (b *Builder) version() uint16 {
	switch {
	case b.Salt != 0:
		return Version5
	case b.Format == Version4:
		return Version4
	case b.hasText:
		return textVersion
	}
	return Version
}

// Grow makes room for a file of so many bytes.
func (b *Builder) Grow(bytes int) {
	b.data = buffers.Append(make([]byte, 0, bytes), b.data)
}

// reserve makes room for so many more bytes. Append grows a large slice by quarters, and so would copy a file five times.
func (b *Builder) reserve(bytes int) {
	if len(b.data)+bytes > cap(b.data) {
		b.Grow(len(b.data) + max(bytes, len(b.data)))
	}
}

// endLeaf writes the unfinished leaf.
func (b *Builder) endLeaf(withNode bool) {
	b.addLeaf(b.t, b.v, withNode)
	b.t, b.v = b.t[:0], b.v[:0]
}

func (b *Builder) addLeaf(t []int64, v []float64, withNode bool) {
	b.reserve(len(t)*16 + vector.Overread)
	index, start := len(b.starts), len(b.data)
	shortest, longest := gapsOf(t)
	if shortest == 0 || index > 0 && t[0] <= b.run.last {
		panic("slice: times out of order")
	}
	s := summary{count: len(t), gap: longest, even: shortest >= longest}
	b.starts, b.run.last = append(b.starts, start), t[len(t)-1]
	b.data = appendChecksum(b.appendLeaf(b.data, t, v, s.even), start, unitID{index: index}.seed(b.run.key))
	if index == 0 {
		b.step = int64(s.gap)
	}
	b.run.even = b.run.even && s.even && t[0] == b.run.first+b.step*int64(index*LeafLen) &&
		(s.count == 1 || int64(s.gap) == b.step)
	if withNode {
		wrapped, _, _ := vector.Moments(t, v)
		s.sumT = exact.SumRising(t, wrapped)
		s.sumV.AddAll(v)
		b.addNode(1, &s, t, v, func(i int) int { return index*LeafLen + i })
	}
}

// gapsOf returns the shortest and the longest time between a leaf's neighbours. The shortest is zero unless the times rise.
func gapsOf(t []int64) (shortest, longest uint64) {
	if last := len(t) - 1; last > 0 && t[0] < t[last] {
		if _, steps := vector.Spreads(t); steps.Low > 0 && steps.High < math.MaxInt64/LeafLen { // so none has wrapped
			return uint64(steps.Low), uint64(steps.High)
		}
	}
	shortest = math.MaxUint64
	for i := 1; i < len(t); i++ {
		if t[i] <= t[i-1] {
			return 0, 0
		}
		shortest, longest = min(shortest, uint64(t[i]-t[i-1])), max(longest, uint64(t[i]-t[i-1]))
	}
	return shortest, longest
}

func (b *Builder) appendLeaf(data []byte, t []int64, v []float64, even bool) []byte {
	if even { // its column has only a base and a step
		t = t[:min(len(t), 2)]
	}
	if b.Format != Version4 {
		return b.encoder.appendPoints(data, t, v)
	}
	return b.encoder.appendValues(b.sharer.appendTimes(data, &b.encoder, t), v, true)
}

func (b *Builder) addNode(level int, s *summary, t []int64, v []float64, indexOf func(int) int) {
	l := &b.levels[level]
	l.add(&b.huller, s, t, v, indexOf)
	if len(l.nodes) == PageLen {
		b.endPage(level, level < maxLevels)
	}
}

func (b *Builder) endPage(level int, withNode bool) {
	l := &b.levels[level]
	unit := unitID{level: level, index: len(l.pages.starts)}
	l.pages.add(l.appendPage(l.pages.data, &b.encoder, level), unit.seed(b.run.key))
	unit.sums = true
	l.sums.add(l.appendSums(l.sums.data, &b.encoder), unit.seed(b.run.key))
	if withNode {
		s := l.merged()
		b.addNode(level+1, &s, l.t, l.v, func(i int) int { return l.indexes[i] })
	}
	l.clear()
}

// add takes the shelf's data with one more unit after it.
func (s *shelf) add(data []byte, seed uint32) {
	s.starts, s.data = append(s.starts, len(s.data)), appendChecksum(data, len(s.data), seed)
}

func (b *Builder) endRun() {
	if b.run.n == 0 {
		return
	}
	top := b.run.Levels()
	if len(b.strings) > 0 {
		b.endBlock()
	}
	if len(b.t) > 0 {
		b.endLeaf(top > 0)
	}
	b.reserve(vector.Overread)
	b.sharer.endRun(&b.run, len(b.ids)/idSize, b.data, b.starts, &b.encoder)
	for level := 1; level <= top; level++ {
		if len(b.levels[level].nodes) > 0 {
			b.endPage(level, level < top)
		}
	}
	for level := 1; level <= top; level++ {
		b.unshelve(&b.levels[level].pages)
	}
	for level := 1; level <= top; level++ {
		b.unshelve(&b.levels[level].sums)
	}
	b.addTable()
	for k := range min(top+2, len(b.levels)) {
		b.levels[k].clear()
	}
}

// addTable ends a run whose units are in the file.
func (b *Builder) addTable() {
	table := len(b.data)
	for _, start := range append(b.starts, table) {
		b.data = appendUint40(b.data, start)
	}
	b.addEntry(table)
	b.starts = b.starts[:0]
}

// unshelve moves a shelf's units into the file.
func (b *Builder) unshelve(s *shelf) {
	for _, start := range s.starts {
		b.starts = append(b.starts, len(b.data)+start)
	}
	b.data = buffers.Append(b.data, s.data)
	s.data, s.starts = s.data[:0], s.starts[:0]
}

func (b *Builder) addEntry(table int) {
	var flags byte
	if b.run.even {
		flags = flagEven
	}
	if b.run.text {
		flags, b.hasText = flags|flagText, true
	}
	if b.run.HasTier() {
		flags, b.tiers = flags|flagTier, b.run.tier.append(b.tiers, b.run.id, b.run.key)
	}
	b.ids, b.entries = buffers.Doubled(b.ids), buffers.Doubled(b.entries)
	entry := appendUint40(appendUint40(b.entries, table), b.run.n)
	entry = append(le.AppendUint64(le.AppendUint64(entry, uint64(b.run.first)), uint64(b.run.last)), flags)
	if b.Salt != 0 {
		entry = le.AppendUint16(entry, b.run.salt)
	}
	b.ids, b.entries = le.AppendUint32(b.ids, b.run.id), appendChecksum(entry, len(b.entries), uint32(keyOf(b.run.id, b.Salt)))
}
