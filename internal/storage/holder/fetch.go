package holder

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/admission/burst"
	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/storage/space"
)

const (
	chunkBytes    = 2 << 20 // writes of this size let Linux cache and map the file in huge pages
	mostRefetches = 3
	// mostPulls is how many new files are taken in at once. Each holds a chunk, and perhaps a thread, for as long as the disk stalls.
	mostPulls     = 24
	refetchPeriod = 500 * time.Millisecond
	chunkTimeout  = 2 * time.Second
)

// gait is how a file is pulled.
type gait struct {
	chunk    int64         // bytes that are asked for at once
	stream   *burst.Stream // of a repair, with a step for each chunk
	patience time.Duration // for one chunk, before the next holder is asked
	hurried  bool          // a request waits, so the next is asked as soon as this one is down
}

var (
	prompt  = gait{chunk: chunkBytes, patience: chunkTimeout}
	forRead = gait{chunk: chunkBytes, patience: chunkTimeout, hurried: true}
	// Many files at once may fill a link or a disk, so that any one chunk takes long.
	bulk = gait{chunk: tuning.StreamBytes, patience: time.Minute}
)

func (s *Store) servePull(ctx context.Context, req *pullRequest) (*rpc.Empty, error) {
	var err error
	if req.Use == space.Copy {
		err = s.Restore(ctx, &req.File, req.Copies)
	} else if err = s.pulling.Acquire(ctx, s.cfg.Runtime); err == nil {
		defer s.pulling.Release()
		err = s.fetch(ctx, &req.File, req.Use, prompt)
	}
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.copies[req.File.ID]
	if !c.serves(&req.File) {
		return nil, errNoCopy(req.File.ID)
	}
	c.promises++
	return &rpc.Empty{}, nil
}

// fetchForRead tries only so often, as thousands of queries may be waiting for a lost file. Those that waited while
// a try failed share its result: if each tried in turn, the last would hold its place at its gateway for seconds.
func (s *Store) fetchForRead(ctx context.Context, ref *cluster.FileRef) error {
	if s.inherit(ctx, ref); s.holds(ref) {
		return nil
	}
	if slices.Contains(ref.Holders, s.cfg.Net.Self()) { // it is a repair
		ctx = rpc.AsUpkeep(ctx)
	}
	came := s.cfg.Runtime.Now()
	if s.failedFetches(ref.ID).count >= mostRefetches {
		return errUnfetched
	}
	return s.ifAbsent(ctx, ref, space.Copy, func() error {
		before := s.failedFetches(ref.ID)
		if before.latest > came {
			return errUnfetched
		}
		if err := rpc.Take(ctx, ref.Size); err != nil {
			return err
		}
		err := s.pull(ctx, ref, forRead)
		if err != nil {
			rpc.GiveBack(ctx, ref.Size)
		}
		if err != nil && ctx.Err() == nil {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.unfetched[ref.ID] = failures{count: before.count + 1, latest: s.cfg.Runtime.Now()}
		}
		return err
	})
}

// failures is the tries of reads to fetch one file.
type failures struct {
	count  int
	latest time.Duration
}

func (s *Store) failedFetches(id cluster.FileID) failures {
	s.mu.Lock()
	defer s.mu.Unlock()
	f := s.unfetched[id]
	if now := s.cfg.Runtime.Now(); now >= s.unfetchedTil {
		s.unfetched, s.unfetchedTil = map[cluster.FileID]failures{}, now+refetchPeriod
		f.count = 0
	}
	return f
}

var errUnfetched = errors.New("no holder could supply a copy a moment ago")

// fetch pulls a file from the nodes that ref names, unless a sound copy is here.
func (s *Store) fetch(ctx context.Context, ref *cluster.FileRef, use space.Use, g gait) error {
	if s.inherit(ctx, ref); s.hasSoundCopy(ctx, ref) {
		return nil
	}
	return s.ifAbsent(ctx, ref, use, func() error { return s.pull(ctx, ref, g) })
}

// ifAbsent runs store, with the file's ID claimed and its space set aside, unless a sound copy is here.
func (s *Store) ifAbsent(ctx context.Context, ref *cluster.FileRef, use space.Use, store func() error) error {
	release, err := s.claim(ctx, ref.ID)
	if err != nil {
		return err
	}
	defer release()
	return s.ifStillAbsent(ctx, ref, use, store)
}

// ifStillAbsent is ifAbsent for a caller that has claimed the ID.
func (s *Store) ifStillAbsent(ctx context.Context, ref *cluster.FileRef, use space.Use, store func() error) error {
	if s.hasSoundCopy(ctx, ref) {
		return nil
	}
	giveBack, err := s.cfg.Space.Take(ref.Size, use)
	if err != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.refused[ref.ID.Group] = struct{}{}
		return err
	}
	defer giveBack()
	if use == space.Merge {
		s.noteMerged(ref.Size)
	}
	return store()
}

