package archive

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/store"
)

// Policy says which backups a prune drops: the one that it names, or else those that are Outdated.
type Policy struct {
	Backup string
	Keep   int
	Within time.Duration
	// Unleased, if not nil, returns the backups that are being read with no lease in the store.
	Unleased func(context.Context) ([]string, error)
}

// standIns returns the leases that the Unleased backups lack.
func (p Policy) standIns(ctx context.Context) (leases []store.Object, _ error) {
	if p.Unleased == nil {
		return nil, nil
	}
	ids, err := p.Unleased(ctx)
	for _, id := range ids {
		leases = append(leases, store.Object{Key: usePrefix + id + "-"})
	}
	return leases, err
}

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

// choose returns the backups to drop, and the IDs of the drafts to give up. One that somebody is at work on stays,
// unless it is named.
func (p Policy) choose(all []backups.Summary, drafts []*Catalogue, listing, leases []store.Object) (dropped []backups.Summary, givenUp []string) {
	if p.Backup != "" {
		return slices.DeleteFunc(slices.Clone(all), func(b backups.Summary) bool { return b.ID != p.Backup }), nil
	}
	settled := slices.DeleteFunc(slices.Clone(all), func(b backups.Summary) bool { return inUse(leases, b.ID) })
	for _, c := range drafts { // each goes if it would as a backup
		later := slices.DeleteFunc(slices.Clone(settled), func(b backups.Summary) bool { return b.ID <= c.ID })
		outdated := Outdated(slices.Insert(later, 0, c.Summary()), p.Keep, p.Within)
		if len(outdated) > 0 && outdated[0].ID == c.ID && !inUse(leases, c.ID) {
			givenUp = append(givenUp, c.ID)
		}
	}
	// A backup's time is one node's word, so the store's clock must find it outdated too.
	byStore := Outdated(atStoredTimes(settled, listing), p.Keep, p.Within)
	return slices.DeleteFunc(Outdated(settled, p.Keep, p.Within), func(b backups.Summary) bool {
		return !slices.ContainsFunc(byStore, func(other backups.Summary) bool { return other.ID == b.ID })
	}), givenUp
}

// atStoredTimes returns the backups as if each had been taken when its catalogue was stored.
func atStoredTimes(all []backups.Summary, listing []store.Object) []backups.Summary {
	stored := map[string]time.Time{}
	for _, o := range listing {
		stored[o.Key] = o.Modified
	}
	all = slices.Clone(all)
	for i := range all {
		all[i].Taken = stored[CatalogueKey(all[i].ID)]
	}
	return all
}

// Plan is what a prune will do.
type Plan struct {
	Dropped []backups.Summary
	Garbage []store.Object // no backup or draft that stays lists these
	Notes   []string

	going  []string // the IDs of Dropped, and of the drafts to give up
	drafts []string // the IDs of all drafts
}

// Preview returns what Prune would do, or its refusal, and writes nothing.
func Preview(ctx context.Context, in store.Store, policy Policy) (*Plan, error) {
	return makePlan(ctx, in, policy, func() ([]store.Object, error) { return listBackups(ctx, in) })
}

// makePlan looks twice before it refuses, since a backup that another prune is just dropping looks damaged.
func makePlan(ctx context.Context, in store.Store, policy Policy, listCatalogues func() ([]store.Object, error)) (plan *Plan, err error) {
	for range 2 {
		var listing []store.Object
		listing, err = listCatalogues()
		if err == nil {
			plan, err = survey(ctx, in, policy, listing)
		}
		if !cluster.Is(err, cluster.BadRequest) {
			break
		}
	}
	return plan, err
}

// survey checks that the backups which stay are whole, as far as their images and a listing show, and finds what they
// do not need.
func survey(ctx context.Context, in store.Store, policy Policy, listing []store.Object) (*Plan, error) {
	plan := &Plan{drafts: idsIn(listing, draftSuffix)}
	drafts, err := readDrafts(ctx, in, plan.drafts)
	if err != nil {
		return nil, err
	}
	all, catalogues, err := readCatalogues(ctx, in, idsIn(listing, catalogueSuffix))
	if err != nil {
		return nil, err
	}
	leases, err := listTwice(ctx, in, leaseDir)
	if err != nil {
		return nil, err
	}
	standIns, err := policy.standIns(ctx)
	if err != nil {
		return nil, err
	}
	plan.Dropped, plan.going = policy.choose(all, drafts, listing, append(leases, standIns...))
	if policy.Backup != "" && len(plan.Dropped) == 0 {
		return nil, NoSuchBackup(policy.Backup)
	}
	for _, b := range plan.Dropped {
		plan.going = append(plan.going, b.ID)
	}
	objects, err := listObjects(ctx, in) // after the catalogues, so it has all that they list
	if err != nil {
		return nil, err
	}

	kept, named := newInspector(in, objects), flaw{}
	var flaws []flaw
	for i, b := range all {
		switch {
		case b.ID == policy.Backup:
			named, err = kept.apart().inspect(ctx, b, catalogues[i])
		case !slices.Contains(plan.going, b.ID):
			var f flaw
			f, err = kept.inspect(ctx, b, catalogues[i])
			flaws = append(flaws, f)
		}
		if err != nil {
			return nil, err
		}
	}
	for _, c := range drafts { // one whose lease was lost may have lost objects too
		if slices.Contains(plan.going, c.ID) {
			continue
		}
		if _, err := kept.inspect(ctx, c.Summary(), c); err != nil {
			return nil, err
		}
	}
	plan.Garbage = slices.DeleteFunc(objects, func(o store.Object) bool { return kept.needed[o.Key] || !ownKey.MatchString(o.Key) })
	if err := plan.judge(flaws, named.what != ""); err != nil {
		return nil, err
	}
	return plan, nil
}

// judge refuses to drop a backup in favour of one that is not whole, or to guess what an unreadable one needs. A
// backup that is named and is not whole itself may always go, or two such backups would keep each other for ever.
func (p *Plan) judge(kept []flaw, dropsFlawed bool) error {
	for _, f := range kept {
		if f.what == "" {
			continue
		}
		succeeds := slices.ContainsFunc(p.Dropped, func(b backups.Summary) bool { return b.Cluster == f.backup.Cluster })
		if !dropsFlawed && (f.unread || succeeds) {
			return cluster.Errorf(cluster.BadRequest, "nothing was changed, since backup %[1]s, which would stay, is not whole: %s. "+
				"Mend it with `backup --recheck`, or drop it with `backup prune --backup %[1]s`", f.backup.ID, f.what)
		}
		p.Notes = append(p.Notes, fmt.Sprintf("Backup %s is not whole: %s.", f.backup.ID, f.what))
		if f.unread {
			p.freeNothing("it is unknown what that backup needs")
		}
	}
	return nil
}

func (p *Plan) freeNothing(since string) {
	p.Garbage, p.Notes = nil, append(p.Notes, "No space was freed, since "+since+".")
}

// listObjects lists all that backups may have put in a store, beside their catalogues.
func listObjects(ctx context.Context, in store.Store) ([]store.Object, error) {
	whole, err := in.List(ctx, dataDir)
	if err != nil {
		return nil, err
	}
	parts, err := in.List(ctx, store.Incoming)
	return append(whole, parts...), err
}
