package worker

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/storage/home"
)

// longestStretch is the most that counts of a scan's time between two pauses. More means that the node stood still.
const longestStretch = 250 * time.Millisecond

// matching times a call's selectors. What they cost depends on the names that they meet, so no price can be set
// beforehand. They are refused as soon as it is plain that they would outlast the query, and are the reason.
type matching struct {
	turn    *turn
	backlog *atomic.Int64 // of the node
	timeout time.Duration // zero if the call is not to be refused
	cores   int           // of this call
	nodes   int           // that could take some groups over
	scans   int           // how often the query matches each group

	mu       sync.Mutex
	spent    time.Duration // on a core
	again    time.Duration // of that, on groups that will be matched once more
	quickest time.Duration // of the groups that are done
	refused  bool
	done     int
	left     int // groups that have not begun
}

// newMatching is for a call that reads some groups, on so many cores.
func (w *Worker) newMatching(t *turn, selectors []selector.Selector, timeout time.Duration, groups, cores int) *matching {
	m := &matching{turn: t, backlog: &w.cfg.Endpoint.Backlog, cores: max(1, cores), nodes: max(1, len(w.cfg.Topology().Nodes)), scans: 1, left: groups}
	if mayBeSlow(selectors) {
		m.timeout = timeout
	}
	return m
}

// mayBeSlow reports whether there is a pattern, or many selectors that the index cannot answer by itself.
func mayBeSlow(selectors []selector.Selector) bool {
	const many = 16
	tried := 0
	for _, sel := range selectors {
		if slices.ContainsFunc(sel, func(m selector.Matcher) bool { return m.OneOf == nil }) {
			tried++
		}
	}
	return tried >= many || slices.ContainsFunc(selectors, selector.Selector.HasPattern)
}

// tooManyMatches reports whether a read has passed its MaxSeries.
func tooManyMatches(err error) bool {
	_, slow := errors.AsType[*slowSelectors](err)
	return !slow && cluster.Is(err, cluster.OverBudget)
}

// read reads a group on a core that the caller holds. again, if not nil, says afterwards whether the query will read it once more.
func (m *matching) read(ctx context.Context, from Home, ask *wire.GroupAsk, sel *home.Selection, c *core, again func() bool) (*home.Reading, error) {
	if m.timeout == 0 {
		return from.ReadOnCore(ctx, ask.Group, ask.Index, sel, c.without)
	}
	if err := m.note(func() { m.left-- }); err != nil {
		return nil, err
	}
	m.backlog.Add(wire.ChunkWork) // or a gateway would take a long scan for a call that hangs
	defer m.backlog.Add(-wire.ChunkWork)
	rt := m.turn.rt
	own, since := time.Duration(0), rt.Now()
	count := func() {
		stretch := min(rt.Now()-since, longestStretch)
		own, m.spent = own+stretch, m.spent+stretch
	}
	reading, err := from.ReadOnCore(ctx, ask.Group, ask.Index, sel, func(ctx context.Context, wait func() error) error {
		defer func() { since = rt.Now() }()
		if err := m.note(count); err != nil {
			return err
		}
		return c.without(ctx, wait)
	})
	if err != nil {
		return reading, err
	}
	repeats := again != nil && again()
	refusal := m.note(func() {
		count()
		if m.done == 0 || own < m.quickest {
			m.quickest = own
		}
		if m.done++; repeats {
			m.again += own
		}
	})
	if repeats { // otherwise the next group meets the refusal
		err = refusal
	}
	return reading, err
}

// note changes the figures, and returns the refusal if one is due.
func (m *matching) note(change func()) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	change()
	hopeless := m.done >= 2 && m.spent > m.timeout/8 && m.quickest*time.Duration(m.left)/time.Duration(m.cores*m.nodes) > m.timeout
	end := m.turn.rt.Now() - m.turn.born + m.again/time.Duration(m.cores)
	outOfTime := m.spent*time.Duration(m.scans) > m.timeout/2 && end > m.timeout-m.timeout/50
	if m.refused = m.refused || hopeless || outOfTime; !m.refused {
		return nil
	}
	return &slowSelectors{m.timeout}
}

// slowSelectors is the refusal.
type slowSelectors struct{ timeout time.Duration }

func (s *slowSelectors) Error() string { return s.Unwrap().Error() }

func (s *slowSelectors) Unwrap() error {
	return cluster.Errorf(cluster.OverBudget, "the selectors take longer to match than the timeout of %v; "+
		"use fewer of them or simpler regular expressions, add a matcher with =, or raise the timeout, up to %v", s.timeout, chart.MaxTimeout)
}
