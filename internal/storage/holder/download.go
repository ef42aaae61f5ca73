package holder

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/model/cluster"
)

// hedgeAfter is how long one holder has to send a small file, before the next is asked too. A chart may be waiting for it.
const hedgeAfter = tuning.PingAfter + tuning.PingPatience

var errOvertaken = errors.New("another holder has sent the file")

// Download returns all of a file, from the first holder that sends a sound copy. It stores nothing.
func (s *Store) Download(ctx context.Context, ref *cluster.FileRef) ([]byte, error) {
	type result struct {
		data []byte
		err  error
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(errOvertaken)
	var (
		file    = *ref // a goroutine may outlast the call
		nodes   = s.cfg.Scatter.Peers.Rank(ref.Holders)
		results = make(chan result, len(nodes))
		ended   = sched.NewSignal()
		err     = errNoCopy(ref.ID)
	)
	for asked, failed := 0, 0; failed < len(nodes) && ctx.Err() == nil; {
		if asked < len(nodes) {
			node := nodes[asked]
			asked++
			s.cfg.Runtime.Go(func() {
				data, err := s.downloadFrom(ctx, node, &file)
				results <- result{data, err}
				ended.Notify()
			})
		}
		patience := sched.Forever
		if asked < len(nodes) && ref.Size <= chunkBytes {
			patience = hedgeAfter
		}
		_ = s.cfg.Runtime.Wait(ctx, ended, patience) // the loop looks at ctx
		for len(results) > 0 {
			r := <-results
			if r.err == nil {
				return r.data, nil
			}
			err, failed = r.err, failed+1
		}
	}
	return nil, fmt.Errorf("read %s %v: %w", ref.ID.Kind(), ref.ID, cmp.Or(ctx.Err(), err))
}

func (s *Store) downloadFrom(ctx context.Context, node cluster.NodeID, ref *cluster.FileRef) ([]byte, error) {
	data := bytes.NewBuffer(make([]byte, 0, ref.Size))
	if err := s.download(ctx, data, node, ref, forRead); err != nil {
		return nil, err
	}
	if xxhash.Sum64(data.Bytes()) == ref.Checksum {
		return data.Bytes(), nil
	}
	s.accuse(ctx, node, ref)
	return nil, fmt.Errorf("the copy on %s is damaged", s.cfg.Scatter.Peers.Name(node))
}
