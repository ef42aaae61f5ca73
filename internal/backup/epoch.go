package backup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/net/rpc"
	"github.com/shardline/shardline/internal/storage/state"
)

// closeLimit is how long a run that has failed tries to close its epoch, which the next delete otherwise does.
const closeLimit = 3 * time.Second

// keyOf names a restore. Of the runs that share a key, only the latest may write.
func keyOf(backup string, what ...string) uint64 {
	return xxhash.Sum64String(fmt.Sprintf("%q %q", backup, what))
}

// newEpoch returns one that no earlier run exceeds.
func (a *action) newEpoch(ctx context.Context) (epoch uint64, _ error) {
	err := a.persistBriefly(ctx, func(ctx context.Context) error {
		cut, err := a.Control.ReadCut(ctx)
		if err == nil {
			epoch = cut.Clock()
		}
		return err
	})
	return epoch, err
}

func (a *action) fence(ctx context.Context, f state.Fence) (restored int64, _ error) {
	err := a.persistBriefly(ctx, func(ctx context.Context) (err error) {
		restored, err = a.Leaders.Fence(ctx, f)
		return err
	})
	return restored, err
}

// inEpoch lets the steps that run starts write, and sees to it that none does once it has returned. That holds for
// the steps of the restore's earlier runs too, wherever they are stuck.
func (a *action) inEpoch(ctx context.Context, f state.Fence, run func(state.Writer) error) error {
	opened, by := f, state.Writer{Key: f.Key, Epoch: f.Epoch}
	opened.Open, opened.Node = true, a.Net.Self()
	a.noteRunning(by, 1)
	_, err := a.fence(ctx, opened)
	if err == nil {
		err = run(by)
	}
	a.noteRunning(by, -1)
	if err != nil {
		limited, cancel := a.Runtime.WithTimeout(context.WithoutCancel(ctx), closeLimit)
		defer cancel()
		_, _ = a.fence(limited, f)
		return err
	}
	restored, err := a.closeAll(ctx, f)
	if err == nil { // a step that was done again took what its first try wrote for points that were there
		p := &a.result.Points
		p.Restored, p.Present = restored, max(0, p.Present+p.Restored-restored)
	}
	return err
}

func (s *Service) noteRunning(by state.Writer, change int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.running[by] += change
	if s.running[by] == 0 {
		delete(s.running, by)
	}
}

func (s *Service) serveRunning(_ context.Context, by *state.Writer) (*rpc.Empty, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.running[*by] == 0 {
		return nil, errors.New("no such restore is running here")
	}
	return &rpc.Empty{}, nil
}

// closeAll ends all the runs of a restore that have begun, and returns the points that its attempt has brought back.
func (a *action) closeAll(ctx context.Context, f state.Fence) (restored int64, err error) {
	f.Epoch, err = a.newEpoch(ctx)
	if err != nil {
		return 0, err
	}
	return a.fence(ctx, f)
}
