package sides

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
)

const (
	callTimeout  = 5 * time.Second
	buildTimeout = 2 * time.Minute
	// farPatience is how long other side files wait for one that needs a store.
	farPatience = time.Second
)

func (s *Store) serveHave(_ context.Context, req *haveRequest) (*haveReply, error) {
	reply := new(haveReply)
	for i := range req.Slices {
		if ref := &req.Slices[i]; s.named(nameOf(ref)) != nil {
			reply.Indexes = append(reply.Indexes, i)
		} else if s.hasAll(ref) {
			reply.Trimmed = append(reply.Trimmed, i)
		}
	}
	return reply, nil
}

// serveFetch returns some bytes of a side file that this node offers or keeps. It does not check them: a node that gets
// damaged ones finds out when it reads them, as this one would.
func (s *Store) serveFetch(ctx context.Context, req *fetchRequest) (*fetchReply, error) {
	n := nameOf(&req.Slice)
	if req.Almanac != "" {
		n, _ = parseName(req.Almanac) // no file has a bad name
	}
	s.mu.RLock()
	offer := s.offers[n]
	s.mu.RUnlock()
	f, size := s.named(n), int64(len(offer))
	if offer == nil && f != nil {
		size = int64(f.pages.Size())
	}
	if size == 0 && n.almanac {
		return &fetchReply{}, nil
	}
	if req.Offset < 0 || req.Offset >= size {
		return nil, cluster.Errorf(cluster.Unavailable, "the node has no file %v", n)
	}
	end := min(req.Offset+tuning.StreamBytes, size)
	if offer != nil {
		if end == size {
			s.withdraw(n)
		}
		return &fetchReply{size, offer[req.Offset:end]}, nil
	}
	disk, err := s.cfg.FS.Open(s.path(n))
	if err != nil {
		return nil, err
	}
	defer disk.Close()
	reply := &fetchReply{size, make([]byte, end-req.Offset)}
	_, err = s.cfg.Pager.ReadOnce(ctx, disk, reply.Data, req.Offset)
	return reply, err
}

// fetch copies the side file of a slice from a node.
func (s *Store) fetch(ctx context.Context, from cluster.NodeID, ref *cluster.FileRef) error {
	return s.download(ctx, from, &fetchRequest{Slice: *ref}, nameOf(ref))
}

func (s *Store) download(ctx context.Context, from cluster.NodeID, req *fetchRequest, as name) error {
	next := func() (*fetchReply, error) {
		limited, cancel := s.cfg.Runtime.WithTimeout(ctx, callTimeout)
		defer cancel()
		return fetchMethod.Call(limited, s.cfg.Net, from, req)
	}
	reply, err := next()
	if err != nil {
		return err
	}
	size := reply.Size
	if size == 0 {
		return errNoAlmanac
	}
	_, err = s.write(ctx, as, size, func(w io.Writer) error {
		for {
			if reply.Size != size || len(reply.Data) == 0 {
				return fmt.Errorf("%v changed while it was fetched", as)
			}
			req.Offset += int64(len(reply.Data))
			if _, err := w.Write(reply.Data); err != nil || req.Offset >= size {
				return err
			}
			reply, err = next()
			if err != nil {
				return err
			}
		}
	})
	return err
}

// build has a holder of a slice build its side file, and fetches that.
func (s *Store) build(ctx context.Context, ref *cluster.FileRef) (err error) {
	for _, holder := range s.cfg.Peers.Rank(builders(ref, s.cfg.Net.Self(), s.cfg.Topology())) {
		failure := s.order(ctx, holder, ref)
		if failure == nil {
			return s.fetch(ctx, holder, ref)
		}
		err = errors.Join(err, failure)
	}
	return cmp.Or(ctx.Err(), err)
}

// builders returns a slice's holders in the order in which a node asks them for its levels: itself, then those of its
// domain, and then the rest. Equals take turns from slice to slice.
func builders(ref *cluster.FileRef, self cluster.NodeID, t *cluster.Topology) []cluster.NodeID {
	distance := func(holder cluster.NodeID) int {
		switch {
		case holder == self:
			return 0
		case t.Node(holder).Domain == t.Node(self).Domain:
			return 1
		}
		return 2
	}
	turn := int(ref.Checksum % uint64(len(ref.Holders)))
	holders := slices.Concat(ref.Holders[turn:], ref.Holders[:turn])
	slices.SortStableFunc(holders, func(a, b cluster.NodeID) int { return cmp.Compare(distance(a), distance(b)) })
	return holders
}

// buildFar is build for an offloaded slice. If that takes long it fails, and the work goes on by itself until s.awaited is nil.
func (s *Store) buildFar(ctx context.Context, ref *cluster.FileRef) error {
	var failure error
	ended := make(chan struct{})
	s.awaited.Store(&ref.ID)
	s.cfg.Runtime.Go(func() {
		failure = s.build(ctx, ref)
		s.awaited.Store(nil)
		close(ended)
	})
	if err := s.cfg.Runtime.Wait(ctx, ended, farPatience); err != nil {
		return err
	}
	return failure
}

// order has a node offer the side file of a slice.
func (s *Store) order(ctx context.Context, from cluster.NodeID, ref *cluster.FileRef) error {
	limited, cancel := s.cfg.Runtime.WithTimeout(ctx, buildTimeout)
	defer cancel()
	_, err := buildMethod.Call(limited, s.cfg.Net, from, ref)
	return err
}

// supplier is a replica that has the levels of a slice.
type supplier struct {
	node    cluster.NodeID
	trimmed bool
}

// copyFrom gets the side file of a slice from another replica.
func (s *Store) copyFrom(ctx context.Context, from supplier, ref *cluster.FileRef) error {
	if from.trimmed {
		if err := s.order(ctx, from.node, ref); err != nil {
			return err
		}
	}
	return s.fetch(ctx, from.node, ref)
}

// sourcesFor returns, for each of some slices, another replica of their group that has its side file, or zero.
func (s *Store) sourcesFor(ctx context.Context, members []cluster.NodeID, refs []cluster.FileRef) []supplier {
	found := make([]supplier, len(refs))
	for _, member := range members {
		if member == s.cfg.Net.Self() || s.cfg.Peers.Status(member).Health != liveness.Healthy {
			continue
		}
		limited, cancel := s.cfg.Runtime.WithTimeout(ctx, callTimeout)
		reply, err := haveMethod.Call(limited, s.cfg.Net, member, &haveRequest{refs})
		cancel()
		for i := 0; err == nil && i < len(found); i++ {
			if whole := slices.Contains(reply.Indexes, i); whole || found[i].node == 0 && slices.Contains(reply.Trimmed, i) {
				found[i] = supplier{member, !whole}
			}
		}
	}
	return found
}
