package roster

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/model/cluster"
)

// process is a Roster on a disk, in a cluster whose three members are all fellows.
type process struct {
	*Roster
	disk      vfs.FS
	outranked <-chan struct{}
	fenced    int
}

func start(t *testing.T, disk vfs.FS, run Run) *process {
	t.Helper()
	saved, err := Read(disk, File)
	if errors.Is(err, fs.ErrNotExist) {
		saved, err = &Record{ClusterID: 7}, nil
	}
	if err != nil {
		t.Fatal(err)
	}
	p := &process{disk: disk}
	p.Roster = New(Config{
		Save:    func(r *Record) error { return Write(disk, File, r) },
		Fellows: func(cluster.NodeID) []cluster.NodeID { return []cluster.NodeID{1, 2, 3} },
		Met:     func(Run) {}, Fenced: func() { p.fenced++ },
	}, saved)
	t.Cleanup(p.Close)
	p.outranked, err = p.Begin(run)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func fresh(t *testing.T, id cluster.NodeID, born int64) *process {
	return start(t, vfs.NewMem(), Run{Node: id, Born: born, Started: 1})
}

// connect returns whether a's side of a new connection is open.
func connect(a, b *process, votes bool) *bool {
	fromA, fromB, open := a.Introduce(b.Own().Node), b.Introduce(a.Own().Node), new(bool)
	_, _ = b.Admit(a.Own().Node, fromA, votes, func() {})
	_, err := a.Admit(b.Own().Node, fromB, votes, func() { *open = false })
	*open = err == nil
	return open
}

func (p *process) lost() bool {
	select {
	case <-p.outranked:
		return true
	default:
		return false
	}
}

func TestASuccessorFencesTheProcessBeforeIt(t *testing.T) {
	peer, old, heir := fresh(t, 1, 1), fresh(t, 3, 1), fresh(t, 3, 2)
	before := connect(peer, old, true)
	if !*before || !*connect(peer, heir, true) || *before || peer.fenced != 1 {
		t.Fatalf("the old connection is open: %v; the node was told %d times", *before, peer.fenced)
	}
	restarted := start(t, peer.disk, Run{Node: 1, Born: 1, Started: 2})
	if *connect(restarted, old, false) || !old.lost() || heir.lost() {
		t.Errorf("after a restart, the old process has lost: %v, and its heir: %v", old.lost(), heir.lost())
	}
	if *connect(old, fresh(t, 2, 1), false) {
		t.Error("a process that has lost its place talks on")
	}
}

func TestAFellowTellsAnEmptyDiskWhoIsFenced(t *testing.T) {
	fellow, empty, old := fresh(t, 1, 1), fresh(t, 2, 1), fresh(t, 3, 1)
	connect(fellow, fresh(t, 3, 2), true)
	withOld := connect(empty, old, true)
	if !*withOld || !*connect(empty, fellow, true) || *withOld || empty.fenced != 1 {
		t.Errorf("the old connection is open: %v; the node was told %d times", *withOld, empty.fenced)
	}
}

func TestAnOlderReleaseGivesWayToARun(t *testing.T) {
	peer, heir, open := fresh(t, 1, 1), fresh(t, 3, 1), true
	if _, err := peer.Admit(3, nil, true, func() { open = false }); err != nil {
		t.Fatal(err)
	}
	leave, err := peer.Admit(3, heir.Introduce(1), true, func() {})
	if err != nil || open {
		t.Fatalf("got %v; the older release's connection is open: %v", err, open)
	}
	if _, err := peer.Admit(3, nil, true, func() {}); err == nil {
		t.Error("an older release was admitted beside a run")
	}
	leave()
	if _, err := peer.Admit(3, nil, true, func() {}); err != nil {
		t.Errorf("a node cannot go back to an older release: %v", err)
	}
}

func TestARemovedMemberMayCallButNotVote(t *testing.T) {
	peer, removed := fresh(t, 1, 1), fresh(t, 3, 1)
	calls, votes := connect(peer, removed, false), connect(peer, removed, true)
	peer.Dismiss(3)
	if !*calls || *votes || !*connect(peer, removed, false) || *connect(peer, removed, true) {
		t.Errorf("its calls go on: %v, and its votes: %v; or a new connection is judged wrongly", *calls, *votes)
	}
}

// Whatever the clocks say, a new run outranks all that its process knows, and a directory that was left behind runs only
// at the member's present address.
func TestNextRun(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		type directory struct {
			last Run
			seat int
		}
		var (
			highest Run
			seat    int // counts the member's new directories and addresses
			dirs    = make([]directory, 3)
		)
		for range 40 {
			d := &dirs[random.IntN(len(dirs))]
			if random.IntN(4) == 0 {
				*d = append(dirs[:3:3], directory{})[random.IntN(4)] // a copy, or empty
			}
			self := Run{Node: 1, Addr: string(rune('a' + random.IntN(3))), Started: random.Int64N(50), Process: random.Uint64(), Era: random.Uint64N(50)}
			run, ok := Next(self, d.last, highest)
			if want := d.seat == 0 || d.seat == seat || self.Addr == highest.Addr; ok != want || ok && !run.Outranks(highest) {
				t.Fatalf("%+v after %+v, with %+v the highest, gives %+v and %v", self, d.last, highest, run, ok)
			}
			if ok {
				if d.seat == 0 || self.Addr != highest.Addr {
					seat++
				}
				highest, *d = run, directory{run, seat}
			}
		}
	}
}

func TestEveryDamagedByteIsFound(t *testing.T) {
	disk, run := vfs.NewMem(), Run{Node: 2, Born: 3, Moved: 4, Addr: "host:1", Started: 5, Process: 6, Era: 8}
	want := &Record{ClusterID: 7, Own: run, Highest: []Run{run}}
	if err := Write(disk, File, want); err != nil {
		t.Fatal(err)
	}
	if got, err := Read(disk, File); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v and %v", got, err)
	}
	sound, _ := durable.ReadFile(disk, File)
	if stored := "SLR1\x93\x07\x97\x02\x03\x04\xa6host:1\x05\x06\x08\x91\x97\x02\x03\x04\xa6host:1\x05\x06\x08"; string(sound[:len(sound)-8]) != stored {
		t.Errorf("the format has changed: %q", sound)
	}
	for i := range sound {
		flipped := bytes.Clone(sound)
		flipped[i] ^= 1
		for _, data := range [][]byte{flipped, sound[:i]} {
			_ = durable.WriteFile(disk, File, data)
			if _, err := Read(disk, File); !errors.Is(err, ErrDamaged) {
				t.Fatalf("damage at byte %d gives %v", i, err)
			}
		}
	}
}

func FuzzIntroduction(f *testing.F) {
	f.Add(Transient(Run{Node: 2, Addr: "host:1", Started: 1}).Introduce(2))
	f.Fuzz(func(t *testing.T, said []byte) {
		r := Transient(Run{Node: 1, Started: 1})
		defer r.Close()
		if _, err := r.Admit(2, said, false, func() {}); err == nil && len(said) > 0 && r.Highest(2).Node != 2 {
			t.Errorf("admitted %+v", r.Highest(2))
		}
	})
}
