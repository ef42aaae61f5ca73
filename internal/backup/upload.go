package backup

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/cluster"
)

// uploads brings every group's image and files to the store.
type uploads struct {
	*attempt
	cut cluster.Cut

	generation uint64 // of the cut
	version    cluster.Version
	taken      time.Time

	entries []archive.Group

	mu      locks.Mutex[uploads]
	waiting []*upload
	stored  map[stored]bool
	failure error // the last
}

// stored names one object of a file, which may have several if backups have overlapped.
type stored struct {
	file cluster.FileID
	as   archive.Upload
}

type upload struct {
	file  cluster.FileRef
	as    archive.Upload
	taken bool
}

// run describes a group anew while some of its files are left over, since they may have moved.
func (u *uploads) run(ctx context.Context) error {
	groups := u.Control.Topology().GroupIDs()[1:][:len(u.cut)]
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
	reply, err := callLeader(ctx, u.Service, group, describeMethod, &describeRequest{
		Ticket: u.ticket, Group: group, Index: u.cut[group], Recheck: u.req.Recheck, Upload: u.upload, Catalogued: true, Base: u.base, Others: u.others,
		Generation: u.generation, Began: u.began.Time, Taken: u.taken.UnixNano(), Version: u.version,
	})
	if err != nil {
		return err
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.entries[group] = reply.Entry
	u.update(func(p *backups.Progress, r *backups.Result) {
		r.Files, r.Bytes = r.Files+reply.Uploaded.Files, r.Bytes+reply.Uploaded.Bytes
		for _, o := range reply.Missing {
			if o.Upload != u.upload && !slices.Contains(o.Ref.Holders, u.Net.Self()) { // reading it needs no holder to be up
				o.Ref.Holders = append(slices.Clone(o.Ref.Holders), u.Net.Self())
			}
			if !u.stored[stored{o.Ref.ID, o.Upload}] {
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
	senders := map[cluster.NodeID]*sender{}
	for _, w := range u.waiting {
		for _, node := range w.file.Holders {
			if senders[node] == nil {
				senders[node] = &sender{node: node, streams: newStreams(u.Runtime)}
			}
			senders[node].queue = append(senders[node].queue, w)
		}
	}
	nodes := slices.Sorted(maps.Keys(senders))
	_ = u.each(len(nodes)*mostStreams, func(i int) error { return u.drain(ctx, senders[nodes[i%len(nodes)]]) })
	u.waiting = slices.DeleteFunc(u.waiting, func(w *upload) bool { return w.taken })
	return slices.ContainsFunc(u.waiting, func(w *upload) bool { return len(w.file.Holders) > 0 })
}

// sender is one node's part in a pass. uploads.mu guards queue and failures.
type sender struct {
	node     cluster.NodeID
	streams  *streams
	queue    []*upload
	failures int // in a row
}

func (u *uploads) drain(ctx context.Context, from *sender) error {
	for more := true; more && ctx.Err() == nil; {
		err := from.streams.move(ctx, func() (int64, error) {
			w := u.take(from)
			if w == nil {
				more = false
				return 0, nil
			}
			recheck := u.req.Recheck || w.as != u.upload // an earlier upload is only in doubt
			sent, err := call(ctx, u.Service, from.node, uploadMethod, &uploadRequest{u.ticket, object{w.file, w.as}, recheck})
			u.finish(w, from, sent, err)
			return w.file.Size, err
		})
		if isFinal(err) {
			return err
		}
	}
	return nil
}

// take gives nothing to a node that keeps failing, so that it does not hold up files which others have too.
func (u *uploads) take(from *sender) *upload {
	u.mu.Lock()
	defer u.mu.Unlock()
	for len(from.queue) > 0 && from.failures < 2 {
		w := from.queue[0]
		from.queue = from.queue[1:]
		if !w.taken && slices.Contains(w.file.Holders, from.node) {
			w.taken = true
			return w
		}
	}
	return nil
}

// finish leaves a file that failed to its other holders.
func (u *uploads) finish(w *upload, from *sender, sent *tally, err error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	node := from.node
	if err != nil {
		from.failures++
		w.taken, w.file.Holders = false, slices.DeleteFunc(w.file.Holders, func(n cluster.NodeID) bool { return n == node })
		u.failure = fmt.Errorf("slice %v from %s: %w", w.file.ID, u.Control.Topology().Node(node).Name, err)
		return
	}
	from.failures, u.stored[stored{w.file.ID, w.as}] = 0, true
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
	ctx, m, end := s.beginTransfer(ctx, &req.Ticket)
	defer end()
	body := func() (io.ReadCloser, error) {
		file, err := s.Files.OpenUncached(ctx, &req.File.Ref)
		return struct {
			io.Reader
			io.Closer
		}{blob.Checked(&pacedReader{m, file}), file}, err
	}
	if err := blob.Put(ctx, to, body); err != nil {
		if archive.IsDamage(err) {
			s.Files.Doubt(&req.File.Ref)
		}
		return nil, err
	}
	s.sentBytes.Add(float64(blob.Size))
	return &tally{1, blob.Size}, m.settle()
}
