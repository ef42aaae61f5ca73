// Package sift gives the long runs of a slice file their tiers. It decides which points each sieve keeps, and
// which sieves are worth keeping. docs/sieve.md has the design and the proof.
package sift

import (
	"cmp"
	"context"
	"math"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/slice"
)

const (
	// MinPoints is the length of the shortest run that gets a tier. A shorter one is read whole in one go.
	MinPoints = 16 << 10

	readBytes = slice.ReadBytes
	// month is a little less than a bucket of 30 days on a wide screen. Other sieves' buckets differ by powers of three.
	month = int64(20 * time.Minute)
	// A sieve's smallest bucket has at least fewestPoints. If it lasts less than month, it has at least manyPoints,
	// as its bytes then come on top of those of all the usual sieves.
	fewestPoints, manyPoints = 100, 1200
	fewestBuckets            = 12 // in a run
	fewestBlocks             = 14 // in a bucket
	// A run that has two sieves gets none for buckets longer than this. The last one serves those.
	longest = 9 * month
)

// File returns a slice file with a tier for each long run. If none lacks one, that is the same file.
func File(ctx context.Context, data []byte) ([]byte, error) {
	return FileOn(sched.Real, 1, func() func() error { return ctx.Err }, data)
}

// FileOn is File on up to so many cores. For each run it gets a function from pace, which it calls between short steps.
// That may rest, or end the work with an error.
func FileOn(rt sched.Runtime, cores int, pace func() func() error, data []byte) ([]byte, error) {
	f, err := slice.Open(data)
	if err != nil {
		return nil, err
	}
	tiers, size := make([]*slice.Tier, f.Len()), len(data)
	var sifters sync.Pool
	sifters.New = func() any { return new(sifter) }
	err = sched.Each(rt, f.Len(), cores, func(k int) error {
		run, err := f.RunAt(k)
		if err != nil || run.Len() < MinPoints || run.HasTier() {
			return err
		}
		s := sifters.Get().(*sifter)
		defer sifters.Put(s)
		tiers[k], err = s.tier(&run, pace())
		return err
	})
	if err != nil {
		return nil, err
	}
	for _, tier := range tiers {
		size += tier.Size()
	}
	if size == len(data) {
		return data, nil
	}
	var b slice.Builder
	b.Grow(size)
	for k := range f.Len() {
		run, err := f.RunAt(k)
		if err == nil {
			err = b.Copy(&run, tiers[k])
		}
		if err != nil {
			return nil, err
		}
	}
	return b.Finish(), nil
}

// Run returns a copy of a run with a sieve of each shape that its numbers allow, whether it pays or not.
// It is for tests, whose runs are too short for File. The run must have a pyramid.
func Run(run *slice.Run, shapes ...slice.Sieve) (slice.Run, error) {
	var s sifter
	tier, err := run.NewTier()
	var sieves []*slice.SieveWriter
	for k := 0; k < len(shapes) && err == nil; k++ {
		var w *slice.SieveWriter
		w, err = s.sieve(run, shapes[k], math.MaxInt, context.Background().Err)
		if w != nil {
			w.Lead = w.Points
			sieves = append(sieves, w)
		}
	}
	if err != nil {
		return slice.Run{}, err
	}
	return runWith(run, tier.With(sieves...))
}

// runWith copies a run to a file of its own, after a tier.
func runWith(run *slice.Run, tier *slice.Tier) (slice.Run, error) {
	var b slice.Builder
	if err := b.Copy(run, tier); err != nil {
		return slice.Run{}, err
	}
	f, err := slice.Open(b.Finish())
	if err != nil {
		return slice.Run{}, err
	}
	return f.RunAt(0)
}

// sifter holds only scratch space.
type sifter struct {
	t      []int64
	v      []float64
	sketch sketch
	keeper keeper
	trial  trial
}

// shapes returns the sieves that may suit a run, finest first.
func shapes(run *slice.Run) (all []slice.Sieve) {
	first, last := run.Span()
	pace := float64(run.Len()-1) / float64(uint64(last-first))
	for nanos := month / 3; nanos < math.MaxInt64/3 && (len(all) < 2 || nanos <= longest); nanos *= 3 {
		points := int(min(0.97*pace*float64(nanos), math.MaxInt32))
		if points >= fewestPoints && (nanos >= month || points >= manyPoints) && points <= run.Len()/fewestBuckets {
			all = append(all, slice.Sieve{Points: points, Nanos: nanos, BlockBits: uint8(min(bits.Len(uint(points/fewestBlocks))-1, slice.MaxBlockBits))})
		}
	}
	return all
}

// tier builds each sieve that may suit the run, tries it, and keeps it if it pays.
func (s *sifter) tier(run *slice.Run, step func() error) (*slice.Tier, error) {
	if err := step(); err != nil {
		return nil, err
	}
	tier, err := run.NewTier()
	if err != nil {
		return nil, err
	}
	var sieves []*slice.SieveWriter
	for _, shape := range shapes(run) {
		w, err := s.sieve(run, shape, int(run.BytesPerPoint()*float64(run.Len()))/2, step)
		pays := false
		if w != nil {
			pays, err = s.trial.pays(run, tier, w)
		}
		if err != nil {
			return nil, err
		}
		if pays {
			if w.Nanos == month {
				w.Lead = min(3*w.Points, int(2*readBytes/run.BytesPerPoint()))
			}
			sieves = append(sieves, w)
		}
	}
	// The sieves for 30 and 90 days go last, where they are cheapest to read.
	rare := slices.IndexFunc(sieves, func(w *slice.SieveWriter) bool { return w.Nanos > 4*month })
	if rare >= 0 {
		sieves = slices.Concat(sieves[rare:], sieves[:rare])
	}
	return tier.With(sieves...), nil
}

// sieve returns nil if the sieve would take over limit bytes, or the run's numbers could overflow.
func (s *sifter) sieve(run *slice.Run, shape slice.Sieve, limit int, step func() error) (_ *slice.SieveWriter, err error) {
	const largest = 0x1p500
	first, last := run.Span()
	if first <= -slice.MaxSievedTime || last >= slice.MaxSievedTime {
		return nil, nil
	}
	s.sketch.Sieve, s.sketch.origin, s.sketch.n, s.sketch.blocks = shape, first, 0, s.sketch.blocks[:0]
	for i := 0; i < run.Len(); i += shape.PageLen() {
		s.t, s.v, err = run.AppendPoints(s.t[:0], s.v[:0], i, min(run.Len(), i+shape.PageLen()))
		err = cmp.Or(err, step())
		if err != nil {
			return nil, err
		}
		if low, high := vector.Extremes(s.v); max(-s.v[low], s.v[high]) > largest {
			return nil, nil
		}
		for at, n := 0, s.sketch.blockLen(); at < len(s.t); at += n {
			s.sketch.add(s.t[at:min(len(s.t), at+n)], s.v[at:min(len(s.t), at+n)])
		}
	}
	s.sketch.guess()
	s.keeper.sketch = &s.sketch
	w := run.NewSieveWriter(shape)
	for i := 0; i < run.Len(); i += shape.PageLen() {
		n := min(run.Len()-i, shape.PageLen())
		s.t, s.v, err = run.AppendPoints(s.t[:0], s.v[:0], i, min(run.Len(), i+n+1))
		err = cmp.Or(err, step())
		if err != nil {
			return nil, err
		}
		w.AddPage(s.keeper.page(i, s.t[:n], s.v[:n], s.t[len(s.t)-1]))
		if w.Size() > limit {
			return nil, nil
		}
	}
	return w, nil
}
