package membership

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
)

// process is a roster on a disk, in a cluster whose three members are all fellows.
type process struct {
	*roster
	disk      vfs.FS
	lostPlace <-chan struct{}
	told      int
}

func start(t testing.TB, disk vfs.FS, own run) *process {
	t.Helper()
	saved, err := readRecord(disk, runsFile)
	if errors.Is(err, fs.ErrNotExist) {
		saved, err = &record{ClusterID: 7, Site: firstSite}, nil
	}
	if err != nil {
		t.Fatal(err)
	}
	p := &process{disk: disk}
	p.roster = newRoster(rosterConfig{
		rt:      sched.Real,
		write:   func(r *record) error { return writeRecord(disk, runsFile, r) },
		fellows: func(cluster.NodeID) []cluster.NodeID { return []cluster.NodeID{1, 2, 3} },
		expects: func(introduction) error { return nil },
		met:     func(run) {}, displaced: func() { p.told++ },
	}, saved)
	t.Cleanup(p.close)
	p.lostPlace, err = p.begin(own, saved.Site)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

func fresh(t *testing.T, id cluster.NodeID, seat uint64) *process {
	return start(t, vfs.NewMem(), run{Node: id, Seat: seat, Started: 1})
}

// connect returns whether a's side of a new connection is open.
func connect(a, b *process, votes bool) *bool {
	fromA, fromB, open := a.Introduce(b.own.Node), b.Introduce(a.own.Node), new(bool)
	_, _ = b.Admit(a.own.Node, fromA, votes, func() {})
	_, err := a.Admit(b.own.Node, fromB, votes, func() { *open = false })
	*open = err == nil
	return open
}

func (p *process) lost() bool {
	select {
	case <-p.lostPlace:
		return true
	default:
		return false
	}
}

func TestASuccessorDisplacesTheProcessBeforeIt(t *testing.T) {
	peer, old, heir := fresh(t, 1, 1), fresh(t, 3, 1), fresh(t, 3, 2)
	before := connect(peer, old, true)
	if !*before || !*connect(peer, heir, true) || *before || peer.told != 1 {
		t.Fatalf("the old connection is open: %v; the node was told %d times", *before, peer.told)
	}
	restarted := start(t, peer.disk, run{Node: 1, Seat: 1, Started: 2})
	if *connect(restarted, old, false) || !old.lost() || heir.lost() {
		t.Errorf("after a restart, the old process has lost: %v, and its heir: %v", old.lost(), heir.lost())
	}
	if *connect(old, fresh(t, 2, 1), false) {
		t.Error("a process that has lost its place talks on")
	}
}

func TestAFellowTellsAnEmptyDiskWhoIsDisplaced(t *testing.T) {
	fellow, empty, old := fresh(t, 1, 1), fresh(t, 2, 1), fresh(t, 3, 1)
	connect(fellow, fresh(t, 3, 2), true)
	withOld := connect(empty, old, true)
	if !*withOld || !*connect(empty, fellow, true) || *withOld || empty.told != 1 {
		t.Errorf("the old connection is open: %v; the node was told %d times", *withOld, empty.told)
	}
}

func TestNothingIsLearnedFromAnotherSite(t *testing.T) {
	peer, original, copied := fresh(t, 1, 1), fresh(t, 3, 1), fresh(t, 3, 2)
	copied.follow(firstSite + 1)
	before := connect(peer, original, true)
	if *connect(peer, copied, true) || !*before || !*connect(peer, original, true) || original.lost() {
		t.Error("the copy was admitted, or has displaced its original")
	}
	if peer.follow(firstSite + 1); *before || !*connect(peer, copied, true) {
		t.Error("a process that has followed talks with the wrong site")
	}
}

func TestAProcessWithNoSiteIsAdmittedOnlyWhereItIsKnownToBe(t *testing.T) {
	for addr, want := range map[string]bool{"listed:1": true, "learned:1": true, "elsewhere:1": false} {
		p := &Process{cfg: *emptyDirectory(t), rt: sched.Real, moved: map[cluster.NodeID]visit{}}
		check(t, p.become(membership{id: 1, topology: &cluster.Topology{Nodes: []cluster.Node{{ID: 1, Name: "a"}, {ID: 2, Name: "b", Addr: "listed:1"}}}}))
		t.Cleanup(p.Close)
		runs := p.member.Load().runs
		_, err := runs.begin(run{Node: 1, Started: 1}, firstSite)
		check(t, err)
		runs.learn(run{Node: 2, Addr: "learned:1", Started: 1})
		said, _ := (&introduction{Own: run{Node: 2, Addr: addr, Started: 2, Seat: 1}}).MarshalMsg(nil)
		if _, err := runs.Admit(2, said, false, func() {}); (err == nil) != want || (runs.highest(2).Started == 2) != want {
			t.Errorf("at %s it gets %v", addr, err)
		}
	}
}

func TestARemovedMemberMayCallButNotVote(t *testing.T) {
	peer, removed := fresh(t, 1, 1), fresh(t, 3, 1)
	calls, votes := connect(peer, removed, false), connect(peer, removed, true)
	peer.dismissRemoved(&cluster.Topology{Nodes: []cluster.Node{{ID: 3, State: cluster.Removed}}})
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
			last run
			seat int
		}
		var (
			highest run
			seat    int // counts the member's new directories and addresses
			dirs    = make([]directory, 3)
		)
		for range 40 {
			d := &dirs[random.IntN(len(dirs))]
			if random.IntN(4) == 0 {
				*d = append(dirs[:3:3], directory{})[random.IntN(4)] // a copy, or empty
			}
			self := run{Node: 1, Addr: string(rune('a' + random.IntN(3))), Started: random.Int64N(50), Process: random.Uint64()}
			r, ok := next(self, d.last, highest)
			if want := d.seat == 0 || d.seat == seat || self.Addr == highest.Addr; ok != want || ok && !r.outranks(highest) {
				t.Fatalf("%+v after %+v, with %+v the highest, gives %+v and %v", self, d.last, highest, r, ok)
			}
			if ok {
				if d.seat == 0 || self.Addr != highest.Addr {
					seat++
				}
				highest, *d = r, directory{r, seat}
			}
		}
	}
}

