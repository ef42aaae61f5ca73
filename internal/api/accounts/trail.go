package accounts

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/admission/memory"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/registry"
)

const (
	// recordPatience is how long a request waits for its event to be stored. An operator must be able to mend a cluster that cannot.
	recordPatience = time.Second
	retryEvery     = 2 * time.Second
	maxWaiting     = 4096 // events of each table
	eventsPerPut   = 256
	maxDetail      = 2000
)

// Trail records events in the registry. Those that it cannot store at once wait in memory.
type Trail struct {
	rt sched.Runtime

	mu       sync.Mutex
	registry Registry // nil until a node has run
	waiting  [registry.Spaces]map[string][]byte
}

// NewTrail returns one that has no registry yet. A nil Trail records nothing.
func NewTrail(rt sched.Runtime) *Trail { return &Trail{rt: rt} }

// Use has the Trail store in a registry, and returns what stores the events that wait, until its context ends.
func (t *Trail) Use(r Registry) (run func(context.Context)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.registry = r
	return func(ctx context.Context) {
		for ; ctx.Err() == nil; _ = sched.Sleep(ctx, t.rt, sched.Beat(t.rt, retryEvery)) {
			for t.retry(ctx, r, registry.Changes) || t.retry(ctx, r, registry.Exports) {
			}
		}
	}
}

// Begin records a change before it is made, so that a crash cannot hide it. The result records its end.
func (t *Trail) Begin(ctx context.Context, from, what, detail string) (end func(error)) {
	return t.begin(ctx, registry.Changes, from, what, detail)
}

// Note is Begin for what any reader may do.
func (t *Trail) Note(ctx context.Context, from, what, detail string) (end func(error)) {
	return t.begin(ctx, registry.Exports, from, what, detail)
}

func (t *Trail) begin(ctx context.Context, space registry.Space, from, what, detail string) func(error) {
	if t == nil {
		return func(error) {}
	}
	key := fmt.Sprintf("%016x", t.rt.Rand())
	event, _ := json.Marshal(access.Event{At: t.rt.Wall().UTC(), Who: access.NameIn(ctx), From: from, What: what, Detail: shorten(detail), Outcome: "begun"})
	t.record(ctx, space, registry.Change{Key: key, Value: event})
	return func(err error) {
		outcome := "done"
		if err != nil {
			outcome = "failed: " + shorten(err.Error())
		}
		t.record(ctx, space, registry.Change{Key: key + access.OutcomeKey, Value: []byte(outcome)})
	}
}

func shorten(text string) string {
	if len(text) <= maxDetail {
		return text
	}
	return fmt.Sprintf("%s... (%d bytes)", strings.ToValidUTF8(text[:maxDetail], ""), len(text))
}

func (t *Trail) record(ctx context.Context, space registry.Space, c registry.Change) {
	t.mu.Lock()
	to := t.registry
	t.mu.Unlock()
	if to != nil {
		ctx, cancel := t.rt.WithTimeout(context.WithoutCancel(ctx), recordPatience)
		defer cancel()
		if _, err := to.Put(ctx, registry.NewPut(space, c)); err == nil {
			return
		}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.waiting[space] == nil {
		t.waiting[space] = map[string][]byte{}
	}
	if len(t.waiting[space]) < maxWaiting {
		t.waiting[space][c.Key] = c.Value
	}
}

// retry reports whether it has stored any.
func (t *Trail) retry(ctx context.Context, to Registry, space registry.Space) bool {
	p := registry.NewPut(space)
	t.mu.Lock()
	keys := slices.Sorted(maps.Keys(t.waiting[space]))
	for _, key := range keys[:min(len(keys), eventsPerPut)] {
		p.Changes = append(p.Changes, registry.Change{Key: key, Value: t.waiting[space][key]})
	}
	t.mu.Unlock()
	if len(keys) == 0 {
		return false
	}
	if _, err := to.Put(ctx, p); err != nil {
		return false
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, c := range p.Changes {
		delete(t.waiting[space], c.Key)
	}
	return true
}

// Waiting returns how many events and outcomes this node has yet to store.
func (t *Trail) Waiting() int {
	t.mu.Lock()
	defer t.mu.Unlock()
	return len(t.waiting[registry.Changes]) + len(t.waiting[registry.Exports])
}

// metered charges each page of a scan to the request.
type metered struct{ Registry }

func (m metered) Scan(ctx context.Context, space registry.Space, after uint64) (*registry.Page, error) {
	page, err := m.Registry.Scan(ctx, space, after)
	if err != nil {
		return nil, err
	}
	return page, memory.Take(ctx, 2*valueBytes(page.Items)) // as stored, and decoded
}

func valueBytes(items []registry.Item) (bytes int) {
	for _, it := range items {
		bytes += len(it.Value)
	}
	return bytes
}

// ReadTrail returns the cluster's events, oldest first.
func ReadTrail(ctx context.Context, from Registry) ([]access.Event, error) {
	values := map[string][]byte{}
	for _, space := range []registry.Space{registry.Changes, registry.Exports} {
		items, _, err := scanAll(ctx, metered{from}, space, 0)
		if err != nil {
			return nil, err
		}
		for _, it := range items {
			values[it.Key] = it.Value
		}
	}
	events := []access.Event{}
	for _, key := range slices.Sorted(maps.Keys(values)) {
		var e access.Event
		if strings.HasSuffix(key, access.OutcomeKey) || json.Unmarshal(values[key], &e) != nil {
			continue
		}
		if outcome := values[key+access.OutcomeKey]; outcome != nil {
			e.Outcome = string(outcome)
		}
		events = append(events, e)
	}
	slices.SortStableFunc(events, func(a, b access.Event) int { return a.At.Compare(b.At) })
	return events, nil
}
