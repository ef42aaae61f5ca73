package worker

import (
	"context"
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

// matching times a call's patterns. What they cost depends on the names that they meet, so no price can be set
// beforehand. They are refused as soon as it is plain that they would outlast the query, and are the reason.
type matching struct {
	turn    *turn
	timeout time.Duration // zero if the call is not to be refused
	width   int           // how many groups could be scanned at once, if all other nodes took some over

	mu       sync.Mutex
	spent    time.Duration // on a core
	quickest time.Duration // of the groups that are done
	refused  bool
	done     int
	left     int // groups that have not begun
}

func newMatching(t *turn, req *wire.ResolveRequest, selectors []selector.Selector, width int) *matching {
	m := &matching{turn: t, width: width, left: len(req.Groups)}
	if slices.ContainsFunc(selectors, selector.Selector.HasPattern) {
		m.timeout = req.Timeout
	}
	return m
}

// read reads a group on a core that the caller holds.
func (m *matching) read(ctx context.Context, from Home, ask *wire.GroupAsk, sel *home.Selection, c *core) (*home.Reading, error) {
	if m.timeout == 0 {
		return from.ReadOnCore(ctx, ask.Group, ask.Index, sel, c.without)
	}
	if err := m.note(func() { m.left-- }); err != nil {
		return nil, err
	}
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
	if err == nil {
		_ = m.note(func() { // the next group meets the refusal
			count()
			if m.done == 0 || own < m.quickest {
				m.quickest = own
			}
			m.done++
		})
	}
	return reading, err
}

// note changes the figures, and returns the refusal if one is due.
func (m *matching) note(change func()) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	change()
	hopeless := m.done >= 2 && m.spent > m.timeout/8 && m.quickest*time.Duration(m.left)/time.Duration(m.width) > m.timeout
	outOfTime := m.spent > m.timeout/2 && m.turn.rt.Now()-m.turn.born > m.timeout-m.timeout/50
	if m.refused = m.refused || hopeless || outOfTime; !m.refused {
		return nil
	}
	return &slowSelectors{m.timeout}
}

// slowSelectors is the refusal.
type slowSelectors struct{ timeout time.Duration }

func (s *slowSelectors) Error() string { return s.Unwrap().Error() }

func (s *slowSelectors) Unwrap() error {
	return cluster.Errorf(cluster.OverBudget, "the selectors' regular expressions take longer to match than the timeout of %v; "+
		"use fewer or simpler ones, add a matcher with =, or raise the timeout, up to %v", s.timeout, chart.MaxTimeout)
}
