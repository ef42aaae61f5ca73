package archive

import (
	"context"
	"errors"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/store"
	"github.com/shardline/shardline/internal/storage/store/ledger"
)

// deletesAtOnce is how many objects go between two reports.
const deletesAtOnce = 256

// Pruner drops backups, and deletes the objects that only they need.
type Pruner struct {
	Owner ledger.Owner
	// Policy is asked anew whenever the catalogue has changed.
	Policy func(*Catalogue) (Policy, error)
	// Deleted is called as objects go.
	Deleted func(objects []store.Object, totalBytes int64)
}

// Preview returns what Prune would do, or its refusal, and writes nothing.
func (p Pruner) Preview(ctx context.Context) (plan *Plan, _ error) {
	sound := map[string]bool{}
	err := Change(ctx, p.Owner.Store, func(c *Catalogue) (err error) {
		plan, err = p.plan(ctx, c, sound)
		return err
	})
	return plan, err
}

// plan refuses only if the catalogue is still the latest, since a backup that another prune has dropped looks damaged.
func (p Pruner) plan(ctx context.Context, c *Catalogue, sound map[string]bool) (*Plan, error) {
	policy, err := p.Policy(c)
	if err != nil {
		return nil, err
	}
	plan, err := makePlan(ctx, c, policy, sound)
	if cluster.Is(err, cluster.BadRequest) {
		if head, failure := p.Owner.Read(ctx, c.Head.Number); failure == nil && head.Number != c.Head.Number {
			return nil, ledger.ErrOvertaken
		}
	}
	return plan, err
}

// Prune makes every check before its first change, so after cluster.BadRequest the store is as it was.
func (p Pruner) Prune(ctx context.Context) (*Plan, error) {
	var (
		plan    *Plan
		blank   bool
		changed bool
		in      = p.Owner.Store
		sound   = map[string]bool{}
	)
	err := Change(ctx, in, func(c *Catalogue) (err error) {
		if plan, err = p.plan(ctx, c, sound); err != nil || len(plan.spent)+len(plan.Garbage) == 0 && plan.unlisted == "" {
			return err
		}
		if err := in.Delete(ctx, backupDir+"/absent"); err != nil { // a key that may not delete would drop backups, and free nothing
			return err
		}
		_, err = p.Owner.Append(ctx, c.Head, plan.apply(c))
		if blank = errors.Is(err, store.ErrFull); blank && plan.held > 0 {
			return plan.refuseToHold("the store is full, and might stay so")
		} else if blank {
			err = p.dropWithoutSpace(ctx, plan, &changed)
		}
		return err
	})
	if err == nil {
		changed, err = true, p.deleteAll(ctx, plan)
	}
	if err == nil && blank {
		err = Change(ctx, in, func(c *Catalogue) error {
			plan.sweeps = false // the blank ones have
			_, err := p.Owner.Append(ctx, c.Head, plan.apply(c))
			if errors.Is(err, store.ErrFull) && plan.unlisted == "" { // the next catalogue will leave them out
				return nil
			}
			return err
		})
	}
	if err != nil && changed {
		return nil, cluster.Errorf(cluster.Overloaded, "the prune has begun but not ended, so run it again: %v", err)
	}
	return plan, err
}

// apply returns the contents of the catalogue that carries out the plan.
func (p *Plan) apply(c *Catalogue) contents {
	next := c.next()
	next.Backups = slices.DeleteFunc(next.Backups, func(e Entry) bool { return p.drops(e.ID) })
	for _, b := range p.Dropped {
		if read := p.catalogue.read[b.ID]; read == nil || !read.Catalogued {
			next.Dropped = append(next.Dropped, b.ID)
		}
	}
	if p.unlisted != "" {
		next.Closed[ledger.Hex(p.clusterID)] = p.unlisted
	}
	if p.sweeps {
		next.Swept[ledger.Hex(p.clusterID)] = c.Head.Number + 1
	}
	return next
}

// dropWithoutSpace makes the plan's garbage dead with two empty objects. The first shows that the plan is of the latest
// catalogue, and that the store takes such objects. The backups then lose their own objects, so that none can be a base
// any more. The second ends the backups under way, which may have read one before that.
func (p Pruner) dropWithoutSpace(ctx context.Context, plan *Plan, changed *bool) error {
	head, err := p.Owner.AppendBlank(ctx, plan.catalogue.Head)
	if errors.Is(err, store.ErrFull) {
		return cluster.Errorf(cluster.BadRequest, "nothing was changed, since a prune must store an empty object first. Lift the store's quota until it has run: %v", err)
	} else if err != nil {
		return err
	}
	*changed = true
	if err := p.Owner.Store.Delete(ctx, plan.spent...); err != nil {
		return err
	}
	_, err = p.Owner.AppendBlank(ctx, head)
	return err
}

// deleteAll goes on past garbage that the store will not delete, or one such object would keep the rest for ever.
func (p Pruner) deleteAll(ctx context.Context, plan *Plan) error {
	if err := p.Owner.Store.Delete(ctx, plan.spent...); err != nil { // a backup whose object stays must keep its files
		return err
	}
	var refusal error
	total := store.Bytes(plan.Garbage)
	for batches := slices.Collect(slices.Chunk(plan.Garbage, deletesAtOnce)); len(batches) > 0; batches = batches[1:] {
		some := batches[0]
		keys := make([]string, len(some))
		for i, o := range some {
			keys[i] = o.Key
		}
		switch err := p.Owner.Store.Delete(ctx, keys...); {
		case err == nil:
			p.Deleted(some, total)
		case !cluster.Is(err, cluster.BadRequest):
			return err
		case len(some) > 1:
			batches = append(batches, some[:len(some)/2], some[len(some)/2:])
		default:
			refusal = err
		}
	}
	return refusal
}
