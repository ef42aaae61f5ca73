package holder

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
)

// A merge is a pure function of its inputs, so each holder can make its own copy. The files that count are those which
// most holders report, and any other holder copies them. One that takes twice as long as the quickest is stopped, and copies too.
// Holders that are evenly divided decide nothing: one of them may have lost points, so the inputs stay.

const (
	// leastPatience is how much longer than the quickest a holder may always take.
	leastPatience = 500 * time.Millisecond
	// Once enough holders agree, the last gets a quarter of the merge's time, within these bounds, before the files are
	// listed. Queries would otherwise find it without them. It may still finish afterwards.
	leastGrace, mostGrace = 10 * time.Millisecond, time.Second

	never = 1 << 62 // as a deadline
)

// How a holder came by its copies, for shardline_merge_copies_total.
const (
	mergedCopy   = "merged"
	differedCopy = "differed"
	pulledCopy   = "copied"
)

var (
	errNoneMerged = errors.New("no holder could merge its own copies")
	errDivided    = errors.New("the holders have merged the same slices to different bytes, and no two agree")
)

// tally is the answers to a merge that several holders do at once.
type tally struct {
	rt       sched.Runtime
	stop     context.CancelFunc // ends the calls that are left
	answered sched.Signal

	mu      locks.Mutex[tally]
	left    int
	reports []report // in the order in which they came
}

// report is the files that a holder has made, and has on its disk.
type report struct {
	node  cluster.NodeID
	files []manifest.Built
}

// mergeOnEach has some holders merge their own copies, and returns the new files once they are durable.
func (s *Store) mergeOnEach(ctx context.Context, m *manifest.Merge, nodes []cluster.NodeID) ([]manifest.Built, error) {
	rt := s.cfg.Runtime
	began := rt.Now()
	t := s.askEach(ctx, m, nodes)
	t.await(ctx, never, 1)
	took := rt.Now() - began
	deadline := rt.Now() + max(took, leastPatience)
	t.await(ctx, deadline, m.Copies)
	if t.isDivided() {
		t.await(ctx, never, m.Copies)
	}
	files, agreeing := t.mostReported()
	switch {
	case ctx.Err() != nil:
		t.stop()
		return nil, ctx.Err()
	case len(agreeing) == 0:
		t.stop()
		return nil, errNoneMerged
	case t.isDivided():
		t.stop()
		return nil, errDivided
	case len(agreeing) < m.Copies:
		return files, s.copyToRest(ctx, m, t, files)
	}
	t.await(ctx, rt.Now()+min(max(took/4, leastGrace), mostGrace), len(nodes))
	if _, other := t.compare(files); len(other) > 0 { // once the files are listed, its repair would take them for damage
		return files, s.copyToRest(ctx, m, t, files)
	}
	rt.Go(func() {
		ctx := context.WithoutCancel(ctx)
		t.await(ctx, deadline, len(nodes))
		_ = s.copyToRest(ctx, m, t, files) // or repair does
	})
	return files, nil
}

func (s *Store) askEach(ctx context.Context, m *manifest.Merge, nodes []cluster.NodeID) *tally {
	ctx, stop := context.WithCancel(context.WithoutCancel(ctx))
	t := &tally{rt: s.cfg.Runtime, stop: stop, answered: sched.NewSignal(), left: len(nodes)}
	for _, node := range nodes {
		t.rt.Go(func() {
			ctx, end := s.cfg.Scatter.Peers.While(ctx, node)
			defer end()
			reply, err := mergeMethod.Call(ctx, s.cfg.Net, node, m)
			t.mu.Lock()
			defer t.mu.Unlock()
			t.left--
			if err == nil {
				t.reports = append(t.reports, report{node, reply.Files})
			}
			t.answered.Notify()
		})
	}
	return t
}

// await returns when so many holders agree, when all calls have ended, or at a deadline.
func (t *tally) await(ctx context.Context, deadline time.Duration, holders int) {
	for {
		t.mu.Lock()
		ended := t.left == 0
		t.mu.Unlock()
		_, agreeing := t.mostReported()
		patience := deadline - t.rt.Now()
		if ended || len(agreeing) >= holders || patience <= 0 || t.rt.Wait(ctx, t.answered, patience) != nil {
			return
		}
	}
}

// mostReported prefers the earlier report, if holders are evenly divided.
func (t *tally) mostReported() (files []manifest.Built, agreeing []cluster.NodeID) {
	t.mu.Lock()
	reports := t.reports
	t.mu.Unlock()
	for _, r := range reports {
		if same, _ := t.compare(r.files); len(same) > len(agreeing) {
			files, agreeing = r.files, same
		}
	}
	return files, agreeing
}

// isDivided reports whether as many holders have reported other files as those that most have.
func (t *tally) isDivided() bool {
	files, _ := t.mostReported()
	same, other := t.compare(files)
	return len(other) > 0 && len(same) <= len(other)
}

// compare divides the holders that have reported.
func (t *tally) compare(files []manifest.Built) (same, other []cluster.NodeID) {
	equal := func(a, b manifest.Built) bool {
		return a.Ref.ID == b.Ref.ID && a.Ref.Size == b.Ref.Size && a.Ref.Checksum == b.Ref.Checksum
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, r := range t.reports {
		if slices.EqualFunc(r.files, files, equal) {
			same = append(same, r.node)
		} else {
			other = append(other, r.node)
		}
	}
	return same, other
}

// copyToRest ends a tally, and has the holders that did not report the files pull them. It returns once they have enough copies.
func (s *Store) copyToRest(ctx context.Context, m *manifest.Merge, t *tally, files []manifest.Built) error {
	t.stop()
	same, other := t.compare(files)
	rest := slices.DeleteFunc(slices.Clone(m.Holders), func(node cluster.NodeID) bool { return slices.Contains(same, node) })
	s.mergeCopies.WithLabelValues(mergedCopy).Add(float64(len(same)))
	s.mergeCopies.WithLabelValues(differedCopy).Add(float64(len(other)))
	s.mergeCopies.WithLabelValues(pulledCopy).Add(float64(len(rest) - len(other)))
	for _, node := range other {
		s.cfg.Log.Warn("a holder has merged to other bytes, and copies the files", "node", s.cfg.Scatter.Peers.Name(node), "group", m.Group, "job", m.Job)
	}
	if len(rest) == 0 {
		return nil
	}
	return sched.Each(s.cfg.Runtime, len(files), saveWidth, func(i int) error {
		ref := files[i].Ref
		ref.Holders = rest
		return s.spread(ctx, ref, same, m.Copies-len(same), useOf(m), func() {})
	})
}