func (s *Store) pull(ctx context.Context, ref *cluster.FileRef, g gait) error {
	s.mu.Lock()
	offered := s.offers[ref.ID]
	s.mu.Unlock()
	if offered != nil {
		return s.publish(ref, func(w io.Writer) error { _, err := w.Write(offered); return err })
	}
	if ref.Offloaded() {
		return s.recall(ctx, ref, g)
	}
	var failures []error // of each holder, since the last may only be one that has yet to get its copy
	for _, node := range s.cfg.Scatter.Peers.Rank(s.leastUsedFirst(ref)) {
		if node == s.cfg.Net.Self() || ctx.Err() != nil {
			continue
		}
		s.countPull(node, 1)
		err := s.publish(ref, func(w io.Writer) error { return s.download(ctx, w, node, ref, g) })
		s.countPull(node, -1)
		if err == nil {
			return nil
		} else if errors.Is(err, errWrongChecksum) {
			s.accuse(ctx, node, ref)
		}
		failures = append(failures, err)
	}
	return fmt.Errorf("fetch slice %v: %w", ref.ID, cmp.Or(errors.Join(failures...), errors.New("no other node holds it")))
}

func (s *Store) download(ctx context.Context, w io.Writer, node cluster.NodeID, ref *cluster.FileRef, g gait) error {
	ctx, stop := s.cfg.Scatter.Peers.While(ctx, node)
	defer stop()
	if g.hurried {
		holders := ref.Holders // the goroutine may start after the caller has reused ref
		s.cfg.Runtime.Go(func() { s.stopOnceDown(ctx, node, holders, stop) })
	}
	if g.chunk < chunkBytes {
		whole := bufio.NewWriterSize(w, int(min(ref.Size, chunkBytes)))
		return cmp.Or(s.copyChunks(ctx, whole, node, ref, g), whole.Flush())
	}
	return s.copyChunks(ctx, w, node, ref, g)
}

// stopOnceDown calls stop when a holder is down, and another is not.
func (s *Store) stopOnceDown(ctx context.Context, node cluster.NodeID, holders []cluster.NodeID, stop func()) {
	peers, since := s.cfg.Scatter.Peers, s.cfg.Runtime.Now()
	answers := func(n cluster.NodeID) bool { return n != peers.Self() && peers.Await(n, since) == liveness.Healthy }
	for sched.Sleep(ctx, s.cfg.Runtime, tuning.PingAfter) == nil {
		if peers.Await(node, since) == liveness.Down && slices.ContainsFunc(holders, answers) {
			stop()
		}
	}
}

func (s *Store) copyChunks(ctx context.Context, w io.Writer, node cluster.NodeID, ref *cluster.FileRef, g gait) error {
	for offset := int64(0); offset < ref.Size; offset += g.chunk {
		request, _ := (&chunkRequest{ID: ref.ID, Offset: offset, Bytes: min(g.chunk, ref.Size-offset)}).MarshalMsg(nil)
		if g.stream != nil && offset > 0 {
			if err := g.stream.Next(ctx); err != nil {
				return err
			}
		}
		callCtx, cancel := s.cfg.Runtime.WithTimeout(ctx, g.patience)
		chunk, err := s.cfg.Net.Call(callCtx, node, chunkMethod, request)
		cancel()
		if err != nil {
			if !errors.Is(context.Cause(ctx), errOvertaken) {
				s.cfg.Scatter.Peers.Failed(node)
			}
			return fmt.Errorf("from %s: %w", s.cfg.Scatter.Peers.Name(node), err)
		}
		if _, err := w.Write(chunk); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) serveChunk(ctx context.Context, _ cluster.NodeID, data []byte) ([]byte, error) {
	var req chunkRequest
	if _, err := req.UnmarshalMsg(data); err != nil {
		return nil, err
	}
	s.mu.Lock()
	offered, c := s.offers[req.ID], s.copies[req.ID]
	sound := c != nil && !c.damaged
	s.mu.Unlock()
	if offered != nil {
		return append(buffers.Get(int(req.Bytes))[:0], offered[req.Offset:][:req.Bytes]...), nil // the reply is recycled
	}
	if !sound {
		return nil, errNoCopy(req.ID)
	}
	chunk, err := s.readChunk(ctx, c, &req)
	if err != nil && ctx.Err() == nil {
		s.Doubt(&cluster.FileRef{ID: req.ID})
	}
	return chunk, err
}

func (s *Store) readChunk(ctx context.Context, c *localCopy, req *chunkRequest) ([]byte, error) {
	file, err := s.cfg.FS.Open(s.path(c))
	if err != nil {
		return nil, err
	}
	chunk := make([]byte, req.Bytes)
	_, err = s.pager.ReadOnce(ctx, file, chunk, req.Offset)
	return chunk, cmp.Or(err, file.Close())
}

// claim waits until nothing else is working on the file.
func (s *Store) claim(ctx context.Context, id cluster.FileID) (release func(), err error) {
	for {
		if release := s.tryClaim(id); release != nil {
			return release, nil
		}
		s.mu.Lock()
		done := s.busy[id]
		s.mu.Unlock()
		if done != nil {
			if err := s.cfg.Runtime.Wait(ctx, done, sched.Forever); err != nil {
				return nil, err
			}
		}
	}
}

func (s *Store) tryClaim(id cluster.FileID) (release func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.busy[id] != nil {
		return nil
	}
	done := make(chan struct{})
	s.busy[id] = done
	return func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.busy, id)
		close(done)
	}
}
