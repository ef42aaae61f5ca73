package archive

import (
	"context"
	"slices"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/store"
)

// Pruner drops backups, and deletes the objects that only they need.
type Pruner struct {
	Store   store.Store
	Runtime sched.Runtime
	// NamedKeys says that the backups which use the store read condemned keys from names. See condemnInName.
	NamedKeys bool
	// Deleted is called as objects go.
	Deleted func(objects []store.Object, totalBytes int64)
}

// Prune makes every check before its first change, so after cluster.BadRequest the store is as it was. Until it has
// freed some space, it stores only objects that are empty.
func (p Pruner) Prune(ctx context.Context, policy Policy) (*Plan, error) {
	lease, err := TakeLease(ctx, p.Store, p.Runtime, Sweep, "")
	defer lease.Release()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	p.Runtime.Go(func() { _ = lease.Keep(ctx) }) // a loss shows in the next Renew
	// In this order, a backup that ends meanwhile is seen by its lease or by its catalogue.
	used, err := lease.Rivals(ctx, Use)
	if err != nil {
		return nil, err
	}
	plan, err := makePlan(ctx, p.Store, policy, func() ([]store.Object, error) { return listWitnessed(ctx, lease) })
	if err != nil {
		return nil, err
	}
	standIns, err := policy.standIns(ctx)
	if err != nil {
		return nil, err
	}
	used = used || len(standIns) > 0
	if policy.Backup == "" { // a restore may have begun during the survey
		leases, err := p.Store.List(ctx, leaseDir)
		if err != nil {
			return nil, err
		}
		used = plan.spare(append(leases, standIns...)) || used
	}
	if used {
		plan.freeNothing("a backup or a restore is using the store. The next prune will free it")
	}
	if err := p.carryOut(ctx, lease, plan); err != nil {
		return nil, cluster.Errorf(cluster.Overloaded, "the prune has begun but not ended, so run it again: %v", err)
	}
	return plan, nil
}

// spare keeps the backups that are in use, and reports whether there were any.
func (p *Plan) spare(leases []store.Object) bool {
	before := len(p.going)
	p.going = slices.DeleteFunc(p.going, func(id string) bool { return inUse(leases, id) })
	p.Dropped = slices.DeleteFunc(p.Dropped, func(b backups.Summary) bool { return inUse(leases, b.ID) })
	return len(p.going) < before
}

func (p Pruner) carryOut(ctx context.Context, lease *Lease, plan *Plan) error {
	if err := drop(ctx, p.Store, plan.going, plan.drafts); err != nil {
		return err
	}
	total := store.Bytes(plan.Garbage)
	for some := range slices.Chunk(plan.Garbage, deletesPerRenewal) {
		if err := sweep(ctx, lease, slices.Clone(some), p.NamedKeys); err != nil {
			return err
		}
		p.Deleted(some, total)
	}
	return nil
}
