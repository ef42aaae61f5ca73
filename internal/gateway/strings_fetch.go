package gateway

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/spell"
	"github.com/shardline/shardline/internal/query/wire"
)

const (
	// stringCopies is how often a string is held on its way: by a holder, a replica and the gateway.
	stringCopies = 3
	// Most text has few strings. So a fetch first reserves too little to matter, and then roomFactor times as much.
	leastRoom, roomFactor = 256 << 10, 8
)

// stringFetch gathers the distinct strings of a range. No plan tells how many bytes those have, so it reserves some room and
// divides that among the groups. Those that have more are asked again with more room, and at the limit a few at a time.
type stringFetch struct {
	q      *query
	in     textRange
	wanted manifest.Wanted

	all   []string
	seen  map[string]bool
	bytes int64
}

// fetchStrings returns the wanted ones of a range, in the order that spell.Each needs. It reserves their Room, unless the caller has.
func (q *query) fetchStrings(ctx context.Context, in textRange, wanted *manifest.Wanted) ([]string, error) {
	f := &stringFetch{q: q, in: in, wanted: *wanted, seen: map[string]bool{}}
	if wanted.Room > 0 {
		err := f.askInParts(ctx, nil)
		return f.all, err
	}
	var left []cluster.GroupID // or nil for all
	for room := max(leastRoom, q.gw.cfg.MemoryBytes>>10); ; room *= roomFactor {
		f.wanted.Room = min(room, manifest.MaxWantedBytes)
		err := q.holdForText(ctx, stringCopies*f.wanted.Room, func() { f.all, f.seen, f.bytes, left = nil, map[string]bool{}, 0, nil })
		if err != nil {
			return nil, err
		}
		if room >= manifest.MaxWantedBytes {
			err := f.askInParts(ctx, left)
			return f.all, err
		}
		if left, err = f.ask(ctx, left); err != nil || len(left) == 0 {
			return f.all, err
		}
	}
}

// askInParts has all the room that there may be. A group that does not fit in it alone refuses the query.
func (f *stringFetch) askInParts(ctx context.Context, groups []cluster.GroupID) error {
	const parts = 4
	left, err := f.ask(ctx, groups)
	for some := range slices.Chunk(left, max(1, len(left)/parts)) {
		if err == nil {
			err = f.askInParts(ctx, some)
		}
	}
	return err
}

// ask returns those of the groups whose share of the room was too small.
func (f *stringFetch) ask(ctx context.Context, only []cluster.GroupID) (left []cluster.GroupID, err error) {
	in := &f.in
	err = f.q.about(in.selectors, in.exact, in.first, in.last, func(sub *query) error {
		sub.scope.Kinds = series.OnlyText
		req := wire.ResolveRequest{Selectors: in.selectors, Strings: &f.wanted, Scan: &wire.ScanAsk{OnlyLast: in.onlyLast}, KeepSealed: !sub.fetchSealed}
		req.Spared = sub.spared
		groups, err := sub.askOnce(ctx, req, in.exact, asking{only: only})
		if err != nil {
			return err
		}
		for _, g := range groups {
			if f.add(g.Strings); g.dropped() {
				left = append(left, g.at.Group)
			}
		}
		return manifest.CheckWanted(f.bytes)
	})
	return left, err
}

func (f *stringFetch) add(some []string) {
	for _, s := range some {
		if !f.seen[s] {
			f.all, f.seen[s], f.bytes = append(f.all, s), true, f.bytes+int64(spell.EntryBytes+len(s))
		}
	}
}

// holdForText has the query's permit cover its lexicon and so many bytes more. If it has to wait for them, it calls beforeWait first.
func (q *query) holdForText(ctx context.Context, more int64, beforeWait func()) error {
	learnt := q.words.book.Bytes()
	bytes := q.grantable(learnt + more)
	if bytes <= q.permit.Bytes() || q.permit.TryGrow(bytes) {
		return nil
	}
	if q.class == exportClass {
		return &shortOfMemory{bytes}
	}
	beforeWait()
	q.permit.Keep(learnt) // or queries would wait for each other's reserves
	asked := q.gw.rt.Now()
	defer q.admitted(asked)
	return q.refusal(q.permit.Grow(ctx, bytes, asked))
}

// grantable cuts a reserve to what a small node grants even when its heap has nothing to spare. An export would wait for ever
// for more, so it keeps to what is granted however full that is.
func (q *query) grantable(bytes int64) int64 {
	ceiling := q.gw.cfg.MemoryBytes
	if q.far {
		ceiling /= farShare
	}
	if q.class == exportClass {
		return min(bytes, ceiling/tuning.LeastShare)
	}
	return min(bytes, tuning.Overdraft(ceiling))
}
