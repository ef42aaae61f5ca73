package archive

import (
	"errors"
	"io"
	"testing"

	"github.com/shardline/shardline/internal/base/knownbug"
)

func TestAPruneSparesTheFilesOfAStrayWithADamagedImage(t *testing.T) {
	s := newShelf(t, 1, 2, 2)
	c, err := Open(t.Context(), s)
	s.check(err)
	s.put(c.Key(), nil)
	s.put(s.backups[2].Image(0).Key, []byte("damaged"))
	own := s.files[2][1]
	s.check(own.Copy(t.Context(), s.Store, io.Discard))
	s.mustPrune(Policy{Backup: s.backups[1].ID})
	var broken error
	if own.Copy(t.Context(), s.Store, io.Discard) != nil {
		broken = errors.New("the stray's own file is gone")
	}
	knownbug.Expect(t, "prune_sweeps_damaged_stray", broken, "the stray's own file is gone")
}
