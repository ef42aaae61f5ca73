package backup

import (
	"context"
	"io"

	"github.com/shardline/shardline/internal/backup/archive"
)

// download writes an object of the store to w, and fails with an archive.Damage if it is missing, wrong or unreadable.
func (s *Service) download(ctx context.Context, t *ticket, blob archive.Blob, w io.Writer) error {
	from, err := s.storeOf(ctx, t)
	if err != nil {
		return err
	}
	return s.fromStore.move(ctx, func() (int64, error) {
		paced := &pacedWriter{&meter{ctx: ctx, service: s, ticket: t}, w}
		if err := blob.Copy(ctx, from, paced); err != nil {
			return 0, err
		}
		s.readBytes.Add(float64(blob.Size))
		return blob.Size, paced.settle()
	})
}
