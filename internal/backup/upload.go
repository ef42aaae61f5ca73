package backup

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/cluster"
)

// uploads brings every group's image and files to the store.
type uploads struct {
	*action
	cut     cluster.Cut
	fresh   archive.Upload
	entries []archive.Group

	mu      sync.Mutex
	waiting []*upload
	stored  map[cluster.FileID]bool
	failure error // the last
}

type upload struct {
	file  cluster.FileRef
	as    archive.Upload
	taken bool
}

// run describes a group anew while some of its files are left over, since they may have moved.
func (u *uploads) run(ctx context.Context) error {
	groups := u.Control.Topology().GroupIDs()[1:]
	for advancedAt, pause := u.Runtime.Now(), 100*time.Millisecond; ; pause = min(2*pause, 5*time.Second) {
		if err := u.each(len(groups), func(i int) error { return u.describe(ctx, groups[i]) }); err != nil {
			return err
		}
		for changed := true; changed && ctx.Err() == nil; {
			before := len(u.waiting)
			changed = u.pass(ctx)
			if len(u.waiting) < before {
				advancedAt = u.Runtime.Now()
			}
		}
		if len(u.waiting) == 0 || ctx.Err() != nil {
			return ctx.Err()
		}
		if u.Runtime.Now()-advancedAt > patience {
			return notHere(fmt.Errorf("%d files could not be uploaded: %w", len(u.waiting), u.failure))
		}
		if err := sched.Sleep(ctx, u.Runtime, pause); err != nil {
			return err
		}
		groups = groups[:0]
		for _, left := range u.waiting {
			groups = append(groups, left.file.ID.Group)
			u.update(func(p *backups.Progress, _ *backups.Result) { p.Total -= left.file.Size })
		}
		slices.Sort(groups)
		groups, u.waiting = slices.Compact(groups), nil
	}
}

func (u *uploads) describe(ctx context.Context, group cluster.GroupID) error {
	reply, err := callLeader(ctx, u.Service, group, describeMethod, &describeRequest{u.ticket, group, u.cut[group], u.req.Recheck, u.fresh})
	if err != nil {
		return err
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.entries[group] = reply.Entry
	u.update(func(p *backups.Progress, r *backups.Result) {
		r.Files, r.Bytes = r.Files+reply.Uploaded.Files, r.Bytes+reply.Uploaded.Bytes
		for _, o := range reply.Missing {
			if !u.stored[o.Ref.ID] {
				u.waiting, p.Total = append(u.waiting, &upload{file: o.Ref, as: o.Upload}), p.Total+o.Ref.Size
			}
		}
	})
	return nil
}

// pass has every holder take the waiting files that it has, the largest first, until none is left. So a slow or busy
// node takes fewer. It reports whether another pass may store more.
func (u *uploads) pass(ctx context.Context) bool {
	slices.SortFunc(u.waiting, func(a, b *upload) int {
		return cmp.Or(cmp.Compare(b.file.Size, a.file.Size), cluster.CompareFileIDs(a.file.ID, b.file.ID))
	})
	queues := map[cluster.NodeID]*[]*upload{}
	for _, w := range u.waiting {
		for _, node := range w.file.Holders {
			queues[node] = cmp.Or(queues[node], new([]*upload))
			*queues[node] = append(*queues[node], w)
		}
	}
	nodes := slices.Sorted(maps.Keys(queues))
	_ = u.each(len(nodes)*uploadStreams, func(i int) error {
		return u.drain(ctx, nodes[i%len(nodes)], queues[nodes[i%len(nodes)]])
	})
	u.waiting = slices.DeleteFunc(u.waiting, func(w *upload) bool { return w.taken })
	return slices.ContainsFunc(u.waiting, func(w *upload) bool { return len(w.file.Holders) > 0 })
}

// drain gives up on a node that keeps failing, so that it does not hold up files which others have too.
func (u *uploads) drain(ctx context.Context, node cluster.NodeID, queue *[]*upload) error {
	for failures := 0; failures < 2 && ctx.Err() == nil; {
		w := u.take(queue, node)
		if w == nil {
			break
		}
		sent, err := call(ctx, u.Service, node, uploadMethod, &uploadRequest{u.ticket, object{w.file, w.as}, u.req.Recheck})
		if isFinal(err) {
			return err
		}
		u.finish(w, node, sent, err)
		failures++
		if err == nil {
			failures = 0
		}
	}
	return nil
}

func (u *uploads) take(queue *[]*upload, node cluster.NodeID) *upload {
	u.mu.Lock()
	defer u.mu.Unlock()
	for len(*queue) > 0 {
		w := (*queue)[0]
		*queue = (*queue)[1:]
		if !w.taken && slices.Contains(w.file.Holders, node) {
			w.taken = true
			return w
		}
	}
	return nil
}

// finish leaves a file that failed to its other holders.
func (u *uploads) finish(w *upload, node cluster.NodeID, sent *tally, err error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if err != nil {
		w.taken, w.file.Holders = false, slices.DeleteFunc(w.file.Holders, func(n cluster.NodeID) bool { return n == node })
		u.failure = fmt.Errorf("slice %v from %s: %w", w.file.ID, u.Control.Topology().Node(node).Name, err)
		return
	}
	u.stored[w.file.ID] = true
	u.update(func(p *backups.Progress, r *backups.Result) {
		p.Done, r.Files, r.Bytes = p.Done+w.file.Size, r.Files+sent.Files, r.Bytes+sent.Bytes
	})
}

func (s *Service) serveUpload(ctx context.Context, req *uploadRequest) (*tally, error) {
	to, err := s.storeOf(ctx, &req.Ticket)
	if err == nil {
		err = s.uploading.Acquire(ctx, s.Runtime)
	}
	if err != nil {
		return nil, err
	}
	defer s.uploading.Release()
	blob := archive.SliceBlob(req.Ticket.ClusterID, &req.File.Ref, req.File.Upload)
	if req.Recheck {
		if err := s.download(ctx, &req.Ticket, blob, io.Discard); !archive.IsDamage(err) {
			return &tally{}, err
		}
	}
	file, err := s.Files.OpenUncached(ctx, req.File.Ref.ID)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	ctx, m, end := s.pacer.begin(ctx, req.Ticket.BusyRate)
	defer end()
	paced := &pacedReader{m, file}
	if err := to.Put(ctx, blob.Key, blob.Size, blob.Checked(paced)); err != nil {
		if archive.IsDamage(err) {
			s.Files.Doubt(&req.File.Ref)
		}
		return nil, err
	}
	s.sentBytes.Add(float64(blob.Size))
	return &tally{1, blob.Size}, paced.settle()
}
