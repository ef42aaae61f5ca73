package worker

import (
	"context"
	"errors"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/home"
)

// The count of a pattern's work is an upper bound, which most patterns stay far below. So a sample of the devices tells
// what a unit of it takes. journal/bugs/many_patterns_get_unavailable.md has the figures.
const (
	// Selectors are priced once they have taken a slowShare of the timeout, and each trial may take a trialShare.
	slowShare, trialShare = 10, 16
	sampledOneIn          = 32
	// priceMargin is by how much the work that is left must pass the time that is left, as a sample and a clock can err.
	priceMargin = 1.5
)

var errTrialOver = errors.New("the trial has had its time")

// matchingPrice is the time that a call's selectors take on a core. It is zero if they surely fit.
type matchingPrice struct{ all, largestGroup time.Duration }

// findPrice goes by the lower of two samples.
func (m *matching) findPrice(ctx context.Context, c *core) (price matchingPrice) {
	counted, largest, walking := m.try(ctx, c, 0)
	for _, oneIn := range [...]uint64{256, 32} { // the first clears most selectors at next to no cost
		sample, _, took := m.try(ctx, c, oneIn)
		if sample.Done == 0 {
			continue
		}
		took -= walking
		timeOf := func(work int64) time.Duration {
			return time.Duration(min(float64(took)/float64(sample.Done)*float64(work), float64(24*time.Hour)))
		}
		sampled := matchingPrice{timeOf(counted.All), timeOf(largest)}
		if took*time.Duration(oneIn) <= m.timeout || m.rest(sampled, 0) <= m.timeout {
			return matchingPrice{}
		}
		if price.all == 0 || sampled.all < price.all {
			price = sampled
		}
	}
	return price
}

// rest returns how much longer the selectors take at least, even if other replicas share the call's groups.
func (m *matching) rest(price matchingPrice, spent time.Duration) time.Duration {
	sharers := m.cores
	if len(m.worker.cfg.Topology().Nodes) > cluster.Copies { // or else one other node would get them all
		sharers *= cluster.Copies
	}
	return max(price.largestGroup-spent, (price.all-spent)/time.Duration(sharers))
}

// hopeless reports whether the rest of the work would outlast the time that is left. It needs m.mu.
func (m *matching) hopeless(left time.Duration) bool {
	return m.price.all > 0 && float64(m.rest(m.price, m.spent)) > priceMargin*float64(max(0, left))
}

// try has each group do a trial, for as long as that may take. largest is the work of one group.
func (m *matching) try(ctx context.Context, c *core, oneIn uint64) (trial home.Trial, largest int64, took time.Duration) {
	trial.OneIn = oneIn
	patience, cancel := m.turn.rt.WithTimeout(ctx, catchUpTime)
	defer cancel()
	check := func(own time.Duration) error {
		if took+own > m.timeout/trialShare {
			return errTrialOver
		}
		return ctx.Err()
	}
	for _, at := range m.groups {
		var behind error
		if check(0) != nil || c.without(ctx, func() error { behind = m.worker.awaitIndex(patience, at); return nil }) != nil {
			break
		}
		if before := trial.All; behind == nil {
			_, own, _ := m.timed(ctx, at, &home.Selection{Selectors: m.selectors, NamesOnly: true, Trial: &trial}, c, check) // a part counts too
			largest, took = max(largest, trial.All-before), took+own
		}
	}
	return trial, largest, took
}
