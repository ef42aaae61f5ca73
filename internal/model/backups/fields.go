package backups

import (
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
)

// CheckFields refuses a field that the action would ignore, such as dry_run in a restore.
func (r *Request) CheckFields() error {
	const abandon Action = "restore with abandon"
	action := r.Action
	if action == Restore && r.Abandon {
		action = abandon
	}
	for _, field := range []struct {
		name    string
		given   bool
		actions []Action
	}{
		{"recheck", r.Recheck, []Action{Create}},
		{"take_over", r.TakeOver, []Action{Create}},
		{"keep", r.Keep != 0, []Action{Prune}},
		{"keep_within_ns", r.KeepWithin != 0, []Action{Prune}},
		{"unlisted", r.Unlisted, []Action{Prune}},
		{"dry_run", bool(r.DryRun), []Action{Prune}},
		{"series", len(r.Selectors) > 0, []Action{Restore}},
		{"start", r.Start != chart.Bound{}, []Action{Restore}},
		{"end", r.End != chart.Bound{}, []Action{Restore}},
		{"tokens", r.Tokens, []Action{Restore}},
		{"notify", r.Notify != nil, []Action{Restore}},
		{"abandon", r.Abandon, []Action{abandon}},
	} {
		if field.given && !slices.Contains(field.actions, action) {
			return cluster.Errorf(cluster.BadRequest, "%s does not go with the action %.40s", field.name, action)
		}
	}
	return nil
}
