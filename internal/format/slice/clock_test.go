package slice

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/slice/slicetest"
)

// field is the points of one series.
type field struct {
	t []int64
	v []float64
}

// keep returns the points for which a function says so.
func (f field) keep(wanted func(i int) bool) (kept field) {
	for i := range f.t {
		if wanted(i) {
			kept.t, kept.v = append(kept.t, f.t[i]), append(kept.v, f.v[i])
		}
	}
	return kept
}

// with returns the points and one more, just after point i.
func (f field) with(i int) field {
	if f.t[i] == math.MaxInt64-1 || i+1 < len(f.t) && f.t[i]+1 == f.t[i+1] {
		return f
	}
	return field{slices.Insert(slices.Clone(f.t), i+1, f.t[i]+1), slices.Insert(slices.Clone(f.v), i+1, 5)}
}

// device returns fields that have the same n times.
func device(r *rand.Rand, times string, fields, n int) []field {
	all := make([]field, fields)
	t, _ := slicetest.Make(r, times, "flat", n)
	for k := range all {
		_, v := slicetest.Make(r, "regular", "tenths", n)
		all[k] = field{t, v}
	}
	return all
}

func fileOf(format int, fields []field) []byte {
	b := Builder{Format: format}
	for id, f := range fields {
		b.Add(uint32(id), f.t, f.v)
	}
	return b.Finish()
}

// spoil changes a field in one of the ways that real ones differ from their device's lines.
func spoil(r *rand.Rand, f field) field {
	n := len(f.t)
	at, share := r.IntN(n), math.Pow(r.Float64(), 4)
	switch r.IntN(6) {
	case 0:
		return f.keep(func(i int) bool { return i == at || r.Float64() > share })
	case 1:
		return f.keep(func(i int) bool { return i >= at })
	case 2:
		return f.keep(func(i int) bool { return i <= at })
	case 3:
		return f.keep(func(i int) bool { return i <= at || i > at+int(share*float64(n)) })
	case 4:
		for range 1 + int(share*100) {
			f = f.with(r.IntN(len(f.t)))
		}
	}
	return f
}

func randomDevices(r *rand.Rand) (fields []field) {
	for range 1 + r.IntN(3) {
		shape := slicetest.TimeShapes[r.IntN(len(slicetest.TimeShapes))].Name
		for _, f := range device(r, shape, 1+r.IntN(6), 1+r.IntN(20<<r.IntN(11))) {
			for range r.IntN(3) {
				f = spoil(r, f)
			}
			if r.IntN(3) == 0 {
				_, f.v = slicetest.Make(r, "regular", slicetest.ValueShapes[r.IntN(len(slicetest.ValueShapes))].Name, len(f.t))
			}
			fields = append(fields, f)
		}
	}
	if r.IntN(3) == 0 {
		r.Shuffle(len(fields), func(i, j int) { fields[i], fields[j] = fields[j], fields[i] })
	}
	return fields
}

func newRings() (t, v *FieldRing) {
	t, v = new(FieldRing), new(FieldRing)
	for k := range t {
		t[k].Use(new([LeafLen]int32))
		v[k].Use(new([LeafLen]int32))
	}
	return t, v
}

// checkFields compares the leaves that Reader.Fields decodes with the points.
func checkFields(run Run, want field) error {
	var r Reader
	t, v := newRings()
	r.Reset(&run)
	for first, leaves := 0, unitsAt(0, run.n); first < leaves; first++ {
		stop, err := r.Fields(first, min(first+5, leaves), t, v)
		if err != nil {
			return err
		}
		for ; first < stop; first++ {
			n := r.leafLen(first)
			if !slices.Equal(t.At(first).AppendNumbers(nil, 0, n), want.t[first*LeafLen:][:n]) {
				return fmt.Errorf("the fields of leaf %d give other times", first)
			}
		}
	}
	return nil
}

func checkFile(r *rand.Rand, data []byte, fields []field) (sharing int, _ error) {
	f, err := Open(data)
	if err != nil {
		return 0, err
	}
	for id, want := range fields {
		run, err := f.Run(uint32(id))
		if err == nil {
			err = errors.Join(checkRun(r, run, want.t, want.v), checkFields(run, want))
		}
		if err != nil {
			return 0, fmt.Errorf("series %d: %w", id, err)
		}
		if run.SharesClock() {
			sharing++
		}
	}
	return sharing, nil
}

