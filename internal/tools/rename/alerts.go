package rename

import (
	"context"
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/api/admin"
)

// AlertsLeft returns the names of the alerts whose conditions read the old name of some moves, and not the new.
func (c *Change) AlertsLeft(ctx context.Context, moves []*Move) (names []string, _ error) {
	if c.Following == nil || c.Name == "" {
		return nil, nil
	}
	for some := range slices.Chunk(OfPoints(moves), lookupMoves) {
		lookup := admin.FollowingLookup{Selectors: c.Selectors, Name: c.Name, Labels: c.Labels}
		for _, m := range some {
			lookup.Series = append(lookup.Series, admin.NamedSeries{Name: m.From.Name, Labels: m.From.Labels})
		}
		following, err := c.Following(ctx, lookup)
		if err != nil {
			return nil, fmt.Errorf("ask which alerts read the old name: %w", err)
		}
		names = append(names, following.Alerts...)
	}
	return slices.Compact(slices.Sorted(slices.Values(names))), nil
}
