package archive

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/store"
)

// spoilers each make backup i less than whole.
var spoilers = map[string]func(s *shelf, i int){
	"a damaged object": func(s *shelf, i int) { s.put(BackupKey(s.backups[i].ID), []byte("{")) },
	"a short image":    func(s *shelf, i int) { s.put(s.backups[i].Image(0).Key, []byte("SL")) },
	"no image":         func(s *shelf, i int) { s.check(s.Delete(s.t.Context(), s.backups[i].Image(0).Key)) },
	"a missing file":   func(s *shelf, i int) { s.check(s.Delete(s.t.Context(), s.files[i][1].Key)) },
	"a short file":     func(s *shelf, i int) { s.put(s.files[i][1].Key, []byte{1}) },
	"an archived file": func(s *shelf, i int) {
		before := s.bend
		s.bend = func(objects []store.Object) []store.Object {
			if before != nil {
				objects = before(objects)
			}
			for k := range objects {
				objects[k].Archived = objects[k].Archived || objects[k].Key == s.files[i][1].Key
			}
			return objects
		}
	},
}

func TestAPruneThatWouldKeepAFlawedBackupChangesNothing(t *testing.T) {
	for name, spoil := range spoilers {
		s := newShelf(t, 1, 1, 1, 1)
		spoil(s, 2)
		spoil(s, 3)
		before := s.objects("")
		for _, policy := range []Policy{{Keep: 1}, {Within: time.Hour}, {Backup: s.backups[1].ID}} {
			_, previewed := s.pruner(policy).Preview(t.Context())
			_, err := s.prune(policy)
			if !cluster.Is(err, cluster.BadRequest) || previewed == nil || previewed.Error() != err.Error() || !slices.Equal(s.objects(""), before) {
				t.Fatalf("with %s, %+v gave %v, and its preview %v; %v is left", name, policy, err, previewed, s.objects(""))
			}
		}
		// The way out that the refusal names.
		for _, policy := range []Policy{{Backup: s.backups[3].ID}, {Backup: s.backups[2].ID}, {Keep: 1}} {
			s.mustPrune(policy)
		}
		if s.wantOnly(1); len(s.objects(dataDir)) != 3 {
			t.Errorf("with %s, the end was %v", name, s.objects(""))
		}
	}
}

// wantOnly checks that just these backups are listed, and that they are whole.
func (s *shelf) wantOnly(backups ...int) {
	s.t.Helper()
	if listed := s.listed(); !slices.Equal(listed, backups) || !s.whole(backups...) {
		s.t.Fatalf("the backups %v are listed, want %v whole; the store has %v", listed, backups, s.objects(""))
	}
}

func TestAPruneTouchesAnotherClustersBackupOnlyByName(t *testing.T) {
	s := newShelf(t, 2, 2, 1, 1, 2)
	spoilers["no image"](s, 4)
	if plan := s.mustPrune(Policy{Keep: 1}); len(plan.Dropped) != 1 || len(plan.Garbage) != 2 {
		t.Errorf("got %+v", plan)
	}
	s.mustPrune(Policy{Backup: s.backups[4].ID})
	s.wantOnly(0, 1, 3)
	s.mustPrune(Policy{Backup: s.backups[0].ID})
	if s.wantOnly(1, 3); len(s.objects(dataDir)) != 6 {
		t.Errorf("%v is left", s.objects(dataDir))
	}
}

// Each listing is empty, lacks keys at random, or is as it was some time ago.
func TestNoListingSpoilsABackup(t *testing.T) {
	for seed := range 60 {
		s := newShelf(t)
		s.random = rand.New(rand.NewPCG(uint64(seed), 1))
		var earlier [][]store.Object
		s.bend = func(objects []store.Object) []store.Object {
			switch seed % 3 {
			case 0:
				return nil
			case 1:
				return slices.DeleteFunc(objects, func(store.Object) bool { return s.random.IntN(60) < seed })
			}
			if len(objects) > 0 && strings.HasPrefix(objects[0].Key, backupDir) {
				earlier = append(earlier, objects)
				return slices.Clone(earlier[s.random.IntN(len(earlier))])
			}
			return objects
		}
		for i := range 6 {
			s.check(s.backUp(1, s.random.IntN(3)))
			if s.mustPrune(Policy{Keep: 2}); i > 0 {
				s.wantOnly(i-1, i)
			}
		}
		s.bend = nil
		if s.mustPrune(Policy{Keep: 1}); len(s.objects(dataDir)) != 3 {
			t.Errorf("with seed %d, true listings left %v", seed, s.objects(dataDir))
		}
	}
}

