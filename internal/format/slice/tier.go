package slice

import "math"

const (
	// MaxSieves is the most sieves that a run has.
	MaxSieves = 4

	flagMagnified = 0x40 // in a sieve's block bits

	sieveSize = 22                       // points, nanos, size, copied, block bits, reach
	tierSize  = 56 + MaxSieves*sieveSize // a record in the directory
)

// Sieve describes a summary of a run from which a chart with large buckets is drawn nearly without the leaves.
// It serves buckets of at least Points points, and buckets that last at least Nanos.
type Sieve struct {
	Points    int
	Nanos     int64
	BlockBits uint8
	Arcs      bool  // it has arcs, and no candidates; only where the run MayLink
	Magnified bool  // it is of the values times 2^1000; likewise
	Reach     uint8 // unless zero, it does not pay for buckets over this many times as large

	from, to int // its offsets
	copied   int // how many bytes after it are a copy of those from the tier's gaps on
}

// Size returns the sieve's bytes.
func (s *Sieve) Size() int { return s.to - s.from }

// PageLen returns how many points a page covers.
func (s *Sieve) PageLen() int { return PageBlocks << s.BlockBits }

func (s *Sieve) seed(key runKey, page int) uint32 {
	return unitID{level: sieveKind, index: page}.seed(key) ^ uint32(s.Points)*0x85ebca6b
}

// tier says where the summaries before a long run's leaves are, and holds what needs no read.
type tier struct {
	sieves            [MaxSieves]Sieve // in the file's order
	count             int
	gaps, head, guide int // offsets
	leaves, leavesEnd int
	headPages         int   // the pages of level 1 whose exact sums are in the head too
	leastLeaf         int   // the guide counts leaves' sizes from this
	guideBits         uint8 // for each
	firstV, lastV     float64
	longestGap        uint64

	// While a sieve with a copy is in use, the bytes from gaps to copyEnd are read this far back.
	copyEnd, copyShift int
}

func (t *tier) start() int {
	if t.count > 0 {
		return t.sieves[0].from
	}
	return t.gaps
}

// shift moves the tier and its run within a file.
func (t *tier) shift(by int) {
	for k := range t.count {
		t.sieves[k].from, t.sieves[k].to = t.sieves[k].from+by, t.sieves[k].to+by
	}
	t.gaps, t.head, t.guide, t.leaves, t.leavesEnd = t.gaps+by, t.head+by, t.guide+by, t.leaves+by, t.leavesEnd+by
}

func (t *tier) append(b []byte, id uint32, key runKey) []byte {
	start := len(b)
	b = appendUint40(appendUint40(le.AppendUint32(b, id), t.leaves), t.leavesEnd)
	b = le.AppendUint64(appendFloat(appendFloat(b, t.firstV), t.lastV), t.longestGap)
	b = le.AppendUint32(le.AppendUint16(b, uint16(t.head-t.gaps)), uint32(t.guide-t.head))
	b = append(le.AppendUint16(le.AppendUint32(b, uint32(t.headPages)), uint16(t.leastLeaf)), t.guideBits, byte(t.count))
	for _, s := range t.sieves {
		b = le.AppendUint32(le.AppendUint64(le.AppendUint32(b, uint32(s.Points)), uint64(s.Nanos)), uint32(s.Size()))
		bits := s.BlockBits
		if s.Arcs {
			bits |= flagArcs
		}
		if s.Magnified {
			bits |= flagMagnified
		}
		b = append(le.AppendUint32(b, uint32(s.copied)), bits, s.Reach)
	}
	return appendChecksum(b, start, uint32(^key))
}

// decode reads the record of a run, and reports whether it is sound.
func (t *tier) decode(b []byte, r *Run) bool {
	t.leaves, t.leavesEnd, t.firstV, t.lastV, t.longestGap = uint40(b[4:]), uint40(b[9:]), float(b[14:]), float(b[22:]), le.Uint64(b[30:])
	t.headPages, t.leastLeaf, t.guideBits, t.count = int(le.Uint32(b[44:])), int(le.Uint16(b[48:])), b[50], int(b[51])
	if !checksumOK(b, uint32(^r.key)) || t.count > MaxSieves || t.guideBits > 16 {
		return false
	}
	t.guide = t.leaves - unitsAt(1, r.n)*t.guideRecord()
	t.head = t.guide - int(le.Uint32(b[40:]))
	t.gaps = t.head - int(le.Uint16(b[38:]))
	for k, end := t.count-1, t.gaps; k >= 0; k-- {
		f := b[52+k*sieveSize:]
		s := Sieve{Points: int(le.Uint32(f)), Nanos: int64(le.Uint64(f[4:])), copied: int(le.Uint32(f[16:])), Reach: f[21]}
		s.BlockBits, s.Arcs, s.Magnified = f[20]&^(flagArcs|flagMagnified), f[20]&flagArcs != 0, f[20]&flagMagnified != 0
		s.to = end - s.copied
		s.from = s.to - int(le.Uint32(f[12:]))
		if s.BlockBits > MaxBlockBits || s.Size() < s.tableSize(r.n) {
			return false
		}
		t.sieves[k], end = s, s.from
	}
	return t.start() >= 0 && t.leaves < t.leavesEnd && t.leavesEnd <= r.table && 4*(t.headPages+1) <= t.guide-t.head
}

// HasTier reports whether the run has summaries before its leaves.
func (r *Run) HasTier() bool { return r.tier.leaves > 0 }

// Sieves returns the run's sieves.
func (r *Run) Sieves() []Sieve { return r.tier.sieves[:r.tier.count] }

// Use has the run read the copy that goes with a sieve, if there is one, in place of the original.
func (r *Run) Use(s *Sieve) {
	r.tier.copyEnd, r.tier.copyShift = r.tier.gaps+s.copied, r.tier.gaps-s.to
}

// place returns where to read the bytes [from, to).
func (r *Run) place(from, to int) (int, int) {
	if t := &r.tier; to <= t.copyEnd && from >= t.gaps {
		return from - t.copyShift, to - t.copyShift
	}
	return from, to
}

// bytes is File.bytes for a part of the run that may have a copy.
func (r *Run) bytes(from, to, limit int, kind Kind) ([]byte, error) {
	from, to = r.place(from, to)
	return r.file.bytes(from, to, limit, kind)
}

// EndValues returns the values of the first and last points of a run with a tier.
func (r *Run) EndValues() (first, last float64) { return r.tier.firstV, r.tier.lastV }

// LongestGap returns a bound on the time between neighbouring points.
func (r *Run) LongestGap() uint64 {
	switch {
	case r.even:
		return r.Step()
	case r.HasTier():
		return r.tier.longestGap
	}
	return math.MaxUint64
}

// HeadLen returns how many of the first points have their exact sums beside the first leaves.
func (r *Run) HeadLen() int { return min(r.n, r.tier.headPages*PageLen*LeafLen) }
