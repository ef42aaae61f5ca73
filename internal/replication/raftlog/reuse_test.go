package raftlog

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sim"
)

func reusingConfig() Config {
	cfg := testConfig()
	cfg.SegmentBytes, cfg.Rand, cfg.MayReuse = 2<<10, rand.New(rand.NewPCG(1, 2)).Uint64, func() bool { return true }
	return cfg
}

// writeAlike writes a batch that is as long as any other, so that a stale one begins just where it ends. Its checkpoint has
// all earlier entries.
func writeAlike(t *testing.T, l *Log, index uint64) {
	const base = 1 << 20 // all numbers then take as many bytes
	state := &State{Checkpoint: Checkpoint{Position: Position{1, base + index - 1}}, Vote: base + index}
	check(t, l.Write([]Update{{Entries: []Entry{entry(1, base+index, 30)}, State: state}}))
}

// reusedSegment returns a log's only segment, which has three batches and then stale ones, and where the three end.
func reusedSegment(t *testing.T) (data []byte, ends []int, lastVote uint64) {
	l, _ := open(t, reusingConfig())
	var stale []byte
	for index := uint64(1); len(ends) < 3; index++ {
		if writeAlike(t, l, index); l.last == 4 {
			ends = append(ends, int(l.valid))
		} else if l.last == 2 {
			stale = must(readFile(l.cfg.FS, l.segmentPath(2)))
		}
		check(t, l.Trim(l.last))
	}
	if l.chunks.stale == 0 {
		t.Fatal("the segment is new")
	}
	// The disk need not have got the zeros that fill the page.
	data = must(readFile(l.cfg.FS, l.segmentPath(4)))
	copy(data[l.records.Size():], stale[l.records.Size():])
	return data, ends, l.states[0].Vote
}

func TestStaleBatchesOfAReusedSegmentDoNotCount(t *testing.T) {
	data, _, vote := reusedSegment(t)
	_, groups, err := openSegment(t, data)
	if err != nil || groups[0].State.Vote != vote {
		t.Fatalf("got %+v, want the vote %d: %v", groups[0], vote, err)
	}
}

func TestEveryDamagedSyncedByteOfAReusedSegmentIsReported(t *testing.T) {
	data, ends, _ := reusedSegment(t)
	for at := range ends[2] {
		bad := slices.Clone(data)
		bad[at] ^= 0x10
		if _, _, err := openSegment(t, bad); !errors.Is(err, ErrDamaged) {
			t.Errorf("byte %d: got %v, want damage", at, err)
		}
	}
}

func TestAReusedSegmentThatIsShortenedOrHasItsOldEndIsReported(t *testing.T) {
	for name, harm := range map[string]func(now, before []byte) []byte{
		"shortened": func(now, _ []byte) []byte { return now[:1024] },
		"old end":   func(now, before []byte) []byte { return append(now[:1024], before[1024:]...) },
	} {
		l, _ := open(t, reusingConfig())
		var before []byte
		for index := uint64(1); l.last < 5; index++ {
			if writeAlike(t, l, index); l.last == 2 {
				before = must(readFile(l.cfg.FS, l.segmentPath(2)))
			}
			check(t, l.Trim(min(l.last, 4)))
		}
		check(t, durable.WriteFile(l.cfg.FS, l.segmentPath(4), harm(must(readFile(l.cfg.FS, l.segmentPath(4))), before)))
		if _, _, err := Open(l.cfg); !errors.Is(err, ErrDamaged) {
			t.Errorf("%s: got %v, want damage", name, err)
		}
	}
}

func lastVersion(l *Log) uint32 {
	s := &segment{data: must(readFile(l.cfg.FS, l.segmentPath(l.last)))}
	must(0, s.replay(Groups{}))
	return s.header.Version
}

func spareFiles(l *Log) int {
	return len(slices.DeleteFunc(must(l.cfg.FS.List(l.cfg.Dir)), func(name string) bool { return !strings.HasSuffix(name, tempSuffix) }))
}