// races are prunes of three backups.
var races = map[string]func(s *shelf) Policy{
	"old backups":       func(*shelf) Policy { return Policy{Keep: 1} },
	"the newest backup": func(s *shelf) Policy { return Policy{Backup: s.backups[2].ID} },
	"beside a backup":   func(s *shelf) Policy { return Policy{Backup: s.backups[2].ID, Adding: true} },
	"beside a backup, after a prune": func(s *shelf) Policy {
		s.mustPrune(Policy{Keep: 3})
		return Policy{Backup: s.backups[2].ID, Adding: true}
	},
}

// One of a prune and a backup stops at each of its calls in turn, and the other runs from start to end meanwhile.
// The backup needs just what the prune frees: the file of a backup that goes, or of one that has failed.
func TestABackupAndAPruneMayEachFreezeAtAnyCall(t *testing.T) {
	for name, policyOf := range races {
		for variant := range 16 {
			file, full, pruneFreezes := variant%4, variant&4 > 0, variant&8 > 0
			for call, happened := 0, true; happened; call++ {
				s := newShelf(t, 1, 1, 1)
				s.leaveUploads(3)
				policy, made := policyOf(s), false
				backUp := func() {
					capacity := s.capacity
					s.capacity = 0
					err := s.backUp(1, file)
					if s.capacity, made = capacity, err == nil; !made && (pruneFreezes && !full || !errors.Is(err, ErrSwept)) {
						t.Fatalf("%s, variant %d, call %d: %v", name, variant, call, err)
					}
				}
				prune := func() {
					if full {
						s.capacity = s.used()
					}
					if _, err := s.prune(policy); err != nil && !full {
						t.Fatalf("%s, variant %d, call %d: %v", name, variant, call, err)
					}
					s.capacity = 0
				}
				frozen, other := backUp, prune
				if pruneFreezes {
					frozen, other = prune, backUp
				}
				interrupted := s.interrupt(call, other)
				frozen()
				happened, s.before = *interrupted, func(string) {}
				if made && !s.whole(len(s.backups)-1) {
					t.Fatalf("%s, variant %d, call %d: the new backup is not whole", name, variant, call)
				}
				if _, err := s.prune(policy); err != nil && !strings.Contains(err.Error(), "has no backup") || !s.whole(s.listed()...) {
					t.Fatalf("%s, variant %d, call %d: %v, and %v are not all whole", name, variant, call, err, s.listed())
				}
			}
		}
	}
}

// leaveUploads stores what a backup that fails at its end leaves behind.
func (s *shelf) leaveUploads(file int) {
	s.before = func(call string) {
		if call == "create" {
			s.capacity = 1
		}
	}
	if err := s.backUp(1, file); !errors.Is(err, store.ErrFull) {
		s.t.Fatal(err)
	}
	s.before, s.capacity = func(string) {}, 0
}

func TestABackupUploadsOnlyWhatIsNew(t *testing.T) {
	s := newShelf(t, 1)
	s.leaveUploads(1)
	s.uploaded = 0
	s.check(s.backUp(1, 1)) // goes on from the one that failed
	s.mustPrune(Policy{Keep: 1})
	s.check(s.backUp(1, 1))
	if s.wantOnly(2, 3); s.uploaded != 0 {
		t.Errorf("%d objects were uploaded again", s.uploaded)
	}
	spoilers["an archived file"](s, 3)
	if s.check(s.backUp(1, 1)); s.uploaded != 2 || s.files[4][1] == s.files[3][1] {
		t.Errorf("for an archived file, %d objects were uploaded", s.uploaded)
	}
}

func TestAPruneFreesAFullStore(t *testing.T) {
	for _, c := range []struct{ former, made, failed int }{{0, 12, 0}, {0, 1, 11}, {12, 0, 0}} {
		s := newShelf(t, slices.Repeat([]uint64{1}, c.made)...)
		for i := range c.former {
			s.backUpFormerly(i)
		}
		for i := range c.failed {
			s.leaveUploads(1 + i)
		}
		s.capacity = s.used() - 5*fileBytes // another writer may have taken more than there is
		policy, before := Policy{Keep: 1}, s.used()
		if c.former > 0 {
			if _, err := s.prune(policy); !cluster.Is(err, cluster.BadRequest) || !strings.Contains(err.Error(), "--unlisted") || s.used() != before {
				t.Errorf("a prune that could free nothing gave %v, and left %v", err, s.objects(""))
			}
			policy.Unlisted = s.now()
		}
		s.mustPrune(policy)
		if s.wantOnly(c.former + c.made - 1); len(s.objects(dataDir)) != 3 {
			t.Errorf("%+v: %v is left", c, s.objects(""))
		}
		s.check(s.backUp(1, 20))
	}
}

