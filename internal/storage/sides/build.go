package sides

import (
	"bytes"
	"context"
	"time"

	"github.com/shardline/shardline/internal/admission/pace"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/side"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/sampling/levels"
)

// offerLife is how long a file that was built waits for its last bytes to be fetched.
const offerLife = 30 * time.Second

// serveBuild builds the side file of a slice, and offers it for a while.
func (s *Store) serveBuild(ctx context.Context, ref *cluster.FileRef) (*rpc.Empty, error) {
	rt, building := s.cfg.Runtime, sched.Places(s.building)
	if ref.Offloaded() {
		building = s.buildingFar
	} else if s.cfg.Background.Idle() {
		building = s.buildingIdle
	}
	if err := building.Acquire(ctx, rt); err != nil {
		return nil, err
	}
	defer building.Release()
	data, err := s.make(ctx, ref)
	if err != nil {
		return nil, err
	}
	n := nameOf(ref)
	s.mu.Lock()
	s.offers[n] = data
	s.mu.Unlock()
	rt.Go(func() {
		_ = sched.Sleep(context.Background(), rt, offerLife) // that context never ends
		s.withdraw(n)
	})
	return &rpc.Empty{}, nil
}

// make returns the side file of a slice. It reads the points, unless this node has trimmed its own.
func (s *Store) make(ctx context.Context, ref *cluster.FileRef) (data []byte, err error) {
	if s.named(nameOf(ref)) == nil && s.hasAll(ref) {
		return s.reassemble(ctx, ref)
	}
	err = s.cfg.Slices.Read(ctx, []cluster.FileRef{*unthinned(ref)}, func(files []*slice.File) (err error) {
		data, err = Build(files[0], ref, &levels.Builder{Rule: s.cfg.Rule, Window: s.cfg.Topology().SliceNanos}, s.cfg.Background.Stepper(ctx, pace.Summary))
		return err
	})
	if err == nil {
		s.metrics.built.Inc()
	}
	return data, err
}

// nameOf returns the name of a slice's side file as it is built and copied.
func nameOf(ref *cluster.FileRef) name {
	return name{group: ref.ID.Group, source: sourceOf(ref), omitted: unwanted(ref)}
}

func (s *Store) withdraw(n name) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.offers, n)
}

// page is a page that waits for its turn in a file. Its bytes lie in a pile.
type page struct {
	side.Key
	source   int
	from, to int
}

// pile is pages in the making.
type pile struct {
	pages []page
	data  []byte
}

func (p *pile) add(key side.Key, source int, data []byte) {
	p.pages, p.data = append(p.pages, page{key, source, len(p.data), len(p.data) + len(data)}), append(p.data, data...)
}

// moveTo writes the pages, which must be in order, and empties the pile.
func (p *pile) moveTo(w *side.Writer) {
	for _, page := range p.pages {
		w.Add(page.Key, page.source, p.data[page.from:page.to])
	}
	p.pages, p.data = p.pages[:0], p.data[:0]
}

// Build returns the side file of a slice. It calls step between short stretches of work, and stops at its error.
func Build(f *slice.File, ref *cluster.FileRef, builder *levels.Builder, step func() error) ([]byte, error) {
	var (
		feeder feeder
		piles  [levels.NumLevels]pile
		series uint32
		points int64
	)
	emit := func(l levels.Level, page int64, data []byte) {
		if !unwanted(ref).has(l) && (!isThinned(sourceOf(ref)) || points >= builder.Rule.FewestThinned(l, builder.Window*ref.Windows())) {
			piles[l].add(side.Key{Section: uint8(l), Series: series, Page: page}, 0, data)
		}
	}
	for k := range f.Len() {
		run, err := f.RunAt(k)
		if err != nil {
			return nil, err
		}
		series, points = run.ID(), int64(run.Len())
		if first, last := run.Span(); run.IsText() || !builder.Start(points, first, last, emit) {
			continue
		}
		if _, err := feeder.feed(builder, []slice.Run{run}, step); err != nil {
			return nil, err
		}
	}
	size := 1 << 10
	for l := range piles {
		size += len(piles[l].data) + len(piles[l].data)/64 + 8*len(piles[l].pages)
	}
	out := bytes.NewBuffer(make([]byte, 0, size))
	w := side.NewWriter(out, []side.Source{sourceOf(ref)}, ref.Salt != 0)
	for l := range piles {
		piles[l].moveTo(w)
		piles[l] = pile{}
	}
	_, err := w.Close()
	return out.Bytes(), err
}
