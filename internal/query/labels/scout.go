package labels

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/query/wire"
)

const (
	scoutWidth = 32
	// A group without a fresh list may match. A scout stops waiting for lists after scoutPatience, but not while
	// it lacks more than fewStale: when it is slow the cluster is busy, and least able to have all groups asked.
	scoutPatience = 50 * time.Millisecond
	fewStale      = 16
)

// Unlisted reports whether any of the first so many groups has no list, not even an old one.
func (d *Directory) Unlisted(groups int) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return len(d.lists) < groups || slices.Contains(d.lists, nil)
}

// RefreshAsScout is Refresh from each group's healthiest replica, for a node whose lists queries wait for.
func (d *Directory) RefreshAsScout(labeled cluster.Cut) {
	d.refreshLabels(labeled, scoutWidth, d.replicas(d.cfg.Topology()))
}

// freshen has a scout fetch the lists that are older than labeled, and waits for them as long as that pays.
func (d *Directory) freshen(ctx context.Context, topo *cluster.Topology, labeled cluster.Cut) {
	stale := func() int { _, count := d.Match(nil, nil, labeled); return count }
	if stale() == 0 {
		return
	}
	done, began := d.refreshLabels(labeled, scoutWidth, d.replicas(topo))
	for done != nil && (stale() > fewStale || d.cfg.Runtime.Now()-began < scoutPatience) {
		if !errors.Is(d.cfg.Runtime.Wait(ctx, done, scoutPatience), sched.ErrTimeout) {
			return
		}
	}
}

// serveScout says which groups may match, for a gateway that keeps no lists of its own.
func (d *Directory) serveScout(ctx context.Context, data []byte) (*wire.Reply, error) {
	var req wire.ScoutRequest
	if _, err := req.UnmarshalMsg(data); err != nil {
		return nil, fmt.Errorf("decode %s: %w", wire.ScoutMethod, err)
	}
	topo := d.cfg.Topology()
	if len(req.Labeled) > len(topo.Groups) {
		return nil, fmt.Errorf("decode %s: it has %d groups, want at most %d", wire.ScoutMethod, len(req.Labeled), len(topo.Groups))
	}
	d.freshen(ctx, topo, req.Labeled)
	choices, _ := d.Match(Needs(req.Selectors), req.Cut, req.Labeled)
	answer := make([]byte, 0, len(choices))
	for _, choice := range choices {
		answer = append(answer, byte(min(len(choice), 1)))
	}
	for i := 0; i < len(choices) && req.Choices; i++ {
		answer = append(answer, choices[i]...)
	}
	return &wire.Reply{Results: []wire.Result{{Data: answer}}}, nil
}

// DecodeChoices reads a scout's answer about so many groups and selectors: a byte for each group, 1 if it may match,
// and then the Choice of each such group. A scout of release 0.3.0 sends no Choices.
func DecodeChoices(data []byte, groups, selectors int) ([]Choice, error) {
	if len(data) < groups {
		return nil, fmt.Errorf("a scout spoke of %d groups, want %d", len(data), groups)
	}
	choices, all, rest := make([]Choice, groups), Every(selectors), data[groups:]
	for g, may := range data[:groups] {
		switch {
		case may == 0:
		case len(data) == groups:
			choices[g] = all
		case len(rest) < len(all):
			return nil, errors.New("a scout's answer is cut short")
		default:
			choices[g], rest = rest[:len(all)], rest[len(all):]
		}
	}
	return choices, nil
}
