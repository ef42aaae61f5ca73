package backup

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/base/sched"
)

// download writes an object of the store to w, and fails with an archive.Damage if it is missing, wrong or unreadable.
func (s *Service) download(ctx context.Context, t *ticket, blob archive.Blob, w io.Writer) error {
	return s.blame(ctx, t, blob, s.tryDownload(ctx, t, blob, w))
}

func (s *Service) tryDownload(ctx context.Context, t *ticket, blob archive.Blob, w io.Writer) error {
	from, err := s.storeOf(ctx, t)
	if err != nil {
		return err
	}
	return s.fromStore.move(ctx, func() (int64, error) {
		ctx, m, end := s.beginTransfer(ctx, t)
		defer end()
		paced := &pacedWriter{m, w}
		if err := blob.Copy(ctx, from, paced); err != nil {
			return 0, err
		}
		s.readBytes.Add(float64(blob.Size))
		return blob.Size, paced.settle()
	})
}

// blame turns the failure to read an object into an archive.Damage, if it outlasts any outage while the store can be
// listed. A store that checks its own data gives no wrong bytes for a rotten object, but only an error.
func (s *Service) blame(ctx context.Context, t *ticket, blob archive.Blob, failure error) error {
	const leastTries, pause = 3, 2 * time.Second
	for tries, since := 0, s.Runtime.Now(); ; tries++ {
		if failure == nil || archive.IsDamage(failure) || isFinal(failure) || !s.canList(ctx, t) {
			return failure
		}
		if tries >= leastTries && s.noteRot(t, s.Runtime.Now()-since > patience) {
			return &archive.Damage{Key: blob.Key, What: fmt.Sprintf("cannot be read (%v)", failure)}
		}
		if tries > 0 && sched.Sleep(ctx, s.Runtime, pause) != nil {
			return failure
		}
		again := s.tryDownload(ctx, t, blob, io.Discard)
		if again == nil {
			return failure
		}
		failure = again
	}
}

func (s *Service) canList(ctx context.Context, t *ticket) bool {
	ctx, cancel := s.Runtime.WithTimeout(ctx, briefly)
	defer cancel()
	in, err := s.storeOf(ctx, t)
	if err != nil || ctx.Err() != nil {
		return false
	}
	sees, err := archive.Sees(ctx, in, t.KnownKey)
	return err == nil && sees
}

// noteRot reports whether any object of an action has proved unreadable. The others then need not take as long.
func (s *Service) noteRot(t *ticket, found bool) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if found {
		s.rotten[*t] = true
	}
	return s.rotten[*t]
}
