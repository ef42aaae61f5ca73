package slice

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/shardline/shardline/internal/base/vector"
)

const (
	// maxListedGaps is how many of its longest gaps a tier lists.
	maxListedGaps = 64
	// headShare is the part of a run whose exact sums are copied to the head: more than two buckets of most charts.
	headShare = 20
)

// Tier is the summaries of a run, ready to be written before its leaves.
type Tier struct {
	tier     // with offsets into data
	data     []byte
	leafData []byte // the run's leaves
	run      Run
}

// NewTier returns a tier for a run that has a pyramid, with no sieve so far.
func (r *Run) NewTier() (*Tier, error) {
	reader := r.reader()
	defer readers.Put(reader)
	t := &Tier{run: *r}
	if err := t.addEnds(reader); err != nil {
		return nil, err
	}
	if err := t.addGaps(reader); err != nil {
		return nil, err
	}
	if err := t.addHead(reader); err != nil {
		return nil, err
	}
	if err := t.addGuide(reader); err != nil {
		return nil, err
	}
	from, _ := r.start() // it has just been read
	if r.file.src == nil {
		t.leafData = r.file.data[from:][:t.LeafBytes()]
		return t, nil
	}
	return t, r.file.each(from, from+t.LeafBytes(), 0, Points, func(b []byte) { t.leafData = append(t.leafData, b...) })
}

// With returns the tier with sieves before it. A chart's first read goes on from its sieve to the first leaves,
// so the last is the cheapest to use.
func (t *Tier) With(sieves ...*SieveWriter) *Tier {
	with := &Tier{tier: t.tier}
	for k, w := range sieves {
		with.sieves[k] = w.Sieve
		with.sieves[k].from = len(with.data)
		with.data = append(with.data, w.finish()...)
		with.sieves[k].to = len(with.data)
		if w.Lead > 0 && k+1 < len(sieves) {
			with.data = append(append(with.data, t.data...), t.leafData[:t.copiedBytes(w.Lead)]...)
			with.sieves[k].copied = len(with.data) - with.sieves[k].to
		}
	}
	with.shift(len(with.data))
	with.count, with.data = len(sieves), append(with.data, t.data...)
	return with
}

// copiedBytes returns how much of the leaves is copied for so many of the first points.
func (t *Tier) copiedBytes(lead int) int {
	if t.run.SharesClock() {
		return t.run.leadBytes(lead, t.LeafBytes())
	}
	return t.LeafBytes() * min(lead, t.run.n) / t.run.n
}

// addGaps reads all the times. It lists the longest gaps that are well beyond the run's pace.
func (t *Tier) addGaps(r *Reader) error {
	var list GapList
	least := uint64(r.run.last-r.run.first) / uint64(r.run.n) * 8
	trim := func() {
		slices.SortStableFunc(list.Gaps, func(a, b Gap) int { return cmp.Compare(b.Nanos(), a.Nanos()) })
		if len(list.Gaps) > maxListedGaps {
			list.Others, list.Gaps = max(list.Others, list.Gaps[maxListedGaps].Nanos()), list.Gaps[:maxListedGaps]
		}
	}
	last := r.run.first
	for index := range unitsAt(0, r.run.n) {
		times, err := r.leafTimes(index)
		if err != nil {
			return err
		}
		longest := uint64(times[0] - last)
		if len(times) > 1 {
			_, steps := vector.Spreads(times)
			longest = max(longest, uint64(steps.Low), uint64(steps.High)) // a step of 2^63 or more is negative
		}
		t.longestGap, last = max(t.longestGap, longest), times[len(times)-1]
		if longest <= max(least, list.Others) {
			list.Others = max(list.Others, longest)
			continue
		}
		near, values, err := r.AppendPoints(nil, nil, max(0, index*LeafLen-1), index*LeafLen+len(times))
		if err != nil {
			return err
		}
		for i := 1; i < len(near); i++ {
			g := Gap{BeforeT: near[i-1], BeforeV: values[i-1], AfterT: near[i], AfterV: values[i]}
			if g.Nanos() > max(least, list.Others) {
				list.Gaps = append(list.Gaps, g)
			} else {
				list.Others = max(list.Others, g.Nanos())
			}
		}
		if len(list.Gaps) > 4*maxListedGaps {
			trim()
		}
	}
	trim()
	slices.SortFunc(list.Gaps, func(a, b Gap) int { return cmp.Compare(a.BeforeT, b.BeforeT) })
	t.data = appendChecksum(list.append(nil), 0, unitID{level: gapsKind}.seed(r.run.key))
	return nil
}

func (t *Tier) addEnds(r *Reader) error {
	var ends [2]float64
	err := cmp.Or(r.Read(nil, ends[:1], 0), r.Read(nil, ends[1:], r.run.n-1))
	t.firstV, t.lastV = ends[0], ends[1]
	return err
}

// addHead copies the first units of exact sums, and then says where each is.
func (t *Tier) addHead(r *Reader) error {
	t.head, t.headPages = len(t.data), unitsAt(1, min(r.run.n, r.run.n/headShare+PageLen*LeafLen))
	table := make([]byte, 4)
	for index := range t.headPages {
		u := unitID{level: 1, index: index, sums: true}
		var c cursor
		r.open(&c, u)
		if err := r.check(u, &c, true); err != nil {
			return err
		}
		t.data = append(t.data, c.b[:c.end+crcSize]...)
		table = le.AppendUint32(table, uint32(len(t.data)-t.head))
	}
	t.data = append(t.data, table...)
	return nil
}

func (t *Tier) addGuide(r *Reader) error {
	sizes, start := make([]int, unitsAt(0, r.run.n)), 0
	for index := range sizes {
		from, to, err := r.locate(unitID{index: index}, 1)
		if err != nil {
			return err
		}
		sizes[index] = to - from
	}
	t.guide, t.leastLeaf = len(t.data), slices.Min(sizes[:len(sizes)-1]) // the last ends with the leaves
	t.guideBits = uint8(bits.Len(uint(slices.Max(sizes[:len(sizes)-1]) - t.leastLeaf)))
	for first := 0; first < len(sizes); first += PageLen {
		times, err := r.leafTimes(first)
		if err != nil {
			return err
		}
		w := bitWriter{b: appendUint40(le.AppendUint64(t.data, uint64(times[0])), start)}
		for index := first; index < first+PageLen; index++ {
			size := 0
			if index < len(sizes) {
				size = sizes[index]
			}
			w.put(uint64(size-t.leastLeaf), uint(t.guideBits))
			start += size
		}
		t.data = w.finish()
	}
	t.leaves, t.leavesEnd = len(t.data), len(t.data)+start
	return nil
}

// Size returns the bytes that the tier adds to a file. A nil tier adds none.
func (t *Tier) Size() int {
	if t == nil {
		return 0
	}
	return len(t.data) + tierSize
}

// LeafBytes returns the size of the run's leaves.
func (t *Tier) LeafBytes() int { return t.leavesEnd - t.leaves }
