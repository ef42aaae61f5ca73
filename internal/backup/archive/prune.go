package archive

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/backup/store"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/cluster"
)

// deletesPerRenewal bounds what a sweep does on one look at its lease.
const deletesPerRenewal = 256

// Outdated returns the backups, of a list from oldest to newest, that are neither among their cluster's newest keep
// nor within some time of its newest. So the newest always stays, and so does one that cannot be read.
func Outdated(all []backups.Summary, keep int, within time.Duration) (outdated []backups.Summary) {
	later, newest := map[string]int{}, map[string]time.Time{}
	for _, b := range slices.Backward(all) {
		if later[b.Cluster] == 0 {
			newest[b.Cluster] = b.Taken
		}
		if b.Damage == "" && later[b.Cluster] >= max(keep, 1) && (within == 0 || newest[b.Cluster].Sub(b.Taken) > within) {
			outdated = append(outdated, b)
		}
		later[b.Cluster]++
	}
	slices.Reverse(outdated)
	return outdated
}

// Settled describes the backups that nobody is at work on, oldest first. One that is being read must stay.
func Settled(ctx context.Context, in store.Store) ([]backups.Summary, error) {
	all, err := Summaries(ctx, in)
	if err != nil {
		return nil, err
	}
	leases, err := in.List(ctx, leaseDir)
	return slices.DeleteFunc(all, func(b backups.Summary) bool { return inUse(leases, b.ID) }), err
}

func inUse(leases []store.Object, id string) bool {
	return slices.ContainsFunc(leases, func(o store.Object) bool { return uses(o, id) })
}

// Garbage returns the objects that no backup or draft lists, leaving out those that are about to go.
func Garbage(ctx context.Context, in store.Store, going []string) ([]store.Object, error) {
	// In this order, a backup that is published meanwhile is seen by its draft or by its catalogue.
	drafted := map[string]bool{}
	if err := markDrafts(ctx, in, going, drafted); err != nil {
		return nil, err
	}
	ids, err := IDs(ctx, in)
	if err != nil {
		return nil, err
	}
	needed := map[string]bool{}
	for _, id := range ids {
		if slices.Contains(going, id) {
			continue
		}
		c, err := ReadCatalogue(ctx, in, id)
		if err == nil {
			err = markNeeded(ctx, in, c, needed)
		}
		if IsDamage(err) {
			return nil, cluster.Errorf(cluster.BadRequest, "no space can be freed, since it is unknown what backup %s needs: %v. Drop that backup first", id, err)
		} else if err != nil {
			return nil, fmt.Errorf("backup %s: %w", id, err)
		}
	}
	var garbage []store.Object
	for _, dir := range []string{dataDir, store.Incoming} {
		objects, err := in.List(ctx, dir)
		if err != nil {
			return nil, err
		}
		garbage = append(garbage, slices.DeleteFunc(objects, func(o store.Object) bool { return needed[o.Key] || drafted[o.Key] || !ownKey.MatchString(o.Key) })...)
	}
	return garbage, nil
}

func markNeeded(ctx context.Context, in store.Store, c *Catalogue, needed map[string]bool) error {
	for g := range cluster.GroupID(len(c.Groups)) {
		if err := markGroup(ctx, in, c, g, needed); err != nil {
			return err
		}
	}
	return nil
}

func markGroup(ctx context.Context, in store.Store, c *Catalogue, g cluster.GroupID, needed map[string]bool) error {
	blob := c.Image(g)
	if needed[blob.Key] {
		return nil
	}
	needed[blob.Key] = true
	image, err := ReadImage(ctx, in, blob, c.Shape(g))
	if err != nil {
		return err
	}
	for i := range image.Files {
		needed[SliceBlob(c.ClusterID, &image.Files[i].Ref, image.Files[i].Upload).Key] = true
	}
	return nil
}

// SweepGarbage deletes what no backup lists, and calls deleted as it goes. It reports false, and does nothing, while
// the store is in use.
func SweepGarbage(ctx context.Context, in store.Store, rt sched.Runtime, deleted func(objects []store.Object, totalBytes int64)) (bool, error) {
	lease, err := TakeLease(ctx, in, rt, Sweep, "")
	defer lease.Release()
	if err != nil {
		return false, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	rt.Go(func() { _ = lease.Keep(ctx) }) // a loss shows in the next Renew
	// In this order, a backup that ends meanwhile is seen by its lease or by its catalogue.
	if used, err := lease.Rivals(ctx, Use); used || err != nil {
		return false, err
	}
	garbage, err := Garbage(ctx, in, nil)
	if err != nil {
		return false, err
	}
	var total int64
	for _, o := range garbage {
		total += o.Size
	}
	for some := range slices.Chunk(garbage, deletesPerRenewal) {
		if err := deleteCondemned(ctx, lease, some); err != nil {
			return false, err
		}
		deleted(some, total)
	}
	return true, nil
}
