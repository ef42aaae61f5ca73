package sift

import (
	"math"
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/format/slice/colddisk"
	"github.com/shardline/shardline/internal/format/slice/slicetest"
	"github.com/shardline/shardline/internal/sampling/sample"
	"github.com/shardline/shardline/internal/tools/fleet"
)

// Each place between two points is marked, by its rank and by its time, and what its link says is held against the raw points.
func TestLinksSayWhatThePointsAre(t *testing.T) {
	linked := 0
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 6))
		times, values := slicetest.Straight(r, 600+r.IntN(1500))
		b := slice.Builder{Format: slice.Version4}
		b.Add(0, times, values)
		run := must(must(slice.Open(b.Finish())).Run(0))
		run = must(Run(&run, slice.Sieve{Points: 40, BlockBits: uint8(r.IntN(6))}))
		if run.Sieves()[0].Magnified {
			sample.Magnify(values)
		}
		var reader slice.Reader
		reader.Reset(&run)
		for i := 1; i < len(times); i++ {
			var marks [2]slice.Mark
			sieve := &run.Sieves()[0]
			must(0, reader.MarkRank(&marks[0], sieve, i))
			must(0, reader.MarkTime(&marks[1], sieve, times[i]-r.Int64N(times[i]-times[i-1])))
			for k := range marks {
				m, page := &marks[k], must(reader.SievePage(sieve, marks[k].Page))
				if !page.InLink(m) {
					continue
				}
				if linked++; !linkIsTrue(page, m, i, times, values) {
					t.Fatalf("seed %d: the link before point %d is wrong at %+v", seed, i, m)
				}
			}
		}
	}
	if linked < 200_000 {
		t.Fatalf("only %d marks were in links", linked)
	}
}

// linkIsTrue checks the link at a mark just before point i.
func linkIsTrue(page *slice.SievePage, m *slice.Mark, i int, t []int64, v []float64) bool {
	var l slice.Link
	page.Link(&l, m.Next-1)
	before, after := page.Around(m)
	if l.First >= i || l.Last < i || t[l.First] != l.FirstT || t[l.Last] != l.LastT || before >= t[i] || after <= t[i-1] {
		return false
	}
	if l.Step != 0 && (l.Time(i) != t[i] || m.Rank != i || m.Doubt != 0) {
		return false
	}
	if math.Float64bits(l.Value(i-1)) != math.Float64bits(v[i-1]) || !isOnLine(t, v, l.First, l.Last, i) {
		return false
	}
	other := (i * 7919) % len(t)
	return !l.Meets(t[other], v[other]) || isOnLine(t, v, l.First, l.Last, other)
}

// isOnLine reports whether point i is exactly on the line through the points a and b.
func isOnLine(t []int64, v []float64, a, b, i int) bool {
	cross := func(j, k int) *big.Rat {
		rise := new(big.Rat).Sub(new(big.Rat).SetFloat64(v[j]), new(big.Rat).SetFloat64(v[a]))
		return rise.Mul(rise, big.NewRat(t[k]-t[a], 1))
	}
	return cross(b, i).Cmp(cross(i, b)) == 0
}

func TestStraightSignalsNeedNoLeaves(t *testing.T) {
	for _, name := range []string{"mix_stepped", "mix_counter_steady", "flat"} {
		times, values := must(fleet.New(name, 1, 1)).Append(nil, nil, 0, 20000*day, 20007*day)
		b := slice.Builder{Format: slice.Version4}
		b.Add(0, times, values)
		data := must(File(t.Context(), b.Finish()))
		for _, aim := range []sample.Aim{{Points: 5184}, {Nanos: 5194e9}} {
			var part sample.Part
			disk := colddisk.New(data, 512)
			disk.Prompt = true
			must(chart(&part, must(must(slice.OpenFrom(disk, len(data))).Run(0)), aim))
			if part.Misses().Total() > 1 || disk.Bytes > len(data)/5 {
				t.Errorf("%s, %+v: %+v, and read %d of %d bytes", name, aim, part.Misses(), disk.Bytes, len(data))
			}
		}
	}
}

// A filter's output decays to a subnormal value while its input is zero, and a run may begin there.
func TestOnlyRunsOfMinuteValuesAreMagnified(t *testing.T) {
	for _, ordinaryFrom := range []int{100, math.MaxInt} {
		times, values := must(fleet.New("walk", 1, 1)).Append(nil, nil, 0, 20000*day, 20002*day)
		for i := range min(ordinaryFrom, len(values)) {
			values[i] = math.Ldexp(values[i], -1040)
		}
		b := slice.Builder{Format: slice.Version4}
		b.Add(0, times, values)
		run := must(must(slice.Open(must(File(t.Context(), b.Finish())))).Run(0))
		if sieves := run.Sieves(); len(sieves) == 0 || sieves[0].Magnified != (ordinaryFrom > len(values)) {
			t.Errorf("with ordinary values from point %d, the sieves are %+v", ordinaryFrom, sieves)
		}
	}
}
