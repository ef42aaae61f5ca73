package archive

import (
	"errors"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
)

// loseCatalogue makes a stray of the latest backup.
func (s *shelf) loseCatalogue() {
	c, err := Open(s.t.Context(), s)
	s.check(err)
	s.put(c.Key(), nil)
}

// damageImage returns a function that mends it.
func (s *shelf) damageImage(backup int) (mend func()) {
	image := s.backups[backup].Image(0)
	sound, err := image.Read(s.t.Context(), s.Store)
	s.check(err)
	s.put(image.Key, []byte("damaged"))
	return func() { s.put(image.Key, sound) }
}

func TestAPruneSparesTheFilesOfAStrayWithADamagedImage(t *testing.T) {
	s := newShelf(t, 1, 2, 2)
	s.loseCatalogue()
	mend := s.damageImage(2)
	before, policy := s.objects(""), Policy{Backup: s.backups[1].ID}
	_, err := s.prune(policy)
	if !cluster.Is(err, cluster.BadRequest) || !strings.Contains(err.Error(), "--backup "+s.backups[2].ID) || !slices.Equal(s.objects(""), before) {
		t.Fatalf("got %v, and %v is left", err, s.objects(""))
	}
	mend()
	if s.mustPrune(policy); !s.whole(2) {
		t.Errorf("the mended stray is not whole: %v is left", s.objects(""))
	}
}

func TestARepeatedPruneSparesTheFilesOfAStrayWithADamagedImage(t *testing.T) {
	s := newShelf(t, 1, 2)
	policy := Policy{Backup: s.backups[1].ID}
	s.mustPrune(policy)
	s.check(s.backUp(2, 2))
	s.loseCatalogue()
	mend := s.damageImage(2)
	_, err := s.prune(policy)
	if mend(); !cluster.Is(err, cluster.BadRequest) || !s.whole(2) {
		t.Errorf("got %v, and %v is left", err, s.objects(""))
	}
}

func TestADamagedStrayCanBeDroppedByName(t *testing.T) {
	s := newShelf(t, 1, 2, 2)
	s.loseCatalogue()
	s.damageImage(2)
	s.mustPrune(Policy{Backup: s.backups[2].ID})
	if !s.whole(0, 1) || s.files[2][1].Copy(t.Context(), s.Store, io.Discard) == nil {
		t.Errorf("%v is left", s.objects(""))
	}
	s.mustPrune(Policy{Backup: s.backups[1].ID})
	s.wantOnly(0)
}

func TestAStrayThatIsDroppedOnItsWayInNeverEnters(t *testing.T) {
	s := newShelf(t, 1)
	c, err := Open(t.Context(), s)
	s.check(err)
	upload := NewUpload(c.Generation(1), s.version, 0)
	b, _ := s.compose(1, 1, func(blob Blob, data []byte) Upload {
		s.put(blob.as(upload).Key, data)
		return upload
	})
	b.Version, b.Catalogued = s.version, true
	s.check(b.Put(t.Context(), s))
	s.mustPrune(Policy{Backup: b.ID, Adding: true})
	err = Change(t.Context(), s, func(c *Catalogue) error { return c.Add(t.Context(), s.owner(1), b, upload, "") })
	if !errors.Is(err, ErrSwept) {
		t.Errorf("got %v", err)
	}
}