func TestSegmentsAreReusedOnlyOnceTheyMayBeAndFewWait(t *testing.T) {
	cfg, may := reusingConfig(), false
	cfg.MayReuse = func() bool { return may }
	l, _ := open(t, cfg)
	index := uint64(0)
	fill := func() {
		for last := l.last; l.last < last+2*mostSpares; {
			index++
			writeAlike(t, l, index)
		}
		check(t, l.Trim(l.last))
	}
	if fill(); lastVersion(l) != formatVersion || spareFiles(l) > 0 {
		t.Errorf("before it may, the log has version %d and %d spares", lastVersion(l), spareFiles(l))
	}
	may = true
	if fill(); lastVersion(l) != saltedVersion || spareFiles(l) != mostSpares {
		t.Errorf("once it may, the log has version %d and %d spares", lastVersion(l), spareFiles(l))
	}
	if l.DropSpares(); spareFiles(l) > 0 {
		t.Errorf("%d spares were not dropped", spareFiles(l))
	}
}

func TestALogThatBecomesASoleVotersCanBeSalvaged(t *testing.T) {
	l, _ := open(t, reusingConfig())
	writeAlike(t, l, 1)
	check(t, l.Write([]Update{{State: &State{Members: Members{Voters: []cluster.NodeID{l.cfg.Self}}}}}))
	data := must(readFile(l.cfg.FS, l.segmentPath(l.last)))
	clear(data[:20])
	check(t, durable.WriteFile(l.cfg.FS, l.segmentPath(l.last), data))
	if !EndsAlone(l.cfg) {
		t.Error("its last batch was not found")
	}
}

func TestTheSaltedFormatHasNotChanged(t *testing.T) {
	data, _, _ := reusedSegment(t)
	if got, want := fmt.Sprintf("%x", xxhash.Sum64(data)), "3a7edbbf1c2799dd"; got != want {
		t.Errorf("the file hashes to %s, want %s; a new format needs a new version", got, want)
	}
}

// The power fails at any moment. The log must then have each batch that was confirmed, and at most the one that was under way.
func TestAReusedLogOutlastsLossesOfPower(t *testing.T) {
	counts := sim.Seeds(t, 60, func(seed uint64) sim.Result {
		return sim.Simulate(seed, nil, func(f *sim.Fleet) {
			w := f.World
			disk, cfg := w.NewDisk(), reusingConfig()
			cfg.SegmentBytes = 2 << 10 << w.Rand.IntN(7)
			sizes := []int{int(cfg.SegmentBytes) / 8, 1 + w.Rand.IntN(int(cfg.SegmentBytes)/2)}
			entryAt := func(index uint64) Entry { return entry(1, index, sizes[index*(seed%2)%2]) }
			confirmed := uint64(0)
			for range 15 {
				p := w.NewProcess()
				cfg.FS = disk.Mount(p)
				p.Go(func() {
					l, groups, err := Open(cfg)
					if err != nil {
						w.Failf("%v", err)
						return
					}
					next := uint64(1)
					if g := groups[0]; g != nil {
						next = g.State.Vote + 1
						if err := l.Load(0, g.Entries, nil); err != nil || !sameEntries(g.Entries, []Entry{entryAt(next - 1)}) {
							w.Failf("entry %d differs: %v", next-1, err)
						}
					}
					if next <= confirmed || next > confirmed+2 {
						w.Failf("the log ends at %d, and %d was confirmed", next-1, confirmed)
					}
					for confirmed = next - 1; err == nil; next++ {
						state := &State{Checkpoint: Checkpoint{Position: Position{1, next - 1}}, Vote: next}
						if err = l.Write([]Update{{Entries: []Entry{entryAt(next)}, State: state}}); err == nil {
							confirmed, err = next, l.Trim(l.last)
						}
						f.Counts["reused"] += min(1, int(l.chunks.stale))
					}
				})
				w.Main().Sleep(w.Between(0, 100*time.Millisecond))
				p.Kill()
				disk.LosePower()
			}
		})
	})
	if reused := counts["reused"]; reused < 1000 {
		t.Errorf("only %d batches were written over stale ones", reused)
	}
}

func BenchmarkSync(b *testing.B) {
	for _, reuses := range []bool{false, true} {
		b.Run(fmt.Sprint("reuse=", reuses), func(b *testing.B) {
			cfg := reusingConfig()
			cfg.FS, cfg.Dir, cfg.SegmentBytes, cfg.MayReuse = vfs.Default, b.TempDir(), 4<<20, func() bool { return reuses }
			l, _ := open(b, cfg)
			write := func() {
				check(b, l.Write([]Update{{Entries: []Entry{entry(1, 1, 8<<10)}}}))
				check(b, l.Trim(l.last))
			}
			for l.last < 3 {
				write()
			}
			for b.Loop() {
				write()
			}
		})
	}
}
