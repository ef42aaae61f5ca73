package worker

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/storage/home"
)

// longestStretch is the most that counts of a scan's time between two pauses. More means that the node stood still.
const longestStretch = 250 * time.Millisecond

// matching refuses a call's selectors if they would outlast the query, and are the reason. Once they have proved slow, it
// prices them, and from then on holds the rest of that price against the rest of the time.
type matching struct {
	worker    *Worker
	turn      *turn
	selectors []selector.Selector
	groups    []wire.GroupAt // of the call, if it may be refused
	timeout   time.Duration  // zero if it may not
	cores     int            // of this call
	scans     int            // how often the query matches each group

	mu      sync.Mutex
	spent   time.Duration // on a core
	again   time.Duration // of that, on groups that will be matched once more
	priced  bool
	price   matchingPrice
	refused bool
}

// newMatching is for a call that reads so many groups, on so many cores.
func (w *Worker) newMatching(t *turn, selectors []selector.Selector, timeout time.Duration, cores, groups int, at func(int) wire.GroupAt) *matching {
	m := &matching{worker: w, turn: t, selectors: selectors, cores: max(1, cores), scans: 1}
	if mayBeSlow(selectors) {
		m.timeout = timeout
		for i := range groups {
			m.groups = append(m.groups, at(i))
		}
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
func (m *matching) read(ctx context.Context, ask *wire.GroupAsk, sel *home.Selection, c *core, again func() bool) (*home.Reading, error) {
	if m.timeout == 0 {
		return m.worker.cfg.Home.ReadOnCore(ctx, ask.Group, ask.Index, sel, c.without)
	}
	if err := m.note(func() {}); err != nil {
		return nil, err
	}
	backlog := &m.worker.cfg.Endpoint.Backlog
	backlog.Add(wire.ChunkWork) // or a gateway would take a long scan for a call that hangs
	defer backlog.Add(-wire.ChunkWork)
	var noted time.Duration
	reading, own, err := m.timed(ctx, wire.GroupAt{Group: ask.Group, Index: ask.Index}, sel, c, func(own time.Duration) error {
		due := false
		err := m.note(func() {
			m.spent, noted = m.spent+own-noted, own
			due = !m.priced && m.spent > m.timeout/slowShare
			m.priced = m.priced || due
		})
		if err == nil && due {
			price := m.findPrice(ctx, c)
			err = m.note(func() { m.price = price })
		}
		return err
	})
	if err != nil {
		return reading, err
	}
	repeats := again != nil && again()
	refusal := m.note(func() {
		if m.spent += own - noted; repeats {
			m.again += own
		}
	})
	if repeats { // otherwise the next group meets the refusal
		err = refusal
	}
	return reading, err
}

// timed reads a group, and returns how long that kept the core. At each pause it tells check how long so far.
func (m *matching) timed(ctx context.Context, at wire.GroupAt, sel *home.Selection, c *core, check func(time.Duration) error) (*home.Reading, time.Duration, error) {
	rt := m.turn.rt
	own, since := time.Duration(0), rt.Now()
	reading, err := m.worker.cfg.Home.ReadOnCore(ctx, at.Group, at.Index, sel, func(ctx context.Context, wait func() error) error {
		defer func() { since = rt.Now() }()
		own += min(rt.Now()-since, longestStretch)
		if err := check(own); err != nil {
			return err
		}
		return c.without(ctx, wait)
	})
	return reading, own + min(rt.Now()-since, longestStretch), err
}

// note changes the figures, and returns the refusal if one is due.
func (m *matching) note(change func()) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	change()
	end := m.turn.rt.Now() - m.turn.born + m.again/time.Duration(m.cores)
	outOfTime := m.spent*time.Duration(m.scans) > m.timeout/2 && end > m.timeout-m.timeout/50
	if m.refused = m.refused || outOfTime || m.hopeless(m.timeout-end); !m.refused {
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
