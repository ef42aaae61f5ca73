package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/model/cluster"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func testConfig() Config {
	return Config{FS: vfs.NewMem(), Dir: "/log", SegmentBytes: 200 << 10, Self: 1, Rand: func() uint64 { return 0x0123456789abcdef }}
}

func open(t testing.TB, cfg Config) (*Log, Groups) {
	t.Helper()
	l, groups, err := Open(cfg)
	check(t, err)
	return l, groups
}

func entry(term, index uint64, size int) Entry {
	data := bytes.Repeat([]byte{byte(term), byte(index), 7}, size/3)
	return Entry{Position: Position{term, index}, Size: uint32(len(data)), Data: data}
}

func sameEntries(a, b []Entry) bool {
	return slices.EqualFunc(a, b, func(a, b Entry) bool { return a.Position == b.Position && bytes.Equal(a.Data, b.Data) })
}

func TestReopenedLogEqualsAModel(t *testing.T) {
	rng, cfg := rand.New(rand.NewPCG(1, 1)), testConfig()
	l, _ := open(t, cfg)
	model := make([][]Entry, 3)
	for term := uint64(1); term < 300; term++ {
		var updates []Update
		for g, entries := range model {
			entries = entries[:max(0, len(entries)-rng.IntN(3))] // a new leader replaces the tail
			u := Update{Group: cluster.GroupID(g), State: &State{Term: term}}
			for range 1 + rng.IntN(3) {
				u.Entries = append(u.Entries, entry(term, uint64(len(entries)+len(u.Entries)+1), rng.IntN(1<<rng.IntN(17))))
			}
			model[g], updates = append(entries, u.Entries...), append(updates, u)
		}
		check(t, l.Write(updates))
		if rng.IntN(30) > 0 {
			continue
		}
		check(t, l.Close())
		var groups Groups
		l, groups = open(t, cfg)
		for g, want := range model {
			got := groups[cluster.GroupID(g)]
			from := rng.IntN(len(want))
			check(t, l.Load(cluster.GroupID(g), got.Entries[from:], nil))
			check(t, l.Load(cluster.GroupID(g), got.Entries, nil))
			if got.State.Term != term || !sameEntries(got.Entries, want) {
				t.Fatalf("group %d differs after term %d", g, term)
			}
		}
	}
}

// threeBatches returns a log's only segment, and where each batch of one entry ends.
func threeBatches(t testing.TB) (data []byte, ends []int) {
	cfg := testConfig()
	l, _ := open(t, cfg)
	for index := range uint64(3) {
		check(t, l.Write([]Update{{Group: 5, Entries: []Entry{entry(2, index+1, 30)}, State: &State{Term: 2, Vote: index}}}))
		ends = append(ends, int(l.valid))
	}
	return must(readFile(cfg.FS, l.segmentPath(1))), ends
}

func openSegment(t testing.TB, data []byte) (*Log, Groups, error) {
	cfg := testConfig()
	check(t, cfg.FS.MkdirAll(cfg.Dir, 0o755))
	check(t, durable.WriteFile(cfg.FS, "/log/000000000001.log", data))
	return Open(cfg)
}

func TestTornTailLosesOnlyItsBatch(t *testing.T) {
	data, ends := threeBatches(t)
	for cut := ends[1]; cut < ends[2]; cut++ {
		hole := slices.Clone(data[:ends[2]]) // the end of the batch reached the disk, and its middle did not
		copy(hole[cut:], "torn")
		for _, torn := range [][]byte{data[:cut], hole} {
			l, groups, err := openSegment(t, torn)
			check(t, err)
			if g := groups[5]; len(g.Entries) != 2 || g.State.Vote != 1 {
				t.Fatalf("torn at %d: got %+v, want the first two batches", cut, g)
			}
			check(t, l.Close())
			_, groups = open(t, l.cfg)
			if len(groups[5].Entries) != 2 {
				t.Fatalf("torn at %d: a second start gave %+v", cut, groups[5])
			}
		}
	}
}

func TestEveryDamagedSyncedByteIsReported(t *testing.T) {
	data, ends := threeBatches(t)
	for at := range ends[2] {
		bad := slices.Clone(data)
		bad[at] ^= 0x10
		if _, _, err := openSegment(t, bad); !errors.Is(err, ErrDamaged) {
			t.Errorf("byte %d: got %v, want damage", at, err)
		}
	}
}

