package head

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/format/packed"
	"github.com/shardline/shardline/internal/model/series"
)

// testDevice writes to its heads as a state does, beside a plain model.
type testDevice struct {
	t     *testing.T
	rng   *rand.Rand
	hw    Writer
	coder Coder
	rows  Rows
	heads [20]Head
	model [20]map[int64]stored
	bytes int

	unit  int64  // of nearly all times
	coded uint64 // rows before this index are plain, and if it is not zero some later ones
	lines bool   // most rows have one time
	named int    // rows that brought no reference
}

func newTestDevice(t *testing.T, seed uint64) *testDevice {
	d := &testDevice{t: t, rng: rand.New(rand.NewPCG(seed, 2)), unit: []int64{1, 1, 1000}[seed%3], coded: seed % 2 * 100, lines: seed%5 < 2}
	for i := range d.heads {
		d.heads[i].Join(&d.rows, i)
		d.model[i] = map[int64]stored{}
	}
	return d
}

func (d *testDevice) write(index uint64, from, length int64) {
	var times []int64
	added, shares := false, d.rng.IntN(3)
	if d.lines && d.rng.IntN(8) > 0 {
		shares, length = 2, 1
	}
	d.coder.Reset()
	for _, place := range d.rng.Perm(len(d.heads))[d.rng.IntN(len(d.heads))>>d.rng.IntN(4):] {
		same := times != nil && d.rng.IntN(2) < shares
		if !same {
			times = nil
			for range 1 + d.rng.IntN(1<<d.rng.IntN(5)) {
				times = append(times, (from+d.rng.Int64N(length))/d.unit*d.unit+d.rng.Int64N(2000)/1999)
			}
			times = slices.Compact(slices.Sorted(slices.Values(times)))
		}
		var known []Point
		for _, at := range times {
			if p, ok := d.model[place][at]; ok {
				known = append(known, Point{at, p.v})
			}
		}
		first, last := times[0], times[len(times)-1]
		if got := d.hw.AppendStored(nil, &d.heads[place], times); !slices.Equal(got, known) || len(known) > 0 && d.rows.Vacant(first, last) {
			d.t.Fatalf("found %v, want %v, and vacant is %v", got, known, d.rows.Vacant(first, last))
		}
		same, added = same && added, len(known) == 0
		if !added {
			continue
		}
		var values []float64
		for _, at := range times {
			kind := place % 4
			if d.lines {
				kind = 2
			}
			if d.rng.IntN(500) == 0 {
				kind = d.rng.IntN(6)
			}
			v := []float64{
				d.rng.Float64(), float64(d.rng.Float32()), float64(d.rng.IntN(999)) / 10, float64(d.rng.IntN(1<<d.rng.IntN(40))) / -1000,
				math.Copysign(0, -1), -math.MaxFloat64,
			}[kind]
			values, d.model[place][at] = append(values, v), stored{v, index}
		}
		if same {
			d.coder.Add(place, series.Float, nil, packed.AppendValues(nil, values))
		} else {
			d.coder.Add(place, series.Float, times, packed.AppendValues(nil, values))
		}
	}
	if d.coder.Empty() {
		return
	}
	row, dense := d.coder.Row(&d.rows, 0)
	if dense && (index < d.coded || d.coded > 0 && index%5 == 0) {
		row = d.plainRow()
	} else if dense {
		row = d.throughTheLog(&row)
	}
	if dense && d.rows.Admits(&row, index) {
		d.bytes += d.rows.Add(row, index)
		return
	}
	d.coder.Each(func(place int, _ series.Type, t []int64, v []float64) {
		d.bytes += d.hw.Add(&d.heads[place], t, v, index)
	}, new(Block))
}

func (d *testDevice) throughTheLog(made *Row) Row {
	row, name, ok := new(Sequence).Read(new(Sequence).Append(nil, made))
	if !ok || name != 0 && !d.rows.Bind(&row, name) {
		d.t.Fatalf("the row, which names %d, cannot be read", name)
	}
	if name != 0 {
		d.named++
	}
	return row
}

// plainRow returns the coder's fragments as a plain row.
func (d *testDevice) plainRow() Row {
	var (
		draft    Draft
		previous []int64
	)
	d.coder.Each(func(place int, _ series.Type, t []int64, v []float64) {
		draft.Add(place, t[0], t[len(t)-1], packed.AppendTimes(nil, t, 7), packed.AppendValues(nil, v), slices.Equal(t, previous))
		previous = t
	}, new(Block))
	row, _ := draft.Finish()
	row, _, _ = ReadPlain(row.AppendPlain(nil))
	return row
}

