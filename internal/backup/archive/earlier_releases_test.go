package archive

import (
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/store"
)

// hide has every listing lack the objects of some backups.
func (s *shelf) hide(backups ...int) {
	s.bend = func(objects []store.Object) []store.Object {
		return slices.DeleteFunc(objects, func(o store.Object) bool {
			return slices.ContainsFunc(backups, func(i int) bool { return o.Key == BackupKey(s.backups[i].ID) })
		})
	}
}

// The hidden backup shares a file only with the first. It may be a copy's, so no policy can be taken to outdate it.
func TestNoPruneSpoilsAHiddenBackupOfAnEarlierRelease(t *testing.T) {
	for name, policyOf := range map[string]func(*shelf) Policy{
		"by name":  func(s *shelf) Policy { return Policy{Backup: s.backups[0].ID} },
		"by age":   func(*shelf) Policy { return Policy{Within: 90 * time.Minute} },
		"by count": func(*shelf) Policy { return Policy{Keep: 1} },
	} {
		for later := range 3 {
			s := newShelf(t)
			for _, file := range []int{0, 0, 1} {
				s.backUpFormerly(file)
			}
			s.hide(1)
			for range later {
				s.check(s.backUp(1, 1))
			}
			if plan := s.mustPrune(policyOf(s)); len(plan.Dropped) == 0 || !s.whole(1) {
				t.Errorf("a prune %s after %d later backups dropped %d, and left %v", name, later, len(plan.Dropped), s.objects(""))
			}
		}
	}
}

// now returns an ID after those of all backups so far, and before that of the next.
func (s *shelf) now() string {
	return NewID(s.backups[len(s.backups)-1].Taken.Add(time.Minute), 0, nil)
}

func TestUnlistedBackupsAreDroppedOnceAndForAll(t *testing.T) {
	s := newShelf(t)
	for file := range 4 {
		s.backUpFormerly(file)
	}
	s.hide(3)
	s.mustPrune(Policy{Unlisted: s.now()})
	s.wantOnly(0, 1, 2) // it has lost its files, so it must not come back when the listing heals
	s.bend = nil
	if plan := s.mustPrune(Policy{Keep: 1}); len(plan.Notes) > 0 || len(s.objects(dataDir)) != 3 {
		t.Errorf("the next prune said %q, and left %v", plan.Notes, s.objects(dataDir))
	}
	s.backUpFormerly(4)
	s.wantOnly(2, 4)
}

func TestARetiredClustersLastBackupTakesAllItsFilesAlong(t *testing.T) {
	s := newShelf(t)
	s.backUpFormerly(0)
	s.backUpFormerly(1)
	drop := func(i int, unlisted string) error {
		p := s.pruner(Policy{})
		p.Policy = func(*Catalogue) (Policy, error) {
			return Policy{ClusterID: 2, Backup: s.backups[i].ID, Unlisted: unlisted}, nil
		}
		_, err := p.Prune(t.Context())
		return err
	}
	s.check(drop(0, ""))
	if err := drop(1, ""); !cluster.Is(err, cluster.BadRequest) {
		t.Errorf("a prune that would strand files gave %v", err)
	}
	s.wantOnly(1)
	if s.check(drop(1, s.now())); len(s.objects(dataDir)) > 0 {
		t.Errorf("%v is left", s.objects(dataDir))
	}
}

// The cluster has made a backup before its version rose, and has then gone back to the earlier release for one more.
func TestAHiddenBackupKeepsTheFilesThatItSharesWithThisRelease(t *testing.T) {
	s := newShelf(t)
	s.version = cluster.Version4
	s.check(s.backUp(1, 0))
	hidden := *s.backups[0]
	hidden.ID, hidden.Catalogued = s.now(), false
	s.check(hidden.Put(t.Context(), s))
	s.backups, s.files = append(s.backups, &hidden), append(s.files, s.files[0])
	s.hide(1)
	s.version = cluster.Version5
	s.check(s.backUp(1, 1))
	if plan := s.mustPrune(Policy{Backup: s.backups[0].ID}); len(plan.Dropped) != 1 || !s.whole(1) {
		t.Errorf("%v is left", s.objects(""))
	}
	if s.mustPrune(Policy{Unlisted: s.now()}); len(s.objects(dataDir)) != 3 {
		t.Errorf("%v is left", s.objects(dataDir))
	}
}
