package archive

import (
	"errors"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/store"
)

func TestAStoppedPruneOfAClustersLastBackupStrandsNoFile(t *testing.T) {
	for _, full := range []bool{false, true} {
		for deletes := 2; deletes <= 5; deletes++ {
			if full && deletes == 2 { // that has dropped nothing yet
				continue
			}
			s, left := newShelf(t, 2, 1), deletes
			if full {
				s.capacity = s.used()
			}
			s.before = func(call string) {
				if call == "delete" {
					if left--; left == 0 {
						s.refusal = errors.New("no answer")
					}
				}
			}
			policy := Policy{Backup: s.backups[0].ID}
			if _, err := s.prune(policy); !cluster.Is(err, cluster.Overloaded) {
				t.Fatal(err)
			}
			s.refusal, s.capacity, s.before = nil, 0, func(string) {}
			remains := s.objects(clusterDir(2))
			if s.mustPrune(Policy{Keep: 1}); !slices.Equal(s.objects(clusterDir(2)), remains) {
				t.Error("a prune has deleted another cluster's files unasked")
			}
			c, err := Open(t.Context(), s)
			s.check(err)
			underWay := SliceBlob(2, new(cluster.FileRef), NewUpload(c.Generation(2), s.version, 0)).Key
			s.put(underWay, nil)
			if _, err := s.prune(Policy{Backup: s.now()}); !cluster.Is(err, cluster.BadRequest) {
				t.Errorf("a backup that never was got %v", err)
			}
			s.mustPrune(policy)
			_, err = ReadBackup(t.Context(), s, s.backups[0].ID)
			if theirs := s.objects(clusterDir(2)); len(theirs) != 1 || theirs[0].Key != underWay || err == nil {
				t.Errorf("after %d deletes, %+v leaves %v", deletes, policy, s.objects(""))
			}
			s.wantOnly(1)
		}
	}
}

func TestNoPruneTakesAnotherClustersBackupWhoseCatalogueWasEmptied(t *testing.T) {
	for _, repeated := range []bool{false, true} {
		s := newShelf(t, 1, 2)
		policy := Policy{Backup: s.backups[1].ID}
		s.mustPrune(policy)
		s.check(s.backUp(2, 2))
		c, err := Open(t.Context(), s)
		s.check(err)
		s.put(c.Key(), nil)
		if !repeated {
			policy = Policy{Keep: 7}
		}
		before := s.objects("")
		if _, err := s.prune(policy); (err != nil) != repeated || !slices.Equal(s.objects(""), before) {
			t.Errorf("%+v got %v, and leaves %v", policy, err, s.objects(""))
		}
	}
}

func TestAPruneOfAnotherClustersBackupSparesItsNewerStray(t *testing.T) {
	s := newShelf(t, 1, 2, 2)
	c, err := Open(t.Context(), s)
	s.check(err)
	s.put(c.Key(), nil)
	s.mustPrune(Policy{Backup: s.backups[1].ID})
	if _, err := ReadBackup(t.Context(), s, s.backups[2].ID); err != nil || !s.whole(2) {
		t.Errorf("got %v, and %v is left", err, s.objects(""))
	}
}

func TestACopysPruneSparesTheOriginalsStray(t *testing.T) {
	s := newShelf(t, 1, 1, 1)
	c, err := Open(t.Context(), s)
	s.check(err)
	s.put(c.Key(), nil)
	for _, policy := range []Policy{{Keep: 1, Line: 7}, {Backup: s.backups[0].ID, Line: 7}} {
		s.mustPrune(policy)
		if _, err := ReadBackup(t.Context(), s, s.backups[2].ID); err != nil || !s.whole(2) {
			t.Fatalf("after %+v: %v, and %v is left", policy, err, s.objects(""))
		}
	}
}

func TestAMovedClusterFinishesDroppingAnEarlierBackup(t *testing.T) {
	s := newShelf(t, 1, 1)
	named := Policy{Backup: s.backups[0].ID, Line: 7}
	object, err := store.ReadSmall(t.Context(), s, BackupKey(named.Backup), 1<<20)
	s.check(err)
	s.mustPrune(named)
	s.put(BackupKey(named.Backup), object) // as if that had been stopped
	s.mustPrune(named)
	s.wantOnly(1)
}
