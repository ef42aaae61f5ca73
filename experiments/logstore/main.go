// Command logstore compares two stores for the Raft log: a Pebble database, and segment files in
// Pebble's record framing. It writes 4 entries per fsync over 16 groups, and truncates as a node would.
//
//	go run -C experiments ./logstore pebble|segments DIR ENTRY_BYTES TOTAL_MB
package main

import (
	"encoding/binary"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/raftlog"
)

const (
	groups        = 16
	batchEntries  = 4
	truncateBytes = groups * 8 << 20
)

type store struct {
	write    func([]raftlog.Update) error
	truncate func(before uint64) error
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func segments(fs vfs.FS, dir string) store {
	l, _, err := raftlog.Open(raftlog.Config{FS: fs, Dir: dir, SegmentBytes: 16 << 20, Rand: rand.Uint64})
	check(err)
	return store{l.Write, func(uint64) error {
		return l.Trim(l.LastSegment())
	}}
}

func database(fs vfs.FS, dir string) store {
	opts := &pebble.Options{FS: fs, FormatMajorVersion: pebble.FormatNewest, MemTableSize: 8 << 20, CacheSize: 1 << 20}
	opts.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	db, err := pebble.Open(dir, opts)
	check(err)
	key := func(group cluster.GroupID, index uint64) []byte {
		return binary.BigEndian.AppendUint64([]byte{byte(group)}, index)
	}
	return store{func(updates []raftlog.Update) error {
		b := db.NewBatch()
		for _, u := range updates {
			check(b.Set(key(u.Group, u.Entries[0].Index), u.Entries[0].Data, nil))
		}
		defer func() { check(b.Close()) }()
		return b.Commit(pebble.Sync)
	}, func(before uint64) error {
		for group := range cluster.GroupID(groups) {
			check(db.DeleteRange(key(group, 0), key(group, before), pebble.NoSync))
		}
		return nil
	}}
}

// countingFS counts the bytes written to the files that it creates or reuses.
type countingFS struct {
	vfs.FS
	bytes *atomic.Int64
}

type countingFile struct {
	vfs.File
	bytes *atomic.Int64
}

func (fs countingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	return countingFile{file, fs.bytes}, err
}

func (fs countingFS) ReuseForWrite(old, name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.ReuseForWrite(old, name, category)
	return countingFile{file, fs.bytes}, err
}

func (f countingFile) Write(p []byte) (int, error) {
	f.bytes.Add(int64(len(p)))
	return f.File.Write(p)
}

func main() {
	if len(os.Args) != 5 {
		log.Fatal("usage: logstore pebble|segments DIR ENTRY_BYTES TOTAL_MB")
	}
	size, err := strconv.Atoi(os.Args[3])
	check(err)
	total, err := strconv.Atoi(os.Args[4])
	check(err)
	fs, open := countingFS{vfs.Default, new(atomic.Int64)}, segments
	if os.Args[1] == "pebble" {
		open = database
	}
	s, data := open(fs, os.Args[2]), make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)

	var waits []time.Duration
	for n := 0; n*size < total*1e6; {
		var updates []raftlog.Update
		for range batchEntries {
			entry := raftlog.Entry{Position: raftlog.Position{Term: 1, Index: uint64(n/groups + 1)}, Data: data}
			updates = append(updates, raftlog.Update{Group: cluster.GroupID(n % groups), Entries: []raftlog.Entry{entry}})
			n++
			if n%(truncateBytes/size) == 0 {
				check(s.truncate(uint64(n / groups)))
			}
		}
		began := time.Now()
		check(s.write(updates))
		waits = append(waits, time.Since(began))
	}
	var usage syscall.Rusage
	check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	slices.Sort(waits)
	fmt.Printf("%s: %.0f MB per CPU-second, %.2f bytes written per byte, max RSS %d, batch p50 %v, p99 %v\n", os.Args[1],
		float64(total)/time.Duration(usage.Utime.Nano()+usage.Stime.Nano()).Seconds(), float64(fs.bytes.Load())/float64(total*1e6),
		usage.Maxrss, waits[len(waits)/2].Round(10*time.Microsecond), waits[len(waits)*99/100].Round(10*time.Microsecond))
}