func TestLostSegments(t *testing.T) {
	for name, harm := range map[string]func(*Log) error{
		"first missing":  func(l *Log) error { return l.cfg.FS.Remove(l.segmentPath(1)) },
		"middle missing": func(l *Log) error { return l.cfg.FS.Remove(l.segmentPath(2)) },
		"middle cut short": func(l *Log) error {
			return durable.WriteFile(l.cfg.FS, l.segmentPath(2), must(readFile(l.cfg.FS, l.segmentPath(2)))[:1000])
		},
	} {
		l, _ := open(t, testConfig())
		var entries []Entry
		for index := range uint64(3) {
			entries = append(entries, entry(1, index+1, 210<<10))
			check(t, l.Write([]Update{{Entries: entries[index:]}}))
			entries[index].Data = nil
		}
		check(t, harm(l))
		if _, _, err := Open(l.cfg); !errors.Is(err, ErrDamaged) {
			t.Errorf("%s: Open gave %v, want damage", name, err)
		}
		if err := l.Load(0, entries, nil); !errors.Is(err, ErrDamaged) {
			t.Errorf("%s: Load gave %v, want damage", name, err)
		}
	}
}

var testCheckpoint = Checkpoint{Position{2, 9}, Members{1, []cluster.NodeID{1, 2}, []cluster.NodeID{3}}}

func TestEveryDamagedCheckpointByteIsReported(t *testing.T) {
	l, _ := open(t, testConfig())
	check(t, l.WriteCheckpoint(5, testCheckpoint, []byte("state")))
	if got := must(l.ReadCheckpoint(5, 9)); string(got) != "state" {
		t.Fatalf("got %q", got)
	}
	data := must(readFile(l.cfg.FS, l.checkpointPath(5, 9)))
	for at := range data {
		flipped := slices.Clone(data)
		flipped[at] ^= 0x41
		for _, bad := range [][]byte{flipped, data[:at]} {
			check(t, durable.WriteFile(l.cfg.FS, l.checkpointPath(5, 9), bad))
			if _, err := l.ReadCheckpoint(5, 9); !errors.Is(err, ErrDamaged) {
				t.Errorf("byte %d: got %v, want damage", at, err)
			}
		}
	}
}

func TestFormatsHaveNotChanged(t *testing.T) {
	segment, _ := threeBatches(t)
	l, _ := open(t, testConfig())
	check(t, l.WriteCheckpoint(5, testCheckpoint, []byte("state")))
	got := fmt.Sprintf("%x %x", xxhash.Sum64(segment), xxhash.Sum64(must(readFile(l.cfg.FS, l.checkpointPath(5, 9)))))
	if want := "97430ed60db8ed01 c859ded0e241da9d"; got != want {
		t.Errorf("the files hash to %s, want %s; a new format needs a new version", got, want)
	}
}

// FuzzOpen frames its records, or hardly any would pass the checksums.
func FuzzOpen(f *testing.F) {
	f.Add([]byte{kindEntry, 5, 0, 0, 0, 2, 0, 0, 0, 0, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0, 0, 1, 0, 0, 0, 9}, []byte{})
	f.Add(must((&State{Checkpoint: testCheckpoint}).MarshalMsg([]byte{kindState, 5, 0, 0, 0})), []byte("tail"))
	f.Fuzz(func(t *testing.T, rec, tail []byte) {
		l, _ := open(t, testConfig())
		l.put(slices.Clone(rec), nil)
		check(t, errors.Join(l.sync(), l.noteSynced()))
		l, groups, err := openSegment(t, append(must(readFile(l.cfg.FS, l.segmentPath(1))), tail...))
		if err == nil {
			for id, g := range groups {
				_ = l.Load(id, g.Entries, nil)
			}
		}
	})
}

func FuzzReadCheckpoint(f *testing.F) {
	const state = "the state"
	f.Add(0, []byte{})
	f.Add(20, []byte{0xdd, 0xff, 0xff, 0xff, 0xff})
	f.Fuzz(func(t *testing.T, at int, damage []byte) {
		l, _ := open(t, testConfig())
		check(t, l.WriteCheckpoint(5, testCheckpoint, []byte(state)))
		path := l.checkpointPath(5, testCheckpoint.Position.Index)
		data := must(readFile(l.cfg.FS, path))
		copy(data[uint(at)%uint(len(data)):], damage)
		check(t, durable.WriteFile(l.cfg.FS, path, data))
		if got, err := l.ReadCheckpoint(5, testCheckpoint.Position.Index); err == nil && string(got) != state {
			t.Fatalf("got %q, want %q or an error", got, state)
		}
	})
}