func TestAReplacedDirectoryThatMovesUnawaresStaysOutranked(t *testing.T) {
	old, _ := next(run{Node: 1, Addr: "a", Started: 1}, run{}, run{})
	successor, _ := next(run{Node: 1, Addr: "b", Started: 2}, run{}, old)
	if moved, ok := next(run{Node: 1, Addr: "c", Started: 3}, old, old); !ok || !successor.outranks(moved) {
		t.Errorf("%+v has taken the place from %+v", moved, successor)
	}
}

func TestAReplacedProcessDrawsNoCallsAway(t *testing.T) {
	p := &Process{cfg: *emptyDirectory(t), rt: sched.Real, moved: map[cluster.NodeID]visit{}}
	check(t, p.become(membership{id: 1, topology: &cluster.Topology{ClusterID: 7, Nodes: []cluster.Node{{ID: 1, Name: "a"}, {ID: 2, Name: "b", Addr: "heir:1"}}}}))
	t.Cleanup(p.Close)
	p.member.Load().runs.learn(run{Node: 2, Addr: "heir:1", Seat: 2})
	_, err := p.hello(t.Context(), &hello{Node: cluster.Node{ID: 2, Addr: "old:1"}, ClusterID: 7, Run: run{Node: 2, Addr: "old:1", Seat: 1}})
	if got := p.address(2); err != nil || got != "heir:1" {
		t.Errorf("calls go to %s (%v)", got, err)
	}
}

func TestEveryDamagedByteIsFound(t *testing.T) {
	disk, r := vfs.NewMem(), run{Node: 2, Born: 3, Moved: 4, Addr: "host:1", Started: 5, Process: 6, Seat: 8}
	want := &record{ClusterID: 7, Own: r, Highest: []run{r}, Site: 9}
	if err := writeRecord(disk, runsFile, want); err != nil {
		t.Fatal(err)
	}
	if got, err := readRecord(disk, runsFile); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("got %+v and %v", got, err)
	}
	sound, _ := durable.ReadFile(disk, runsFile)
	if stored := "SLR1\x96\x07\x97\x02\x03\x04\xa6host:1\x05\x06\x08\x91\x97\x02\x03\x04\xa6host:1\x05\x06\x08\x09\xc2\x90"; string(sound[:len(sound)-8]) != stored {
		t.Errorf("the format has changed: %q", sound)
	}
	for i := range sound {
		flipped := bytes.Clone(sound)
		flipped[i] ^= 1
		for _, data := range [][]byte{flipped, sound[:i]} {
			_ = durable.WriteFile(disk, runsFile, data)
			if _, err := readRecord(disk, runsFile); !errors.Is(err, errDamaged) {
				t.Fatalf("damage at byte %d gives %v", i, err)
			}
		}
	}
}

func TestARecordWithNoSiteIsRead(t *testing.T) {
	var got record
	err := decode([]byte("\x93\x07\x97\x02\x03\x04\xa6host:1\x05\x06\x08\x90"), &got)
	if want := (run{Node: 2, Born: 3, Moved: 4, Addr: "host:1", Started: 5, Process: 6, Seat: 8}); err != nil || got.Own != want || got.Site != 0 {
		t.Errorf("got %+v and %v", got, err)
	}
}

func FuzzIntroduction(f *testing.F) {
	f.Add(start(f, vfs.NewMem(), run{Node: 2, Addr: "host:1", Started: 1}).Introduce(2))
	f.Fuzz(func(t *testing.T, said []byte) {
		p := fresh(t, 1, 1)
		if _, err := p.Admit(2, said, false, func() {}); err == nil && p.highest(2).Node != 2 {
			t.Errorf("admitted %+v", p.highest(2))
		}
	})
}
