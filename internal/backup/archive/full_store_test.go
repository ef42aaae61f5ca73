package archive

import (
	"errors"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/model/cluster"
)

// Another writer has taken so much that no prune leaves space for a catalogue.
func TestPrunesGoOnInAStoreThatStaysFull(t *testing.T) {
	s := newShelf(t, 1, 1, 1, 1, 1)
	s.capacity = 1
	for _, policy := range []Policy{{Backup: s.backups[0].ID}, {Backup: s.backups[4].ID}, {Keep: 2}, {Backup: s.backups[2].ID}} {
		if plan := s.mustPrune(policy); len(plan.Dropped) != 1 || len(plan.Garbage) != 2 {
			t.Errorf("%+v gave %+v", policy, plan)
		}
	}
	s.wantOnly(3)
	s.capacity = 0
	s.check(s.backUp(1, 5))
	s.wantOnly(3, 5)
}

func threeBackups(t *testing.T, crowded bool) *shelf {
	s := newShelf(t)
	s.crowded = crowded
	s.check(errors.Join(s.backUp(1, 0), s.backUp(1, 1), s.backUp(1, 2)))
	return s
}

func (s *shelf) passQuota() { s.quota, s.capacity = true, s.used()-1 }

func TestAPruneFreesABucketThatIsOverItsQuota(t *testing.T) {
	s := threeBackups(t, false)
	s.leaveUploads(3)
	s.passQuota()
	s.mustPrune(Policy{Keep: 1})
	if s.wantOnly(2); len(s.objects(dataDir)) != 3 {
		t.Errorf("%v is left", s.objects(""))
	}
}

func TestTheNewestBackupCanLeaveABucketThatIsOverItsQuota(t *testing.T) {
	s := threeBackups(t, false)
	before := s.objects("")
	s.passQuota()
	_, err := s.prune(Policy{Backup: s.backups[2].ID})
	if err != nil && !slices.Equal(s.objects(""), before) {
		t.Fatalf("got %v, and %v is left", err, s.objects(""))
	}
	knownbug.Expect(t, "quota_blocks_prune", err, `nothing was changed, since this prune must store an empty object first. Lift .*`)
}

// The store never takes the prune's catalogue, and takes all that the backup sends. That needs just what the prune would
// free, and may first have the newest backup dropped, so that an outdated one is its base.
func TestAPruneOverAQuotaSpoilsNoBackupAtAnyCall(t *testing.T) {
	for variant := range 64 {
		file, crowded, pruneFreezes, rebased, overtaken := variant%4, variant&4 > 0, variant&8 > 0, variant&16 > 0, variant&32 > 0
		for call, happened := 0, true; happened; call++ {
			s, made := threeBackups(t, crowded), -1
			s.leaveUploads(3)
			backUp := func() {
				capacity := s.capacity
				if s.capacity = 0; rebased {
					_, _ = s.prune(Policy{Backup: s.backups[2].ID}) // the other may have come first
				}
				if err := s.backUp(1, file); err == nil {
					made = len(s.backups) - 1
				} else if !errors.Is(err, ErrSwept) {
					t.Fatalf("variant %d, call %d: %v", variant, call, err)
				}
				s.capacity = capacity
			}
			prune := func() {
				if overtaken {
					_ = s.backUp(1, 4) // which may be overtaken itself
				}
				s.quota, s.capacity = true, 1
				_, _ = s.prune(Policy{Keep: 1})
				s.capacity = 0
			}
			frozen, other := backUp, prune
			if pruneFreezes {
				frozen, other, overtaken = prune, backUp, false
			}
			interrupted := s.interrupt(call, other)
			frozen()
			happened, s.before = *interrupted, func(string) {}
			if added := slices.DeleteFunc(s.listed(), func(i int) bool { return i < 4 }); made >= 0 && !s.whole(added...) {
				t.Fatalf("variant %d, call %d: the new backups %v are not all whole", variant, call, added)
			}
		}
	}
}

func TestAStoppedPruneOfAClustersLastBackupStrandsNoFile(t *testing.T) {
	for _, repeated := range []bool{false, true} {
		for deletes := 2; deletes <= 5; deletes++ {
			s, left := newShelf(t, 2, 1), deletes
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
			if s.refusal = nil; !repeated {
				policy = Policy{Keep: 1}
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
