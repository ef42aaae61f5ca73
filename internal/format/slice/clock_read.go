package slice

// clockPart is the part of a clock that a run uses. Its zero value is none.
type clockPart struct {
	from, to           int // the offsets of the blocks
	firstLeaf, endLeaf int // the leaves outside these have their own times
}

// clockPartSize is that of a record in the directory.
const clockPartSize = idSize + offsetSize + 3*4 + crcSize

func (p *clockPart) size() int { return p.to - p.from }

func clockPartSeed(key runKey) uint32 { return unitID{level: clockKind, index: 1}.seed(key) }

func (p *clockPart) append(b []byte, id uint32, key runKey) []byte {
	start := len(b)
	b = le.AppendUint32(appendUint40(le.AppendUint32(b, id), p.from), uint32(p.size()))
	b = le.AppendUint32(le.AppendUint32(b, uint32(p.firstLeaf)), uint32(p.endLeaf))
	return appendChecksum(b, start, clockPartSeed(key))
}

// decode reads the record of a run, and reports whether it is sound.
func (p *clockPart) decode(b []byte, r *Run) bool {
	p.from, p.firstLeaf, p.endLeaf = uint40(b[4:]), int(le.Uint32(b[13:])), int(le.Uint32(b[17:]))
	p.to = p.from + int(le.Uint32(b[9:]))
	return checksumOK(b, clockPartSeed(r.key)) && p.to <= r.file.directory
}

func (f *File) findClockPart(r *Run, place int) error {
	b, at, err := f.record(f.clockPartsAt(), f.clockParts, clockPartSize, r.id, place)
	if err != nil || b != nil && r.clock.decode(b, r) {
		return err
	}
	return damaged("record of a clock", at)
}

// SharesClock reports whether some of the run's times lie apart from its values, so that a leaf may take two reads.
func (r *Run) SharesClock() bool { return r.clock.size() > 0 }

// readClockAhead starts reading the blocks that the leaves [first, end) probably name, so that they come in with those.
func (r *Run) readClockAhead(first, end int, kind Kind) {
	p := &r.clock
	first, end = max(first, p.firstLeaf), min(end, p.endLeaf)
	if first >= end {
		return
	}
	each := float64(p.size()) / float64(p.endLeaf-p.firstLeaf)
	from := p.from + int(each*float64(first-p.firstLeaf-1))
	to := p.from + int(each*float64(end-p.firstLeaf+1))
	r.file.ahead(max(from, p.from), min(to, p.to), kind)
}

// expectLeaves is readClockAhead for leaves that are about to be read at an offset, unless those are at hand.
func (r *Run) expectLeaves(first, end, offset int) {
	if r.SharesClock() && r.file.src != nil {
		if from, to := r.place(offset, offset+1); len(r.file.peek(from, to)) == 0 {
			r.readClockAhead(first, end, Points)
		}
	}
}

// takeRows reads the times of the leaf that c begins into r.named, if they are rows of the clock. The leaf must then be
// decoded and checked before the times are asked for, as reading those ends the life of its bytes.
func (r *Reader) takeRows(c *cursor) bool { return r.run.SharesClock() && c.rows(&r.named) }

// blocks returns the bytes of the blocks that r.named names.
func (r *Reader) blocks() ([]byte, error) {
	p, s := &r.run.clock, &r.named
	if s.offset < 0 || s.size <= crcSize || s.size > maxUnitSize || s.offset > p.size()-s.size {
		return nil, r.badClock()
	}
	return r.run.file.bytes(p.from+s.offset, p.from+s.offset+s.size, p.to, Points)
}

func (r *Reader) badClock() error {
	return damaged("block of a clock", r.run.clock.from+r.named.offset)
}

// clockScratch is the memory for rows that are not just one block.
type clockScratch struct {
	window blockWindow
	pair   blockPair
}

func (r *Reader) scratch() *clockScratch {
	if r.clock == nil {
		r.clock = new(clockScratch)
	}
	return r.clock
}

// isOneBlock reports whether the n times of r.named are all of the first of its blocks.
func (r *Reader) isOneBlock(blocks []byte, n int) bool {
	return r.named.row == 0 && int(blocks[0])+1 == n && r.named.isStretch()
}

// following returns some bytes to prefetch after the blocks of r.named, if those follow the last.
func (r *Reader) following(blocks []byte) []byte {
	s := &r.named
	inTurn := s.offset <= r.nextBlock && r.nextBlock < s.offset+s.size
	r.nextBlock = s.offset + s.size
	if !inTurn || lookAhead+s.size >= len(blocks) {
		return nil
	}
	return blocks[lookAhead : lookAhead+s.size]
}

// rowTimes fills dst with the times of r.named. It needs capacity as for vector.Unpack.
func (r *Reader) rowTimes(dst []int64) error {
	b, err := r.blocks()
	if err != nil {
		return err
	}
	if !r.isOneBlock(b, len(dst)) {
		if !r.named.pick(dst, r.scratch().window.decode(b, r.named.size)) {
			return r.badClock()
		}
		return nil
	}
	c, _ := openBlock(b, r.named.size)
	c.ahead = r.following(b)
	c.share = len(c.ahead)
	if !c.column(dst, 0) || !c.endsBlock() || dst[0] != r.named.first {
		return r.badClock()
	}
	return nil
}
