package backup

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/backup/differ"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/replication/route"
	"github.com/shardline/shardline/internal/storage/leaders"
	"github.com/shardline/shardline/internal/storage/state"
)

const (
	// batchPoints is about how many points both sides together are compared at a time, and batchBytes the most that one's may take.
	batchPoints = 1 << 20
	batchBytes  = 24 << 20
	// spansPerEntry keeps an entry that erases small.
	spansPerEntry = 1024
)

// matcher makes a share of a standby's devices match a backup, or an earlier snapshot. Outlines only say where to look.
// What it erases and writes follows from the points themselves, so it may begin wherever an earlier attempt has stopped.
type matcher struct {
	*Service
	req           *matchRequest
	want          differ.Outline
	spared        []retention.Spared // see sparedToMirror
	lost, unnamed []retention.Lost   // see lostToMirror
	clusterID     uint64             // that made the wanted backup
	files         map[*archive.File]openFile
	decoder       decoder

	surplus []state.Replaced // must go before builder's points are written
	builder batch.Builder
}

func (s *Service) serveMatch(ctx context.Context, req *matchRequest) (*loadReply, error) {
	if err := s.rewriting.Acquire(ctx, s.Runtime); err != nil {
		return nil, err
	}
	defer s.rewriting.Release()
	m := &matcher{Service: s, req: req, files: map[*archive.File]openFile{}}
	defer m.closeFiles(func(*archive.File) bool { return true })
	err := catchFaults(func() error { return m.run(ctx) })
	if archive.IsDamage(err) {
		return &loadReply{Damage: err.Error()}, nil
	}
	return &loadReply{}, err
}

func (m *matcher) run(ctx context.Context) error {
	if _, err := m.ownSide(ctx); err != nil { // brings a topology with the request's groups and placement
		return err
	}
	spans, err := m.findSpans(ctx)
	if err != nil {
		return err
	}
	anew := map[series.Series]bool{}
	for i := range spans {
		if name := spans[i].Name; spans[i].Anew && !anew[name] {
			anew[name], m.surplus = true, append(m.surplus, state.Replaced{Series: name, First: math.MinInt64, Last: batch.MaxTime})
		}
	}
	batches, lastUse := differ.Batches(spans, batchPoints), map[*archive.File]int{}
	for i, some := range batches {
		for k := range some {
			for _, f := range m.filesOf(&some[k]) {
				lastUse[f] = i
			}
		}
	}
	for i, some := range batches {
		if err := m.match(ctx, some); err != nil {
			return err
		}
		m.closeFiles(func(f *archive.File) bool { return lastUse[f] == i })
	}
	if err := m.flush(ctx); err != nil {
		return err
	}
	if err := m.mirrorSpared(ctx); err != nil {
		return err
	}
	return m.mirrorLost(ctx)
}

func (m *matcher) match(ctx context.Context, spans []differ.Span) (err error) {
	have, want := newGathered(spans, batchBytes), newGathered(spans, batchBytes)
	if m.req.Want.Edition.Backup == "" {
		err = m.readOwn(ctx, m.req.Want, want)
	} else {
		err = m.readStored(ctx, want)
	}
	if err == nil && slices.ContainsFunc(spans, func(s differ.Span) bool { return !s.Anew }) {
		err = m.readOwn(ctx, m.req.Have, have)
	}
	if errors.Is(err, errTooMuch) {
		first, second := differ.Halve(spans)
		if err := m.match(ctx, first); err != nil {
			return err
		}
		return m.match(ctx, second)
	}
	for i := 0; i < len(spans) && err == nil; i++ {
		if m.compared.Add(float64(len(want.points[i].T))); spans[i].Anew {
			have.points[i] = differ.Points{}
		}
		err = m.apply(ctx, spans[i].Name, differ.Compare(have.points[i], want.points[i]))
	}
	return err
}

func (m *matcher) apply(ctx context.Context, name series.Series, patch differ.Patch) error {
	if patch.First <= patch.Last {
		m.surplus = append(m.surplus, state.Replaced{Series: name, First: patch.First, Last: patch.Last})
	}
	if len(patch.Missing.T) > 0 {
		addPoints(&m.builder, m.want[name].Series, patch.Missing)
	}
	if len(m.surplus) < spansPerEntry && m.builder.Points() < writePoints && m.builder.Bytes() < writePoints*batch.BytesPerPoint {
		return nil
	}
	return m.flush(ctx)
}

func (m *matcher) flush(ctx context.Context) error {
	for some := range slices.Chunk(m.surplus, spansPerEntry) {
		if err := m.persistBriefly(ctx, func(ctx context.Context) error { return m.retract(ctx, some) }); err != nil {
			return err
		}
	}
	if m.surplus = nil; m.builder.Points() == 0 {
		return nil
	}
	points, parts := m.builder.Points(), m.builder.SplitBy(m.Control.WriteHomes())
	m.builder.Reset()
	var outcomes []batch.Outcome
	err := m.persist(ctx, func() (err error) {
		outcomes, err = m.Write(ctx, m.req.By, parts)
		return err
	})
	if err != nil {
		return err
	}
	for _, o := range outcomes {
		if len(o.NoRoom) > 0 {
			return errors.New("the index has no room for the backup's series: raise --memory or add nodes")
		} else if len(o.Conflicts)+len(o.TooOld) > 0 {
			return fmt.Errorf("%d points were refused as conflicts, and %d as too old", len(o.Conflicts), len(o.TooOld))
		}
	}
	m.copied.Add(float64(points))
	return nil
}

func (m *matcher) retract(ctx context.Context, spans []state.Replaced) error {
	cut, t, err := m.readSnapshot(ctx)
	if err != nil {
		return err
	}
	homes, byGroup := t.HomesAt(len(cut)), make([][]state.Replaced, len(cut))
	for _, span := range spans {
		g := homes.Of(span.Series.Device)
		byGroup[g] = append(byGroup[g], span)
	}
	return sched.Each(m.Runtime, len(cut), len(cut), func(g int) error {
		if len(byGroup[g]) == 0 {
			return nil
		}
		group, modulus := cluster.GroupID(g), leaders.ModulusOf(homes, g, len(cut))
		_, err := route.Call(ctx, m.Control.Router(), group, retractMethod, &retractRequest{
			Group: group, Modulus: modulus, Generation: t.Generation(), Entry: state.Retract{By: m.req.By, Spans: byGroup[g], Seen: cut[g]},
		})
		return err
	})
}

func (s *Service) serveRetract(ctx context.Context, req *retractRequest) (*rpc.Empty, error) {
	return &rpc.Empty{}, s.Home.Retract(ctx, req.Group, req.Modulus, req.Generation, req.Entry)
}