// rewrite is a merge, which copies some runs and codes the others again.
func rewrite(t *testing.T, data []byte, fields []field, copies func(id int) bool) []byte {
	f, err := Open(data)
	b := Builder{Format: Version4}
	for id := 0; id < len(fields) && err == nil; id++ {
		var run Run
		if !copies(id) {
			b.Add(uint32(id), fields[id].t, fields[id].v)
		} else if run, err = f.Run(uint32(id)); err == nil {
			err = b.Copy(&run, nil)
		}
	}
	if err != nil {
		t.Fatal(err)
	}
	return b.Finish()
}

func TestSharedTimesComeBack(t *testing.T) {
	defer vector.Limit(vector.AVX512)
	shared := 0
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 1))
		fields := randomDevices(r)
		data := fileOf(Version4, fields)
		vector.Limit(vector.Portable + vector.Tier(seed%3))
		if !bytes.Equal(data, fileOf(Version4, fields)) {
			t.Fatalf("seed %d: the bytes depend on the processor", seed)
		}
		if old := fileOf(Version, fields); len(data) > len(old)+len(old)/100+2*clockPartSize*len(fields) {
			t.Errorf("seed %d: %d bytes, and %d with no clocks", seed, len(data), len(old))
		}
		sharing, err := checkFile(r, data, fields)
		if err == nil {
			_, err = checkFile(r, rewrite(t, data, fields, func(int) bool { return r.IntN(2) == 0 }), fields)
		}
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		shared += sharing
		vector.Limit(vector.AVX512)
	}
	if shared < 300 {
		t.Errorf("only %d runs shared a clock", shared)
	}
}

// A run that has missed a row reads each block along the line of the one before, which may lie far from it.
func TestAClockMayJumpOrChangePaceBetweenBlocks(t *testing.T) {
	for seed := range uint64(50) {
		r := rand.New(rand.NewPCG(seed, 3))
		fields := device(r, "nanojitter", 2, 30*LeafLen)
		var late, slower int64
		for i := range fields[0].t {
			if i%LeafLen == 0 && r.IntN(3) == 0 {
				late, slower = late+r.Int64N(1<<r.IntN(34)), r.Int64N(1<<r.IntN(26))
			}
			late += slower
			fields[0].t[i] += late
		}
		missed := r.IntN(LeafLen)
		fields[1] = fields[1].keep(func(i int) bool { return i > missed })
		if sharing, err := checkFile(r, fileOf(Version4, fields), fields); err != nil || sharing != 2 {
			t.Fatalf("seed %d: %d runs share: %v", seed, sharing, err)
		}
	}
}

func TestARunThatIsCopiedOutStandsAlone(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	fields := device(r, "nanojitter", 3, 20000)
	fields[2] = fields[2].keep(func(i int) bool { return i > 15000 && i%100 != 0 })
	data := fileOf(Version4, fields)
	for id, want := range fields {
		run := openRun(t, data, uint32(id))
		extract, err := run.Extract(math.MaxInt)
		size, sizeErr := run.ExtractedBytes()
		if err := errors.Join(err, sizeErr, checkRun(r, openRun(t, extract, uint32(id)), want.t, want.v)); err != nil || !run.SharesClock() {
			t.Fatalf("series %d: %v", id, err)
		}
		if alone := len(fileOf(Version, []field{want})); size != len(extract) || size > alone+alone/10 {
			t.Errorf("series %d takes %d bytes, announced as %d, and %d if written alone", id, len(extract), size, alone)
		}
		if short, _ := run.Extract(size / 2); short != nil {
			t.Errorf("series %d: %d bytes passed a limit of %d", id, len(short), size/2)
		}
	}
}

// timeBytes returns the size of a field's own columns of times.
func timeBytes(f field) (size int) {
	for leaf := range slices.Chunk(f.t, LeafLen) {
		size += len(new(encoder).appendIntegers(nil, leaf))
	}
	return size
}

