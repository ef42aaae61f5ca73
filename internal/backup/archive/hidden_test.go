package archive

import (
	"errors"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/backup/store"
	"github.com/shardline/shardline/internal/base/knownbug"
)

func TestAPruneSparesABackupThatEveryListingHides(t *testing.T) {
	s := newShelf(t, 1, 1, 1)
	s.bend = func(_ string, objects []store.Object) []store.Object {
		return slices.DeleteFunc(objects, func(o store.Object) bool { return o.Key == CatalogueKey(s.backups[2].ID) })
	}
	var broken error
	if _, err := s.prune(Policy{Keep: 2}); err == nil && !s.whole(2) {
		broken = errors.New("the prune deleted files of the newest backup")
	}
	knownbug.Expect(t, "k33_store_hides_a_backup", broken)
}
