package home

import (
	"encoding/json"
	"errors"
	"math"
	"strconv"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/model/cluster"
)

// Uptimes carries the time of a sole voter's expiry from one process to the next, while the machine stays up.
// The zero value carries nothing.
type Uptimes struct {
	// Read names the machine's present boot, and says how long that has lasted. The name is empty if it cannot tell.
	Read func() (boot string, uptime time.Duration)
	FS   vfs.FS
	Dir  string // has a file for each group
}

// uptimeNote says that a group's time for expiry had come to Time by some moment of a boot.
type uptimeNote struct {
	Boot    string
	Uptime  time.Duration
	Time    int64
	Reached int64 // the log's time then. A log that has another was written since, perhaps by a clock that was set back
}

func (u Uptimes) read() (string, time.Duration) {
	if u.Read == nil {
		return "", 0
	}
	return u.Read()
}

func (u Uptimes) path(group cluster.GroupID) string {
	return u.FS.PathJoin(u.Dir, strconv.Itoa(int(group)))
}

func (u Uptimes) note(group cluster.GroupID, now, reached int64) error {
	boot, uptime := u.read()
	if boot == "" || reached == math.MinInt64 {
		return nil
	}
	return u.save(u.path(group), uptimeNote{boot, uptime, now, reached})
}

// save syncs nothing, as a node can do without any of these files.
func (u Uptimes) save(path string, note any) error {
	if err := u.FS.MkdirAll(u.Dir, 0o750); err != nil {
		return err
	}
	file, err := u.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(file).Encode(note), file.Close())
}

func (u Uptimes) load(path string, note any) bool {
	data, err := durable.ReadFile(u.FS, path)
	return err == nil && json.Unmarshal(data, note) == nil
}

// advance adds to the log's time what is known to have passed since.
func (u Uptimes) advance(group cluster.GroupID, reached int64) int64 {
	boot, uptime := u.read()
	if boot == "" {
		return reached
	}
	var note uptimeNote
	if !u.load(u.path(group), &note) || note.Boot != boot || note.Reached != reached {
		return reached
	}
	return max(reached, note.Time+int64(uptime-note.Uptime))
}