// TestHowOftenTimesAreStored counts in units of one field's own times.
func TestHowOftenTimesAreStored(t *testing.T) {
	const n, count = 40000, 20
	r := rand.New(rand.NewPCG(1, 2))
	whole := device(r, "nanojitter", count, n)
	each := float64(timeBytes(whole[0]))
	change := func(ids []int, how func(field) field) []field {
		fields := slices.Clone(whole)
		for _, id := range ids {
			fields[id] = how(fields[id])
		}
		return fields
	}
	all := r.Perm(count)
	mixed := slices.Clone(whole)
	for id, f := range device(r, "nanojitter", count/2, n) {
		mixed[2*id] = f
	}
	keeping := func(wanted func(int) bool) func(field) field { return func(f field) field { return f.keep(wanted) } }
	for _, c := range []struct {
		name   string
		fields []field
		most   float64
	}{
		{"whole lines", whole, 2},
		{"two devices in turn", mixed, 3},
		{"a late point in each field", change(all, func(f field) field { return f.with(r.IntN(n)) }), 2},
		{"a delete in each field", change(all, func(f field) field {
			from := r.IntN(n)
			return f.keep(func(i int) bool { return i < from || i > from+300 })
		}), 2.3},
		{"each field lacks one line in 100", change(all, keeping(func(int) bool { return r.IntN(100) > 0 })), 3},
		{"the first field stops", change([]int{0}, keeping(func(i int) bool { return i < n*2/3 })), 2},
		{"the first field starts late", change([]int{0}, keeping(func(i int) bool { return i > n/3 })), 2},
		{"a delete in the first field", change([]int{0}, keeping(func(i int) bool { return i < n/2 || i > n/2+n/10 })), 2},
		{"two fields are sparse", change([]int{5, 6}, keeping(func(i int) bool { return i == 0 || r.IntN(4) == 0 })), 2.7},
	} {
		own := 0
		for _, f := range c.fields {
			own += timeBytes(f)
		}
		data := fileOf(Version4, c.fields)
		times := float64(own-len(fileOf(Version, c.fields))+len(data)) / each
		if t.Logf("%s: %.2f", c.name, times); times > c.most {
			t.Errorf("%s: the times are stored %.2f times, want at most %v", c.name, times, c.most)
		}
		// A merge copies all runs but one.
		if again := rewrite(t, data, c.fields, func(id int) bool { return id != count-1 }); float64(len(again)-len(data)) > each/10 {
			t.Errorf("%s: a merge made %d bytes of %d", c.name, len(again), len(data))
		}
	}
}

// The second field takes over the clock, and the first follows it.
func TestALargeHoleInTheFirstFieldCostsNoSecondClock(t *testing.T) {
	for seed := range uint64(100) {
		r := rand.New(rand.NewPCG(seed, 4))
		n := 8*LeafLen + r.IntN(20000)
		fields := device(r, "nanojitter", 3+r.IntN(4), n)
		whole, length := fileOf(Version4, fields), n/30+r.IntN(n/3)
		from := min(max(r.IntN(n)-length/2, 0), n-length)
		if from < LeafLen { // a run whose first two leaves find no rows seldom looks again
			from = 0
		}
		fields[0] = fields[0].keep(func(i int) bool { return i < from || i >= from+length })
		data := fileOf(Version4, fields)
		copied := rewrite(t, data, fields, func(int) bool { return true })
		for _, file := range [][]byte{data, copied} {
			if sharing, err := checkFile(r, file, fields); err != nil || sharing != len(fields) {
				t.Fatalf("seed %d: %d of %d runs share: %v", seed, sharing, len(fields), err)
			}
			if len(file) > len(whole)+8*LeafLen { // the leaf that reaches across the hole has its own times
				t.Errorf("seed %d: %d bytes have become %d", seed, len(whole), len(file))
			}
		}
	}
}

func TestCheapTimesAreNotShared(t *testing.T) {
	for _, times := range []string{"regular", "outages"} {
		fields := device(rand.New(rand.NewPCG(1, 2)), times, 5, 30000)
		old, data := fileOf(Version, fields), fileOf(Version4, fields)
		if !bytes.Equal(old[:len(old)-footerSize], data[:len(data)-footerSize]) {
			t.Errorf("%s: more than the footer differs, in %d bytes against %d", times, len(data), len(old))
		}
	}
}

func TestClocksThatNoRunFollowsTakeLittleMemory(t *testing.T) {
	r, b := rand.New(rand.NewPCG(1, 2)), Builder{Format: Version4}
	for id := range uint32(2 * maxOffers) {
		f := device(r, "nanojitter", 1, 40)[0]
		b.Add(id, f.t, f.v)
	}
	for _, c := range b.sharer.byFirst {
		if c.data != nil {
			t.Fatalf("the times of run %d were copied", c.leader)
		}
	}
	if n := len(b.sharer.byFirst); n < maxOffers/2 || n > maxOffers {
		t.Errorf("%d clocks are on offer", n)
	}
}

// BenchmarkSeal writes short runs of jittered times, which are each series' own or each device's.
func BenchmarkSeal(b *testing.B) {
	for _, width := range []int{1, 60} {
		r := rand.New(rand.NewPCG(1, 2))
		var fields []field
		for len(fields) < 6000 {
			fields = append(fields, device(r, "nanojitter", width, 200)...)
		}
		for _, format := range []int{Version, Version4} {
			b.Run(fmt.Sprintf("%d-fields/%d", width, format), func(b *testing.B) {
				for b.Loop() {
					fileOf(format, fields)
				}
			})
		}
	}
}
