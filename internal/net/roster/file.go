package roster

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/model/cluster"
)

// File is the name of the Record in a node's directory. The file is
//
//	magic "SLR1" | the Record in MessagePack | xxhash of all before, little-endian u64
const (
	File      = "runs"
	fileMagic = "SLR1"
)

const (
	// savePause lets the runs of nodes that start together share a save.
	savePause = time.Second
	// settleLimit keeps a stalled disk from cutting its node off.
	settleLimit = time.Second
)

// ErrDamaged is wrapped by the error for a file that is not as it was written.
var ErrDamaged = errors.New("damaged list of runs")

// Write durably replaces the file at path.
func Write(fs vfs.FS, path string, record *Record) error {
	data, _ := record.MarshalMsg([]byte(fileMagic)) // the generated code cannot fail
	return durable.WriteFile(fs, path, binary.LittleEndian.AppendUint64(data, xxhash.Sum64(data)))
}

// Read returns what Write wrote.
func Read(fs vfs.FS, path string) (*Record, error) {
	data, err := durable.ReadFile(fs, path)
	if errors.Is(err, syscall.EIO) {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	} else if err != nil {
		return nil, err
	}
	end := len(data) - 8
	if end < len(fileMagic) || string(data[:len(fileMagic)]) != fileMagic || xxhash.Sum64(data[:end]) != binary.LittleEndian.Uint64(data[end:]) {
		return nil, fmt.Errorf("%s: %w", path, ErrDamaged)
	}
	record := new(Record)
	return record, decode(data[len(fileMagic):end], record)
}

// Save returns once the disk has all that the Roster knows.
func (r *Roster) Save() error {
	r.saving.Lock()
	defer r.saving.Unlock()
	record, changes := r.unsaved()
	if record == nil {
		return nil
	}
	if err := r.cfg.Save(record); err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.saved = changes
	return nil
}

// unsaved returns nil if there is nothing to save. That includes a directory that has never had a run.
func (r *Roster) unsaved() (_ *Record, changes uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.due = false
	if r.saved == r.changes || r.closed || r.own.Node == 0 {
		return nil, 0
	}
	record := &Record{ClusterID: r.clusterID, Own: r.own}
	for _, m := range r.members {
		if m.highest.Node != 0 {
			record.Highest = append(record.Highest, m.highest)
		}
	}
	slices.SortFunc(record.Highest, func(a, b Run) int { return cmp.Compare(a.Node, b.Node) })
	return record, r.changes
}

// saveSoon needs r.mu.
func (r *Roster) saveSoon() {
	if !r.due {
		r.due = true
		time.AfterFunc(savePause, func() { _ = r.Save() }) // the next save tries again
	}
}

// settle waits until the disk has a member's highest run, so that those before it stay fenced after a restart. If the disk
// fails or stalls it gives up. The disk is then as good as an old one, which the fellows' introductions make up for.
func (r *Roster) settle(id cluster.NodeID) {
	r.mu.Lock()
	settled := r.member(id).change <= r.saved
	r.mu.Unlock()
	if settled {
		return
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		_ = r.Save() // see above
	}()
	select {
	case <-done:
	case <-time.After(settleLimit):
	}
}

// Close ends the saves, once the disk has any run that has outranked the own one.
func (r *Roster) Close() {
	r.settle(r.Own().Node)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.closed = true
}
