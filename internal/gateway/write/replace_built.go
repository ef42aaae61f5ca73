package write

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/home"
	"github.com/shardline/shardline/internal/storage/repair"
	"github.com/shardline/shardline/internal/storage/state"
)

// builtSteps is the steps of this node's replacements, for the leaders that follow those which built them.
type builtSteps struct {
	mu      locks.Mutex[builtSteps]
	byGroup map[cluster.GroupID][]home.Step
}

func (b *builtSteps) add(group cluster.GroupID, step home.Step) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.byGroup[group] = append(b.byGroup[group], step)
}

func (b *builtSteps) remove(id state.WriteID) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for group, steps := range b.byGroup {
		if b.byGroup[group] = slices.DeleteFunc(steps, func(s home.Step) bool { return s.Of == id }); len(b.byGroup[group]) == 0 {
			delete(b.byGroup, group)
		}
	}
}

// serve answers home.StepsMethod.
func (b *builtSteps) serve(_ context.Context, group *repair.Group) (*home.Steps, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return &home.Steps{Steps: slices.Clone(b.byGroup[group.ID])}, nil
}
