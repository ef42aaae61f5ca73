package head

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/format/packed"
)

// These heads are long enough for marks, and their writes for several blocks, which the model of a whole state lacks.
func TestLongHeadsAgreeWithAMap(t *testing.T) {
	for seed := range uint64(20) {
		var (
			rng   = rand.New(rand.NewPCG(seed, 0))
			hw    Writer
			h     Head
			model = map[int64]stored{}
			now   = int64(-2000)
		)
		draw := func() (first, last int64) {
			first = now - rng.Int64N(1<<rng.IntN(15))
			return first, first + rng.Int64N(1<<rng.IntN(15))
		}
		for index := uint64(1); index < 400; index++ {
			at := now
			if rng.Uint64N(20) < seed {
				at, _ = draw()
			}
			var times []int64
			for range 1 + rng.IntN(1<<rng.IntN(10)) {
				at += 1 + rng.Int64N(5)
				times = append(times, at)
			}
			now = max(now, at)
			var fresh, known []Point
			for _, at := range times {
				if p, ok := model[at]; ok {
					known = append(known, Point{at, p.v})
				} else {
					fresh = append(fresh, Point{at, rng.Float64()})
					model[at] = stored{fresh[len(fresh)-1].V, index}
				}
			}
			if got := hw.AppendStored(nil, &h, times); !slices.Equal(got, known) {
				t.Fatalf("seed %d: found %v, want %v", seed, got, known)
			}
			if times, values := AppendColumns(nil, nil, fresh); len(fresh) > 0 {
				hw.Add(&h, times, values, index)
			}
			switch first, last := draw(); rng.IntN(60) {
			case 0:
				hw.rewrite(&h, h.walk(math.MinInt64, math.MaxInt64), first, last)
				maps.DeleteFunc(model, func(t int64, _ stored) bool { return first <= t && t <= last })
			case 1:
				data := slices.Clone(h.data)
				h = Head{}
				if err := hw.Restore(&h, data); err != nil {
					t.Fatal(err)
				}
			case 2, 3, 4, 5, 6, 7, 8, 9:
				checkSelection(t, &h, model, &Selection{first: first, last: last, upTo: 1 + rng.Uint64N(2*index), indexed: true}, rng.Uint64N(index))
			}
		}
		if h.guide == nil {
			t.Errorf("seed %d: the head never grew long", seed)
		}
	}
}

func checkSelection(t *testing.T, h *Head, model map[int64]stored, s *Selection, after uint64) {
	var want Selection
	for at := s.first; at <= s.last; at++ {
		if p, ok := model[at]; ok && p.index <= s.upTo {
			want.T, want.V, want.Index = append(want.T, at), append(want.V, p.v), append(want.Index, p.index)
		}
	}
	for range 2 { // the second time, it knows the shape
		s.Of(h)
		if !slices.Equal(s.T, want.T) || !slices.Equal(s.V, want.V) || s.indexed && !slices.Equal(s.Index, want.Index) {
			t.Fatalf("[%d, %d] up to %d: got %v, want %v", s.first, s.last, s.upTo, s.T, want.T)
		}
	}
	since, outline, earliest := min(after, s.upTo), Outline{}, int64(math.MaxInt64)
	for i, at := range want.T {
		if outline.add(at, at, 1); want.Index[i] > since {
			earliest = min(earliest, at)
		}
	}
	if got, gotEarliest := h.Outline(s.first, s.last, since, s.upTo); got != outline || gotEarliest != earliest {
		t.Fatalf("[%d, %d] up to %d: the outline is %v and new from %d, want %v and %d", s.first, s.last, s.upTo, got, gotEarliest, outline, earliest)
	}
	for _, after := range []uint64{0, after} {
		if got := h.Holds(s.first, s.last, after, s.upTo); got != slices.ContainsFunc(want.Index, func(i uint64) bool { return i > after }) {
			t.Fatalf("[%d, %d] after %d and up to %d: holds is %v", s.first, s.last, after, s.upTo, got)
		}
	}
}

func TestHeadsThatFollowAreMarkedRightly(t *testing.T) {
	for seed := range uint64(40) {
		var (
			rng   = rand.New(rand.NewPCG(seed, 1))
			hw    Writer
			heads [3]Head
			model = map[int64]stored{}
		)
		for index, slot := range rng.Perm(600) {
			if seed%2 == 0 {
				slot = index
			}
			var times []int64
			values := [2][]float64{}
			for i := range 1 + rng.Int64N(1<<(seed%7)) {
				times = append(times, int64(slot)*64+i)
				values[0], values[1] = append(values[0], 1), append(values[1], rng.Float64())
				model[times[i]] = stored{values[1][i], uint64(index + 1)}
			}
			first := (int(seed) + index/200) % len(heads) // the first head has flat values, and the heads take turns to lead
			hw.Add(&heads[first], times, values[min(first, 1)], uint64(index+1))
			for k := range heads {
				if k != first {
					hw.Follow(&heads[k], times, packed.AppendValues(nil, values[min(k, 1)]), uint64(index+1))
				}
			}
			if index == 300 {
				data := slices.Clone(heads[2].data)
				heads[2] = Head{}
				if err := hw.Restore(&heads[2], data); err != nil {
					t.Fatal(err)
				}
			}
		}
		for k := 1; k < len(heads); k++ {
			h := &heads[k]
			if unmarked := len(h.data) - h.lastMark().at; unmarked > 3*longHead {
				t.Errorf("seed %d: %d bytes have no mark", seed, unmarked)
			}
			var known layout
			for w, own := heads[0].walk(math.MinInt64, math.MaxInt64), h.walk(math.MinInt64, math.MaxInt64); w.next() && own.next(); {
				known.note(&w)
				if got := known.endIn(h); got != own.at {
					t.Fatalf("seed %d: %d fragments end at %d, want %d", seed, len(known.fragments), got, own.at)
				}
			}
			for range 10 {
				first := rng.Int64N(600 * 64)
				last := first + rng.Int64N(1<<rng.IntN(15))
				checkSelection(t, h, model, &Selection{first: first, last: last, upTo: 1 + rng.Uint64N(900), indexed: true}, rng.Uint64N(600))
			}
			if o, _ := h.Outline(math.MinInt64, math.MaxInt64, 600, 600); o.Count != int64(len(model)) || o.First != 0 {
				t.Errorf("seed %d: the outline of %d points is %v", seed, len(model), o)
			}
		}
	}
}

// stored is a point of the model.
type stored struct {
	v     float64
	index uint64
}
