package offload

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/admission/pace"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/storage/home"
	"github.com/shardline/shardline/internal/storage/remote"
	"github.com/shardline/shardline/internal/storage/state"
)

const (
	// A group moves moveWidth slices at once, and a node uploads mostUploads.
	moveWidth, mostUploads = 4, 6
	// slowestUpload is in bytes a second.
	slowestUpload = 128 << 10
	// queueTime allows for the slices of all other groups at a holder.
	queueTime = 15 * time.Minute
	// restPerFile keeps a group with a long history from going through it every second.
	restPerFile = 100 * time.Microsecond
)

// mover moves one group's slices to and from the store, one job at a time.
type mover struct {
	*Service
	active          atomic.Bool // guards the next two
	nextAt, backoff time.Duration
	trouble         atomic.Pointer[string] // why the last job failed
}

func (m *mover) start(ctx context.Context, g home.Led) {
	if m.active.Load() || m.Runtime.Now() < m.nextAt {
		return
	}
	m.active.Store(true)
	m.Runtime.Go(func() {
		defer m.active.Store(false)
		if err := m.moveAll(ctx, g); err != nil && ctx.Err() == nil && !cluster.Is(err, cluster.NotLeader) {
			m.trouble.Store(new(err.Error()))
			m.backoff = min(max(2*m.backoff, lookEvery), 15*time.Second)
			m.nextAt = m.Runtime.Now() + m.backoff
			m.Log.Warn("offloading failed and will be tried again", "group", g.ID(), "error", err)
		}
	})
}

func (m *mover) moveAll(ctx context.Context, g home.Led) error {
	for {
		now := m.now(ctx)
		files := g.State().FilesOf(cluster.SliceFile)
		unsettled, _ := g.State().Unsettled()
		if len(m.Home.Space.Short()) > 0 { // merges may be waiting for the space that this makes
			unsettled = nil
		}
		job, to := nextJob(g.Layout().Topology, files, unsettled, now)
		if len(job) > 0 {
			if err := m.move(ctx, g, job, to); err != nil {
				return err
			}
		}
		m.trouble.Store(nil)
		m.backoff, m.nextAt = 0, m.Runtime.Now()+time.Duration(len(files))*restPerFile
		if len(job) == 0 {
			return nil
		}
	}
}

// move logs those of some slices that have reached their new place, unless that is no longer wanted.
func (m *mover) move(ctx context.Context, g home.Led, files []state.FileInfo, to uint64) error {
	var failure error
	calledOff := func() bool { return to != 0 && m.Control.Topology().Offload.Without(0).To != to }
	// A recall counts on the nodes that it copies to, and must not keep one from leaving while the store hangs.
	holders := g.Layout().Holders.All()
	outdated := func() bool { return to == 0 && !slices.Equal(g.Layout().Holders.All(), holders) }
	err := g.Transfer(ctx, to == 0, func(ctx context.Context, job uint64) []cluster.FileRef {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		m.Runtime.Go(func() {
			for sched.Sleep(ctx, m.Runtime, lookEvery) == nil {
				if calledOff() || outdated() {
					cancel()
				}
			}
		})
		moved := make([]cluster.FileRef, len(files))
		// It gives up soon on a store that fails, so it begins anywhere: a few bad slices then hold up no others.
		first, failures := int(m.Runtime.Rand()%uint64(len(files))), new(atomic.Int32)
		failure = sched.Each(m.Runtime, len(files), moveWidth, func(i int) (err error) {
			if failures.Load() >= moveWidth {
				return nil
			}
			file := files[(first+i)%len(files)]
			ref := *file.Ref
			ctx, cancel := m.Runtime.WithTimeout(ctx, queueTime+timeLimit(&ref))
			defer cancel()
			if to == 0 {
				ref.Holders = g.Holders(job, file.Span())
				err = m.recall(ctx, g, &ref)
			} else {
				err = m.upload(ctx, &ref, cluster.Object{Store: to, Group: g.ID(), Job: job})
			}
			if err == nil {
				moved[i] = ref
			} else {
				failures.Add(1)
			}
			return err
		})
		if calledOff() {
			failure = nil
			return nil
		}
		if outdated() { // the next job does the rest
			failure = nil
		}
		for i, ref := range moved {
			if ref.Offloaded() && g.Layout().ActiveCopies(&ref) < len(ref.Holders) { // no removal waits for an upload
				moved[i].Holders = g.Holders(job, files[(first+i)%len(files)].Span())
			}
		}
		return slices.DeleteFunc(moved, func(ref cluster.FileRef) bool { return len(ref.Holders) == 0 })
	})
	return cmp.Or(err, failure)
}

func timeLimit(ref *cluster.FileRef) time.Duration {
	return 2*briefly + time.Duration(ref.Size/slowestUpload)*time.Second
}

// upload has one of a slice's holders store it, and notes that in ref.
func (m *mover) upload(ctx context.Context, ref *cluster.FileRef, as cluster.Object) (err error) {
	turn := int(ref.Checksum % uint64(len(ref.Holders)))
	for _, node := range m.Peers.Rank(slices.Concat(ref.Holders[turn:], ref.Holders[:turn])) {
		if _, err = call(ctx, m.Service, node, uploadMethod, &uploadRequest{*ref, as}); err == nil {
			ref.Object = &as
			break
		}
	}
	return err
}

// recall gives a slice's holders their copies, and notes that in ref. As for a new slice, the last may get its copy later.
func (m *mover) recall(ctx context.Context, g home.Led, ref *cluster.FileRef) error {
	l, copies, failure := g.Layout(), 0, errors.New("too few nodes are active to hold it")
	for _, node := range ref.Holders {
		switch err := m.Files.CopyTo(ctx, node, ref, cluster.Copies); {
		case cluster.Is(err, cluster.Overloaded): // repair would fill that disk to the brim
			return err
		case err != nil:
			failure = err
		default:
			copies++
		}
	}
	if copies < l.DurableCopies() {
		return failure
	}
	ref.Object = nil
	return nil
}

// serveUpload looks at the ledger on both sides of the upload. A directory that is not mounted takes an object, and gives it back, too.
func (s *Service) serveUpload(ctx context.Context, req *uploadRequest) (*rpc.Empty, error) {
	if err := s.uploading.Acquire(ctx, s.Runtime); err != nil {
		return nil, err
	}
	defer s.uploading.Release()
	if err := s.Background.Spend(ctx, pace.Backup, pace.Step{Bytes: req.File.Size, Rate: backups.DefaultBusyRate}); err != nil {
		return nil, err
	}
	ctx, cancel := s.Runtime.WithTimeout(ctx, timeLimit(&req.File))
	defer cancel()
	if err := s.mustOwn(ctx, req.As.Store); err != nil {
		return nil, err
	}
	stored := req.File
	stored.Object = &req.As
	err := s.Remote.Upload(ctx, &stored, func() (io.ReadCloser, error) { return s.Files.OpenUncached(ctx, &req.File) })
	if errors.Is(err, remote.ErrBadSource) {
		s.Files.Doubt(&req.File)
	}
	if err != nil {
		return nil, err
	}
	return &rpc.Empty{}, s.mustOwn(ctx, req.As.Store)
}
