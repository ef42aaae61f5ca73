package raftlog

import (
	"errors"
	"io/fs"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/model/cluster"
)

func TestAMarkAcrossTwoBlocksIsFound(t *testing.T) {
	split := 0
	for size := blockBytes - 300; size < blockBytes; size++ {
		l, _ := open(t, testConfig())
		check(t, l.Write([]Update{{Entries: []Entry{{Position: Position{1, 1}, Size: uint32(size), Data: make([]byte, size)}}}}))
		data := must(readFile(l.cfg.FS, l.segmentPath(1)))
		if l.valid < blockBytes && len(data) > blockBytes {
			split++
		}
		data[1000] ^= 1
		if _, _, err := openSegment(t, data); !errors.Is(err, ErrDamaged) {
			t.Errorf("with a batch that ends at %d: got %v, want damage", l.valid, err)
		}
	}
	if split == 0 {
		t.Fatal("no mark lay across the edge")
	}
}

// soleVoter returns a closed log of three batches in its second segment, and where the last two end.
func soleVoter(t *testing.T, voters ...cluster.NodeID) (l *Log, before, end int64) {
	l, _ = open(t, testConfig())
	check(t, l.Write([]Update{{State: &State{Members: Members{Voters: voters}}}}))
	check(t, l.Close())
	l, _ = open(t, l.cfg)
	for index := range uint64(3) {
		before = l.valid
		check(t, l.Write([]Update{{Entries: []Entry{entry(1, index+1, 30)}}}))
	}
	check(t, l.Close())
	return l, before, l.valid
}

func TestASoleVoterNoticesALostEnd(t *testing.T) {
	for name, harm := range map[string]func(data []byte, before int64) []byte{
		"cut in a batch":    func(data []byte, before int64) []byte { return data[:before+40] },
		"cut after a batch": func(data []byte, before int64) []byte { return data[:before] },
		"zeroed":            func(data []byte, before int64) []byte { clear(data[before:]); return data },
		"deleted":           func([]byte, int64) []byte { return nil },
	} {
		for _, voters := range [][]cluster.NodeID{{1}, {1, 2, 3}} {
			l, before, _ := soleVoter(t, voters...)
			path := l.segmentPath(2)
			if data := harm(must(readFile(l.cfg.FS, path)), before); data == nil {
				check(t, l.cfg.FS.Remove(path))
			} else {
				check(t, durable.WriteFile(l.cfg.FS, path, data))
			}
			if _, _, err := Open(l.cfg); errors.Is(err, ErrDamaged) != (len(voters) == 1) {
				t.Errorf("%s, with %d voters: got %v", name, len(voters), err)
			}
		}
	}
}

func TestASoleVoterNoticesAPageThatALossOfPowerZeroed(t *testing.T) {
	cfg, disk := testConfig(), vfs.NewCrashableMem()
	cfg.FS = disk
	l, _ := open(t, cfg)
	check(t, l.Write([]Update{{State: &State{Members: Members{Voters: []cluster.NodeID{1}}}}}))
	before := l.valid
	for index := range uint64(3) {
		check(t, l.Write([]Update{{Entries: []Entry{entry(1, index+1, 30)}}}))
	}
	cfg.FS = disk.CrashClone(vfs.CrashCloneCfg{})
	data := must(readFile(cfg.FS, l.segmentPath(1)))
	clear(data[before:])
	check(t, durable.WriteFile(cfg.FS, l.segmentPath(1), data))
	if _, _, err := Open(cfg); !errors.Is(err, ErrDamaged) {
		t.Errorf("got %v, want damage", err)
	}
}

func TestACopyInNameOrderOfARunningLogOpens(t *testing.T) {
	closed, _, _ := soleVoter(t, 1)
	l, _ := open(t, closed.cfg)
	names, copied := must(l.cfg.FS.List(l.cfg.Dir)), testConfig()
	check(t, copied.FS.MkdirAll(copied.Dir, 0o755))
	paths := []string{l.syncMarkPath()}
	for _, name := range names {
		paths = append(paths, l.cfg.FS.PathJoin(l.cfg.Dir, name))
	}
	for i, path := range slices.Sorted(slices.Values(paths)) {
		check(t, durable.WriteFile(copied.FS, path, must(readFile(l.cfg.FS, path))))
		check(t, l.Write([]Update{{Entries: []Entry{entry(1, uint64(4+i), 30)}}}))
	}
	if _, groups := open(t, copied); len(groups[0].Entries) < 3 {
		t.Errorf("got %+v", groups[0])
	}
}

func TestASoleVoterStartsAfterATornWriteWhateverItsSyncMarkSays(t *testing.T) {
	for at := range syncMarkBytes + 1 {
		l, _, end := soleVoter(t, 1)
		check(t, durable.WriteFile(l.cfg.FS, l.segmentPath(2), append(must(readFile(l.cfg.FS, l.segmentPath(2)))[:end], "torn"...)))
		syncMark := append(must(readFile(l.cfg.FS, l.syncMarkPath())), 0)
		syncMark[at] ^= 0x40
		check(t, durable.WriteFile(l.cfg.FS, l.syncMarkPath(), syncMark))
		if _, groups := open(t, l.cfg); len(groups[0].Entries) != 3 {
			t.Errorf("byte %d: got %+v", at, groups[0])
		}
	}
}

