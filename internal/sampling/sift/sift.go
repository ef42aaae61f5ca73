// Package sift gives the long runs of a slice file their tiers. It decides which points each sieve keeps, and
// which sieves are worth keeping. docs/internals/sieve.md has the design and the proof.
package sift

import (
	"context"
	"math"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/sampling/sample"
)

const (
	// MinPoints is the length of the shortest run that gets a tier. A shorter one is read whole in one go.
	MinPoints = 16 << 10

	readBytes = slice.DiskPrice
	// month is a little less than a bucket of 30 days on a wide screen. Other sieves' buckets differ by powers of three.
	month = int64(20 * time.Minute)
	// A sieve's smallest bucket has at least fewestPoints. If it lasts less than month, its leaves also take manyBytes,
	// which is several times what a sieve needs. That is because its bytes come on top of those of all the usual sieves.
	fewestPoints, manyBytes = 100, 800
	fewestBuckets           = 12  // in a run
	manyBuckets             = 128 // beside which a copy of the first four is small
	fewestBlocks            = 14  // in a bucket
	// A run that has two sieves gets none for buckets longer than this. The last one serves those.
	longest = 9 * month
)

// File returns a slice file with a tier for each long run. If none lacks one, that is the same file.
func File(ctx context.Context, data []byte) ([]byte, error) {
	return FileOn(ctx, sched.Real, 1, data)
}