func TestAPruneThatMayNotDeleteChangesNothing(t *testing.T) {
	s := newShelf(t, 1, 1)
	before := s.objects("")
	s.refusal = store.ErrDenied
	if _, err := s.prune(Policy{Keep: 1}); !errors.Is(err, store.ErrDenied) || !slices.Equal(s.objects(""), before) {
		t.Errorf("got %v, and %v", err, s.objects(""))
	}
	s.check(s.backUp(1, 2))
	s.wantOnly(0, 1, 2)
}

func TestADroppedBackupStaysDroppedIfItsObjectStays(t *testing.T) {
	s := newShelf(t)
	s.mustPrune(Policy{Unlisted: NewID(time.Time{}, 0, nil)})
	s.backUpFormerly(0)
	s.check(errors.Join(s.backUp(1, 1), s.backUp(1, 2)))
	s.before = func(call string) {
		if call == "create" {
			s.refusal = errors.New("no answer")
		}
	}
	if _, err := s.prune(Policy{Keep: 1}); !cluster.Is(err, cluster.Overloaded) {
		t.Fatal(err)
	}
	s.wantOnly(2)
	s.before, s.refusal = func(string) {}, nil
	if s.mustPrune(Policy{Keep: 1}); s.whole(0) || s.whole(1) || len(s.objects(dataDir)) != 3 {
		t.Errorf("%v is left", s.objects(""))
	}
}

// A backup of an earlier release is in no catalogue until a listing has shown it.
func TestAPruneSparesAHiddenBackupOfAnEarlierRelease(t *testing.T) {
	for _, hidden := range [][]int{{3}, {2}, {2, 3}, {0, 1, 2, 3}} {
		s := newShelf(t)
		for i := range 4 {
			s.backUpFormerly(i)
		}
		s.hide(hidden...)
		if s.mustPrune(Policy{Keep: 2}); !s.whole(2, 3) {
			t.Errorf("with %v hidden, %v is left", hidden, s.objects(""))
		}
		s.check(s.backUp(1, 3))
		if s.mustPrune(Policy{Keep: 2}); !s.whole(3, 4) {
			t.Errorf("with %v hidden and a new backup, %v is left", hidden, s.objects(""))
		}
		s.check(errors.Join(s.backUp(1, 3), s.backUp(1, 3)))
		if s.mustPrune(Policy{Keep: 2, Unlisted: s.now()}); !s.whole(5, 6) || len(s.objects(dataDir)) != 3 {
			t.Errorf("with %v hidden and outdated, %v is left", hidden, s.objects(dataDir))
		}
	}
}

func TestTheCatalogueFollowsAnEarlierReleasesChanges(t *testing.T) {
	s := newShelf(t)
	s.backUpFormerly(0)
	s.backUpFormerly(1)
	s.check(s.backUp(1, 1))
	if s.uploaded != 0 {
		t.Errorf("the first backup after an upgrade uploaded %d objects", s.uploaded)
	}
	s.check(s.Delete(t.Context(), BackupKey(s.backups[0].ID)))
	s.backUpFormerly(3)
	s.backUpFormerly(4)
	s.put(fmt.Sprint(backupDir, "/", s.backups[4].ID, voidSuffix), nil)
	s.wantOnly(1, 2, 3)
}

func TestDamagedOrLostCataloguesLoseNoBackup(t *testing.T) {
	for _, lost := range []bool{false, true} {
		s := newShelf(t, 1, 1)
		if s.put(Ledger(s).Key(3), []byte("{")); lost {
			s.check(s.Delete(t.Context(), Ledger(s).Key(1), Ledger(s).Key(2), Ledger(s).Key(3)))
		}
		s.wantOnly(0, 1)
		s.check(s.backUp(1, 2))
		s.mustPrune(Policy{Keep: 3})
		s.wantOnly(0, 1, 2)
	}
}

func TestNoBackupEndsAnotherThatIsUnderWay(t *testing.T) {
	for _, clusterID := range []uint64{1, 2} {
		for call, happened := 0, true; happened; call++ {
			s := newShelf(t, 1)
			interrupted := s.interrupt(call, func() { s.check(s.backUp(clusterID, 1)) })
			s.check(s.backUp(1, 2))
			happened = *interrupted
		}
	}
}