// refusingFS cannot open the files whose names end in one of some suffixes.
type refusingFS struct {
	vfs.FS
	errno    syscall.Errno
	suffixes []string
}

func (f refusingFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	if slices.ContainsFunc(f.suffixes, func(suffix string) bool { return strings.HasSuffix(name, suffix) }) {
		return nil, &fs.PathError{Op: "read", Path: name, Err: f.errno}
	}
	return f.FS.Open(name, opts...)
}

// checkpointed returns an open log with a checkpoint, and an entry that is only on disk.
func checkpointed(t *testing.T, cfg Config) (*Log, []Entry) {
	l, _ := open(t, cfg)
	check(t, l.WriteCheckpoint(5, testCheckpoint, []byte("state")))
	entries := []Entry{entry(2, 10, 30)}
	check(t, l.Write([]Update{{Group: 5, Entries: entries, State: &State{Checkpoint: testCheckpoint}}}))
	entries[0].Data = nil
	return l, entries
}

func TestABadSectorIsDamageAndAShortageIsNot(t *testing.T) {
	for errno, want := range map[syscall.Errno]bool{syscall.EIO: true, syscall.EBADMSG: true, syscall.EMFILE: false, syscall.ENOMEM: false, syscall.EACCES: false} {
		cfg := testConfig()
		l, entries := checkpointed(t, cfg)
		l.cfg.FS = refusingFS{cfg.FS, errno, []string{".log", ".checkpoint"}}
		_, checkpointErr := l.ReadCheckpoint(5, 9)
		cfg.FS = refusingFS{cfg.FS, errno, []string{".log"}}
		_, _, openErr := Open(cfg)
		for what, err := range map[string]error{"Open": openErr, "Load": l.Load(5, entries, nil), "ReadCheckpoint": checkpointErr} {
			if err == nil || errors.Is(err, ErrDamaged) != want {
				t.Errorf("%v: %s gave %v", errno, what, err)
			}
		}
		if _, _, err := Open(l.cfg); err == nil || errors.Is(err, ErrDamaged) {
			t.Errorf("%v: with no file readable, Open gave %v", errno, err)
		}
	}
}

func TestALogThatWasCopiedOutlastsAPowerLoss(t *testing.T) {
	from := testConfig()
	l, _ := checkpointed(t, from)
	check(t, l.startSegment(false))
	disk, cfg := vfs.NewCrashableMem(), testConfig()
	cfg.FS, cfg.Dir = disk, "/node/log"
	check(t, disk.MkdirAll(cfg.Dir, 0o755))
	for _, name := range must(from.FS.List(from.Dir)) {
		must(must(disk.Create(disk.PathJoin(cfg.Dir, name), vfs.WriteCategoryUnspecified)).Write(must(readFile(from.FS, "/log/"+name))))
	}
	open(t, cfg)
	cfg.FS = disk.CrashClone(vfs.CrashCloneCfg{})
	l, groups := open(t, cfg)
	if data, err := l.ReadCheckpoint(5, 9); err != nil || string(data) != "state" || len(groups[5].Entries) != 1 {
		t.Errorf("got %q and %+v: %v", data, groups[5], err)
	}
}

func TestASoleVoterNoticesAnOlderCopyOfItsLog(t *testing.T) {
	l, _, _ := soleVoter(t, 1)
	fs, dir := l.cfg.FS, l.cfg.Dir
	must(vfs.Clone(fs, fs, dir, "/copy"))
	l, _ = open(t, l.cfg)
	check(t, l.Write([]Update{{Entries: []Entry{entry(1, 4, 30)}}}))
	check(t, errors.Join(l.Close(), fs.RemoveAll(dir), fs.Rename("/copy", dir)))
	if _, _, err := Open(l.cfg); !errors.Is(err, ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

func TestASoleVoterSyncsItsMarkAfterItsAnswerAndBeforeItsNextWrite(t *testing.T) {
	cfg, disk := testConfig(), vfs.NewCrashableMem()
	cfg.FS = disk
	l, _ := open(t, cfg)
	check(t, l.Write([]Update{{State: &State{Members: Members{Voters: []cluster.NodeID{1}}}}}))
	durableMark := func() []byte { return must(readFile(disk.CrashClone(vfs.CrashCloneCfg{}), l.syncMarkPath())) }
	before := durableMark()
	check(t, l.WriteAndTell([]Update{{Entries: []Entry{entry(1, 1, 30)}}}, func() {
		cfg.FS = disk.CrashClone(vfs.CrashCloneCfg{})
		if !slices.Equal(durableMark(), before) {
			t.Error("the answer waited for the mark's sync")
		}
		if size := len(must(readFile(disk, l.segmentPath(1)))); int64(size) != l.valid {
			t.Errorf("the segment was written up to %d after its sync at %d, which no durable mark covers", size, l.valid)
		}
	}))
	if _, groups := open(t, cfg); len(groups[0].Entries) != 1 || slices.Equal(durableMark(), before) {
		t.Errorf("a crash at the answer left %+v, and the mark is now %x", groups[0], durableMark())
	}
}
