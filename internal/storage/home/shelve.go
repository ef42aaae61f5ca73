package home

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/replication/placement"
	"github.com/shardline/shardline/internal/storage/space"
	"github.com/shardline/shardline/internal/storage/state"
)

// shelver puts the runs of old slices in manifests. See state.Shelve.
type shelver struct {
	chore
	lookAt time.Duration
	due    [][]cluster.FileID
	mendAt time.Duration
}

// shelving leaves the tables what the series have left of the index.
func (r *replica) shelving() *state.Shelving {
	tuning, limit := &r.svc.Tuning, r.indexLimit()
	p := &state.Shelving{
		LeastBytes: tuning.ManifestBytes / 4, ManifestBytes: tuning.ManifestBytes,
		MostBytes: max(limit-(r.state.IndexBytes()-r.state.TableBytes()), limit/4),
	}
	p.NearFirst, p.NearLast = r.svc.nearPresent()
	now := r.svc.Runtime.Wall().UnixNano()
	p.RecentFirst = retention.CountBack(min(now, r.state.Stats().SealedLast), int64(tuning.RecentSpan))
	p.NearFirst = max(p.NearFirst, now-int64(tuning.RecentSpan))
	return p
}

func (r *replica) shelveDue() bool {
	s, now := &r.shelver, r.svc.Runtime.Now()
	s.due = nil
	if now >= s.mendAt { // the slices have their own runs too
		s.mendAt = now + r.svc.Tuning.FloorDelay/4
		for _, id := range r.lost(cluster.ManifestFile) {
			if ids := r.state.SlicesOf(id); len(ids) > 0 && len(s.due) < manifestWidth {
				s.due = append(s.due, ids)
			}
		}
		if len(s.due) > 0 {
			return true
		}
	}
	plan, tables := r.shelving(), r.state.TableBytes()
	if tables > plan.MostBytes || tables >= plan.LeastBytes && now >= s.lookAt {
		if s.due = r.state.PlanShelves(plan); len(s.due) == 0 {
			s.lookAt = now + r.svc.Tuning.QuietAfter
		}
	}
	return len(s.due) > 0
}

// lost returns the live files of a kind that no active node is known to have.
func (r *replica) lost(kind cluster.FileKind) (ids []cluster.FileID) {
	l, lacking := r.svc.currentLayout(), r.lacking.Files(r.svc.Runtime.Now())
	for _, f := range r.state.FilesOf(kind) {
		if f.Live && len(lacking[f.Ref.ID]) >= l.ActiveCopies(f.Ref) {
			ids = append(ids, f.Ref.ID)
		}
	}
	return ids
}

func (r *replica) shelve(ctx context.Context) error {
	due := r.shelver.due
	r.shelver.due = nil
	_, err := r.runJob(ctx, "shelve", new(state.Begin), func(job uint64, _ []uint32) (state.Entry, error) {
		l, entry := r.svc.currentLayout(), &state.Shelve{Job: job, Shelves: make([]state.Shelf, len(due))}
		errs := make([]error, len(due))
		_ = sched.Each(r.svc.Runtime, len(due), manifestWidth, func(i int) error {
			entry.Shelves[i], errs[i] = r.storeManifest(ctx, l, cluster.FileID{Group: r.group, Job: job, Seq: cluster.FirstManifestSeq + uint32(i)}, due[i])
			return nil
		})
		entry.Shelves = slices.DeleteFunc(entry.Shelves, func(s state.Shelf) bool { return s.Slices == nil })
		if len(entry.Shelves) == 0 {
			return nil, errs[0]
		}
		return entry, nil // holders that are down must not keep the others' manifests in memory
	})
	if errors.Is(err, state.ErrGone) {
		return nil
	}
	if err == nil {
		r.shelver.mendAt = min(r.shelver.mendAt, r.svc.Runtime.Now()+time.Second)
		r.svc.wake.Notify() // there may be more
	}
	return err
}

func (r *replica) storeManifest(ctx context.Context, l *placement.Layout, id cluster.FileID, ids []cluster.FileID) (state.Shelf, error) {
	m, window, err := r.state.NewManifest(ids)
	if err != nil {
		return state.Shelf{}, err
	}
	window = l.Holders.Before(window) // so that a slice is seldom out of reach together with its manifest
	ref, err := r.svc.Store.Save(ctx, id, m.Encode(), r.holdersFor(id.Job, cluster.OneWindow(window)), l.DurableCopies(), space.Seal)
	if err != nil {
		return state.Shelf{}, err
	}
	return state.Shelf{Ref: ref, Window: window, Slices: ids}, nil
}

func (r *replica) vetDue() bool { return r.state.PlanVet() != nil }

func (r *replica) vet(ctx context.Context) (err error) {
	if entry := r.state.PlanVet(); entry != nil {
		_, _, err = r.propose(ctx, entry, nil)
	}
	return err
}
