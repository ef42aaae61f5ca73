package home

import (
	"context"

	"github.com/shardline/shardline/internal/storage/space"
)

// The results of rules can be worked out again, and a sender's points cannot. So results leave the last of an index to senders.
// But they may use some of a disk's reserve where expiry waits for them, as nothing else would bring the space back.

// The shares of an index, in hundredths.
const (
	resultsIndexShare = 80 // up to which results add series
	readersIndexShare = 70 // the same for a reader's
	oneReaderShare    = 12 // that the episodes of one may take
)

type resultsKey struct{}

// WithResults returns a context whose writes and replacements are a rule's.
func WithResults(ctx context.Context, results *Results) context.Context {
	return context.WithValue(ctx, resultsKey{}, results)
}

// ResultsIn returns what WithResults was given, or nil.
func ResultsIn(ctx context.Context) *Results {
	results, _ := ctx.Value(resultsKey{}).(*Results)
	return results
}

// indexLimitFor returns the size up to which a part may add series.
func (r *replica) indexLimitFor(results *Results, addsSeries bool) int64 {
	limit := r.indexLimit()
	switch {
	case results == nil || !addsSeries:
		return limit
	case len(results.ReadersAlerts) == 0:
		return limit * resultsIndexShare / 100
	}
	left := limit*oneReaderShare/100 - r.state.EpisodeBytes(results.ReadersAlerts)
	return min(limit*readersIndexShare/100, r.state.PromisedBytes()+left)
}

// admitToDisks refuses a write that may not go on at the level.
func (r *replica) admitToDisks(ctx context.Context, results *Results, level space.Level) error {
	err := r.checkDisks(level)
	if err != nil && results != nil && results.FreesSpace {
		err = r.waitFor(ctx, func() error {
			return r.svc.Space.CheckReserve(r.svc.Host.Status(r.group).Voters, r.state.Stats().HeadBytes)
		})
	}
	if err != nil {
		r.svc.metrics.fullDisks.Inc()
	}
	return err
}

// useOf returns what a write's files count as.
func (r *replica) useOf(results *Results) space.Use {
	if results != nil && results.FreesSpace && len(r.svc.Space.Short()) > 0 {
		return space.Purge
	}
	return space.Backfill
}