// FileOn is File on up to so many cores.
func FileOn(ctx context.Context, rt sched.Runtime, cores int, data []byte) ([]byte, error) {
	f, err := slice.Open(data)
	if err != nil {
		return nil, err
	}
	tiers, size := make([]*slice.Tier, f.Len()), len(data)
	err = sched.Each(rt, f.Len(), cores, func(k int) error {
		run, err := f.RunAt(k)
		if err != nil || run.Len() < MinPoints || run.HasTier() || run.IsText() {
			return err
		}
		s := sifters.Get().(*sifter)
		defer sifters.Put(s)
		tiers[k], err = s.tier(&run, ctx.Err)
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
	if err != nil {
		return slice.Run{}, err
	}
	sieves, err := s.sieves(run, shapes, math.MaxInt, context.Background().Err)
	if err != nil {
		return slice.Run{}, err
	}
	for _, w := range sieves {
		w.Lead = w.Points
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
	points   points
	sketches [slice.MaxSieves]sketch
	keeper   keeper
	trial    trial
}

var sifters = sync.Pool{New: func() any { return new(sifter) }}

// shapes returns the sieves that may suit a run, finest first.
func shapes(run *slice.Run) (all []slice.Sieve) {
	first, last := run.Span()
	pace := float64(run.Len()-1) / float64(uint64(last-first))
	for nanos := month / 3; nanos < math.MaxInt64/3 && (len(all) < 2 || nanos <= longest); nanos *= 3 {
		points := int(min(0.97*pace*float64(nanos), math.MaxInt32))
		if points >= fewestPoints && (nanos >= month || float64(points)*run.BytesPerPoint() >= manyBytes) && points <= run.Len()/fewestBuckets {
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
	built, err := s.sieves(run, shapes(run), int(run.BytesPerPoint()*float64(run.Len()))/2, step)
	if err != nil {
		return nil, err
	}
	var sieves []*slice.SieveWriter
	for _, w := range built {
		pays, err := s.trial.pays(run, tier, w)
		if err != nil {
			return nil, err
		}
		if pays {
			if w.Nanos == month {
				w.Lead = min(3*w.Points, int(2*readBytes/run.BytesPerPoint()))
			}
			if w.Nanos > 4*month && run.Len() >= manyBuckets*w.Points { // a year's chart from a store then takes one request
				w.Lead = min(4*w.Points, int(4*readBytes/run.BytesPerPoint()))
			}
			sieves = append(sieves, w)
		}
	}
	arcs, err := s.arcs(run, tier, sieves, step)
	if err != nil {
		return nil, err
	}
	// The sieves for 30 and 90 days go last, where they are cheapest to read.
	rare := slices.IndexFunc(sieves, func(w *slice.SieveWriter) bool { return w.Nanos > 4*month })
	if rare >= 0 {
		sieves = slices.Concat(sieves[rare:], sieves[:rare])
	}
	return tier.With(append(arcs, sieves...)...), nil
}

// sieves builds a sieve of each shape in two passes over the run. It leaves out those that would take over limit bytes,
// and all if the run's numbers could overflow.
func (s *sifter) sieves(run *slice.Run, shapes []slice.Sieve, limit int, step func() error) ([]*slice.SieveWriter, error) {
	if _, err := s.points.read(run, 0, 0, 1, false); err != nil || len(shapes) == 0 {
		return nil, err
	}
	ok, err := false, error(nil)
	if run.MayLink() && !shapes[0].Arcs && sample.IsMinute(s.points.v[0]) {
		magnified := slices.Clone(shapes)
		for k := range magnified {
			magnified[k].Magnified = true
		}
		if ok, err = s.sketch(run, magnified, step); ok {
			shapes = magnified
		}
	}
	if !ok && err == nil {
		ok, err = s.sketch(run, shapes, step)
	}
	if !ok {
		return nil, err
	}
	writers, shortest, longest := make([]*slice.SieveWriter, len(shapes)), math.MaxInt, 0
	for k, shape := range shapes {
		writers[k], shortest, longest = run.NewSieveWriter(shape), min(shortest, shape.PageLen()), max(longest, shape.PageLen())
	}
	s.points.reserve(min(run.Len(), longest) + 1)
	// Each page is drafted as soon as its points are there, while they are in the processor's cache.
	for i := 0; i < run.Len(); i += shortest {
		end, held := min(run.Len(), i+shortest), i-i%longest
		next, err := s.points.read(run, i-held, i, end, shapes[0].Magnified)
		if err != nil {
			return nil, err
		}
		for k, w := range writers {
			if w.Size() > limit || end%w.PageLen() != 0 && end < run.Len() {
				continue
			}
			if err := step(); err != nil {
				return nil, err
			}
			first := i - i%w.PageLen()
			s.keeper.sketch, s.keeper.mayLink = &s.sketches[k], run.MayLink()
			w.AddPage(s.keeper.page(first, s.points.from(first-held), next))
		}
	}
	return slices.DeleteFunc(writers, func(w *slice.SieveWriter) bool { return w.Size() > limit }), nil
}

// sketch makes a sketch of each shape, and reports whether there are any and the run's numbers allow sieves.
func (s *sifter) sketch(run *slice.Run, shapes []slice.Sieve, step func() error) (bool, error) {
	const largest, chunk = 0x1p500, 4 << slice.MaxBlockBits
	first, last := run.Span()
	if first <= -slice.MaxSievedTime || last >= slice.MaxSievedTime {
		return false, nil
	}
	sketches := s.sketches[:len(shapes)]
	for k, shape := range shapes {
		sketches[k].reset(shape, run.Len())
	}
	for i := 0; i < run.Len(); i += chunk {
		_, err := s.points.read(run, 0, i, min(run.Len(), i+chunk), shapes[0].Magnified)
		if err == nil && i%(8*chunk) == 0 {
			err = step()
		}
		if err != nil {
			return false, err
		}
		if low, high := vector.Extremes(s.points.v); max(-s.points.v[low], s.points.v[high]) > largest {
			return false, nil
		}
		for k := range sketches {
			sketches[k].add(&s.points)
		}
	}
	for k := range sketches {
		sketches[k].guess()
	}
	return true, nil
}

// points is some neighbouring points of a run.
type points struct {
	t    []int64
	x, v []float64 // x is the times from the run's start
}

// read keeps the first so many points, and appends the run's [i, j). It returns the next time, or else the last.
func (c *points) read(run *slice.Run, keep, i, j int, magnified bool) (next int64, err error) {
	c.t, c.v, err = run.AppendPoints(c.t[:keep], c.v[:keep], i, min(j+1, run.Len()))
	if err != nil {
		return 0, err
	}
	next, n := c.t[len(c.t)-1], keep+j-i
	c.t, c.v, c.x = c.t[:n], c.v[:n], slices.Grow(c.x[:keep], j-i)[:n]
	if magnified {
		sample.Magnify(c.v[keep:])
	}
	first, _ := run.Span()
	vector.Elapsed(c.x[keep:], c.t[keep:], first)
	return next, nil
}

func (c *points) reserve(n int) {
	c.t, c.x, c.v = slices.Grow(c.t[:0], n), slices.Grow(c.x[:0], n), slices.Grow(c.v[:0], n)
}

func (c *points) from(i int) *points { return &points{c.t[i:], c.x[i:], c.v[i:]} }
