package slice

// Gap is two neighbouring points.
type Gap struct {
	BeforeT, AfterT int64
	BeforeV, AfterV float64
}

// Nanos returns the time between them.
func (g *Gap) Nanos() uint64 { return uint64(g.AfterT - g.BeforeT) }

// GapList is a run's longest gaps.
type GapList struct {
	Gaps   []Gap  // in time order
	Others uint64 // no gap that is left out is longer
}

const gapSize = 32

func (l *GapList) append(b []byte) []byte {
	b = le.AppendUint64(b, l.Others)
	for _, g := range l.Gaps {
		b = appendFloat(appendFloat(le.AppendUint64(le.AppendUint64(b, uint64(g.BeforeT)), uint64(g.AfterT)), g.BeforeV), g.AfterV)
	}
	return b
}

// Gaps sets l to a list that has every gap longer than nanos, if the run has such a list. It may have others too.
func (r *Reader) Gaps(l *GapList, nanos uint64) (ok bool, err error) {
	t := &r.run.tier
	l.Gaps, l.Others = l.Gaps[:0], r.run.LongestGap()
	if l.Others <= nanos || !r.run.HasTier() {
		return l.Others <= nanos, nil
	}
	b, err := r.run.bytes(t.gaps, t.head, 0, Summary)
	if err != nil {
		return false, err
	}
	b = b[:t.head-t.gaps]
	if len(b) < 8+crcSize || !checksumOK(b, unitID{level: gapsKind}.seed(r.run.key)) {
		return false, damaged("list of gaps", t.gaps)
	}
	for l.Others, b = le.Uint64(b), b[8:]; len(b) >= gapSize; b = b[gapSize:] {
		l.Gaps = append(l.Gaps, Gap{int64(le.Uint64(b)), int64(le.Uint64(b[8:])), float(b[16:]), float(b[24:])})
	}
	return l.Others <= nanos, nil
}
