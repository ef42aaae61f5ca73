package offload

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/state"
)

// The delay before a dead object goes lasts days, which few leaders do. So the first group logs how long each has waited.

// mostCondemned bounds those in the log, to about 600 KB. A new leader begins the delays of any others again.
const mostCondemned = 32 << 10

// inherit returns since when some objects have been dead, by the word of earlier leaders.
func (w *sweeper) inherit(ctx context.Context, ledger uint64, keys []string) (map[string]time.Duration, error) {
	first, err := w.Home.LedNow(ctx, 0)
	if err != nil {
		return nil, err
	}
	waits, _ := first.State().OpenWaits()
	dead, ages := map[string]time.Duration{}, waits.DeadFor(w.store, ledger)
	for _, key := range keys {
		if age, known := ages[xxhash.Sum64String(key)]; known {
			dead[key] = w.Runtime.Now() - age
		}
	}
	return dead, nil
}

// logDead leaves the waits of a store's dead objects to later leaders. It logs nothing that the group has.
func (s *Service) logDead(ctx context.Context, store uint64, dead map[string]time.Duration) error {
	if !s.Control.Topology().Has(cluster.Version8) {
		return nil
	}
	ctx, cancel := s.Runtime.WithTimeout(ctx, briefly)
	defer cancel()
	first, err := s.Home.LedNow(ctx, 0)
	if err != nil {
		return err
	}
	entry, keys := &state.Condemn{Store: store, Ledger: s.lastLanded(store)}, slices.Sorted(maps.Keys(dead))
	for _, key := range keys[:min(len(keys), mostCondemned)] {
		since := dead[key]
		if foreign := s.blanks.lastForeign(store); foreign != 0 {
			since = max(since, foreign)
		}
		entry.Objects = append(entry.Objects, state.DeadObject{Sum: xxhash.Sum64String(key), AgeNanos: int64(s.Runtime.Now() - since)})
	}
	waits, _ := first.State().OpenWaits()
	at := slices.IndexFunc(waits.Condemned, func(c state.Condemn) bool { return c.Store == store })
	if at < 0 && len(keys) == 0 || at >= 0 && waits.Condemned[at].Ledger == entry.Ledger &&
		slices.EqualFunc(waits.Condemned[at].Objects, entry.Objects, func(a, b state.DeadObject) bool { return a.Sum == b.Sum }) {
		return nil
	}
	return first.Condemn(ctx, entry)
}
