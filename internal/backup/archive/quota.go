package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/store"
	"github.com/shardline/shardline/internal/storage/store/ledger"
)

// A store that takes not even an empty object leaves a prune no way to end the backups under way. So it deletes
// only what none of those can name:
//
//   - A backup that can still enter began in the present generation. It names objects of that, and those of its base.
//   - That base is not a backup which had a successor when the generation began, as long as the successor stays.
//   - If the successor goes later, the other has lost its own object by then, and so has nothing to share.

// dropOverQuota frees what it can, and then adds the plan's catalogue. full is the store's refusal.
func (p Pruner) dropOverQuota(ctx context.Context, plan *Plan, full error, changed *bool) error {
	c := plan.catalogue
	early, err := plan.unreachable(ctx)
	if err != nil {
		return err
	}
	if len(early.Garbage) == 0 {
		return cluster.Errorf(cluster.BadRequest, "nothing was changed, since this prune must store an empty object first. Lift the store's quota until it has run: %v", full)
	}
	*changed = true
	if err := c.store.Delete(ctx, early.spent...); err != nil {
		return err
	}
	if head, err := p.Owner.Read(ctx, c.Head.Number); err != nil {
		return err
	} else if head.Number != c.Head.Number {
		return ledger.ErrOvertaken
	}
	if err := p.deleteAll(ctx, early); err != nil {
		return err
	}
	for try := 0; ; try++ {
		if _, err := p.Owner.Append(ctx, c.Head, plan.apply(c)); !errors.Is(err, store.ErrFull) {
			return err
		} else if !p.AwaitSpace(ctx, try) {
			return fmt.Errorf("the store takes nothing yet. Drop more backups, or lift its quota: %w", err)
		}
	}
}

// unreachable returns the part of a plan that needs no catalogue.
func (p *Plan) unreachable(ctx context.Context) (*Plan, error) {
	c, early := p.catalogue, new(Plan)
	if p.unlisted != "" || c.Head.Blank == c.Head.Number { // after a blank one, a successor may go without another
		return early, nil
	}
	generation := c.Generation(p.clusterID)
	then, err := c.backupsAt(ctx, generation)
	if err != nil {
		return nil, err
	}
	for _, going := range p.Dropped {
		succeeds := func(e Entry) bool {
			return e.Name() == going.Cluster && e.ID > going.ID && c.Has(e.ID) && !p.drops(e.ID)
		}
		if !slices.ContainsFunc(then, succeeds) {
			return new(Plan), nil
		}
		early.spent = append(early.spent, BackupKey(going.ID))
	}
	for _, o := range p.Garbage {
		if dataKey.MatchString(o.Key) {
			if _, upload := splitKey(o.Key); upload.generation() != generation {
				early.Garbage = append(early.Garbage, o)
			}
		}
	}
	return early, nil
}
