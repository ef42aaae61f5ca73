package backup

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/net/liveness"
	"github.com/shardline/shardline/internal/replication/placement"
)

// adopt gives the group the step's files as they are. It reports false if their points must be written instead.
func (st *step) adopt(ctx context.Context) (bool, error) {
	req := st.req
	done, err := st.Home.Adoption(ctx, req.Group)
	switch {
	case err != nil:
		return false, err
	case done.Run > req.Run:
		return false, cluster.Errorf(cluster.BadRequest, "a later restore has begun")
	case done.Run == req.Run && req.Step <= done.Step:
		return req.Step <= done.Whole, nil
	case !st.plan.defined:
		return false, nil
	}
	return st.Home.Adopt(ctx, req.Group, req.By, req.Run, req.Step, st.plan.image.Integers(st.files), func(job uint64, l *placement.Layout) ([]manifest.Built, bool, error) {
		built := make([]manifest.Built, len(st.files))
		err := st.eachFile(ctx, func(ctx context.Context, i int, f *archive.File) error {
			ref := f.Ref
			ref.ID, ref.Holders = cluster.FileID{Group: req.Group, Job: job, Seq: uint32(i)}, l.Holders.Of(req.Group, f.Window)
			if err := st.place(ctx, f, ref, l.DurableCopies()); err != nil {
				return err
			}
			built[i] = manifest.Built{Ref: ref, Window: f.Window, Runs: f.Runs}
			return nil
		})
		return slices.DeleteFunc(built, func(b manifest.Built) bool { return b.Runs == nil }), len(st.reply.Problems) > 0, err
	})
}

// place has one holder read a file from the store, and the others pull it from that one. A holder that misses it
// gets it when it next compares its disk with the manifest.
func (st *step) place(ctx context.Context, f *archive.File, ref cluster.FileRef, copies int) error {
	if len(ref.Holders) < copies {
		return errors.New("too few nodes are active to hold new files")
	}
	turn := int(ref.Checksum % uint64(len(ref.Holders)))
	holders := st.Peers.Rank(slices.Concat(ref.Holders[turn:], ref.Holders[:turn]))
	if last := len(holders) - 1; last >= copies && st.Peers.Status(holders[last]).Health == liveness.Down {
		holders = holders[:last]
	}
	load := loadRequest{Ticket: st.req.Ticket, Source: object{f.Ref, f.Upload}, File: ref}
	load.File.Holders = nil
	var failure error
	for ; len(holders) >= copies && load.File.Holders == nil; holders = holders[1:] {
		switch reply, err := call(ctx, st.Service, holders[0], loadMethod, &load); {
		case isFinal(err):
			return err
		case err != nil:
			failure = err
		case reply.Damage != "":
			return &archive.Damage{Key: st.blobOf(f).Key, What: reply.Damage}
		default:
			load.File.Holders = holders[:1]
		}
	}
	if load.File.Holders == nil {
		return failure
	}
	failures := make([]error, len(holders))
	_ = sched.Each(st.Runtime, len(holders), len(holders), func(i int) error {
		_, failures[i] = call(ctx, st.Service, holders[i], loadMethod, &load)
		return nil
	})
	failures = slices.DeleteFunc(failures, func(err error) bool { return err == nil })
	if durable := 1 + len(holders) - len(failures); durable < copies {
		return fmt.Errorf("slice %v has %d durable copies, want %d: %w", ref.ID, durable, copies, failures[0])
	}
	return nil
}

func (s *Service) serveLoad(ctx context.Context, req *loadRequest) (*loadReply, error) {
	if len(req.File.Holders) > 0 {
		if err := s.pulling.Acquire(ctx, s.Runtime); err != nil {
			return nil, err
		}
		defer s.pulling.Release()
		return &loadReply{}, s.fromPeers.move(ctx, func() (int64, error) { return s.Files.Fetch(ctx, &req.File) })
	}
	if err := s.accepting.Acquire(ctx, s.Runtime); err != nil {
		return nil, err
	}
	defer s.accepting.Release()
	err := s.Files.Accept(ctx, &req.File, func(file io.Writer) error {
		w := bufio.NewWriterSize(file, int(min(req.File.Size, 2<<20))) // Linux caches such writes in huge pages
		if err := s.download(ctx, &req.Ticket, archive.SliceBlob(req.Ticket.ClusterID, &req.Source.Ref, req.Source.Upload), w); err != nil {
			return err
		}
		return w.Flush()
	})
	if archive.IsDamage(err) {
		return &loadReply{archive.AsDamage(err).What}, nil
	}
	return &loadReply{}, err
}