func (d *testDevice) seal(upTo uint64) {
	cutter, cuts := NewCutter(upTo), make([]Place, len(d.heads))
	var got []uint64
	tally := d.rows.AppendTally(nil, upTo)
	for i := range d.heads {
		var want []uint64
		for _, at := range slices.Sorted(maps.Keys(d.model[i])) {
			if index := d.model[i][at].index; index <= upTo {
				want = append(want, index)
				delete(d.model[i], at)
			}
		}
		if h := &d.heads[i]; !h.Empty() {
			var novel bool
			if cuts[i], novel = cutter.Cut(h); novel {
				var told []uint64
				if !cutter.EachIndex(h, func(index uint64, count int) { told = append(told, slices.Repeat([]uint64{index}, count)...) }) {
					got = told
				}
			}
		}
		if len(want) > 0 && !slices.Equal(got, want) {
			d.t.Fatalf("the sealed points were written by %v, want %v", got, want)
		}
		var tallied []uint64
		EachTallied(tally, upTo, i, func(index uint64, count int) { tallied = append(tallied, slices.Repeat([]uint64{index}, count)...) })
		if len(tally) > 0 && !d.heads[i].OwnsBy(upTo) && !slices.Equal(tallied, want) {
			d.t.Fatalf("the tally has %v, want %v", tallied, want)
		}
	}
	d.rows.DropThrough(upTo)
	for i := range d.heads {
		d.hw.DropBefore(&d.heads[i], cuts[i])
	}
	d.bytes = d.countBytes()
}

func (d *testDevice) restart() {
	rows := d.rows.Append(nil)
	d.rows = Rows{}
	for i := range d.heads {
		h := &d.heads[i]
		own := slices.Clone(h.Own())
		*h = Head{}
		h.Join(&d.rows, i)
		if err := d.hw.Restore(h, own); err != nil {
			d.t.Fatal(err)
		}
	}
	if err := d.rows.Restore(rows, len(d.heads)); err != nil {
		d.t.Fatal(err)
	}
}

func (d *testDevice) countBytes() int {
	bytes := d.rows.Bytes()
	for i := range d.heads {
		bytes += len(d.heads[i].Own())
	}
	return bytes
}

func TestRowsAgreeWithAMap(t *testing.T) {
	for seed := range uint64(60) {
		d, now, mostRows := newTestDevice(t, seed), int64(-3000), 0
		for index := uint64(1); index < 400; index++ {
			length := 1 + d.rng.Int64N(40*d.unit)>>d.rng.IntN(6)
			if d.rng.Uint64N(100) < seed {
				d.write(index, now-d.rng.Int64N(2000*d.unit), length<<d.rng.IntN(5))
			} else {
				now += 2 * length
				d.write(index, now-length, length)
			}
			place, first := d.rng.IntN(len(d.heads)), now-d.rng.Int64N(2000*d.unit)
			h, model, last := &d.heads[place], d.model[place], first+d.rng.Int64N(d.unit<<d.rng.IntN(12))
			switch d.rng.IntN(100) {
			case 0:
				d.seal(index - d.rng.Uint64N(min(index, 30)))
			case 1:
				d.restart()
			case 2:
				d.bytes += d.hw.Erase(h, first, last)
				maps.DeleteFunc(model, func(t int64, _ stored) bool { return first <= t && t <= last })
			}
			checkSelection(t, h, model, &Selection{first: first, last: last, upTo: 1 + d.rng.Uint64N(2*index), indexed: index%2 == 0}, d.rng.Uint64N(index))
			latest := slices.Max(append(slices.Collect(maps.Keys(model)), math.MinInt64))
			o, _ := h.Outline(math.MinInt64, math.MaxInt64, index, index)
			if h.Last() != latest || h.HasFrom(last) != (latest >= last) ||
				h.Empty() != (len(model) == 0) || o.Count != int64(len(model)) || d.bytes != d.countBytes() {
				t.Fatalf("seed %d: %d points up to %d have the outline %v and end at %d; %d bytes count as %d",
					seed, len(model), latest, o, h.Last(), d.countBytes(), d.bytes)
			}
			mostRows = max(mostRows, len(d.rows.list))
		}
		if mostRows < 20 || d.named < 20 {
			t.Errorf("seed %d: the device never had over %d rows, and %d named a reference", seed, mostRows, d.named)
		}
	}
}

func FuzzRestoredRowsCanBeRead(f *testing.F) {
	d := newTestDevice(nil, 1)
	d.coded = 3
	for index := range uint64(8) {
		d.write(index+1, int64(index)*50, 40)
	}
	f.Add(d.rows.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		d := newTestDevice(t, 0)
		if d.rows.Restore(slices.Clone(data), len(d.heads)) != nil {
			return
		}
		for i := range d.heads {
			if s := WrittenBy(math.MaxUint64).Of(&d.heads[i]); len(s.T) != len(s.V) {
				t.Fatalf("%d times have %d values", len(s.T), len(s.V))
			}
		}
	})
}

// Later rows name a reference by the index of the entry that brought it.
func TestRowsOfOneEntryBringOneReference(t *testing.T) {
	var (
		rows   Rows
		coders [2]Coder
		made   [2]Row
	)
	for i := range coders {
		for place := range 12 {
			coders[i].Add(place, series.Float, []int64{int64(i)}, packed.AppendValues(nil, []float64{float64(100 * i)}))
		}
		made[i], _ = coders[i].Row(&rows, 0)
	}
	if !rows.Admits(&made[0], 7) {
		t.Fatal("the first row is refused")
	}
	rows.Add(made[0], 7)
	if same, next := rows.Admits(&made[1], 7), rows.Admits(&made[1], 8); same || !next {
		t.Errorf("a second reference is admitted in the same entry: %v, and in the next: %v", same, next)
	}
}
