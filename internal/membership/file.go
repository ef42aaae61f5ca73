package membership

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/cluster"
)

// runsFile is the name of the record in a node's directory. The file is
//
//	magic "SLR1" | the record in MessagePack | xxhash of all before, little-endian u64
const (
	runsFile  = "runs"
	fileMagic = "SLR1"
)

const (
	// savePause lets the runs of nodes that start together share a save.
	savePause = time.Second
	// settleLimit keeps a stalled disk from cutting its node off.
	settleLimit = time.Second
)

var errDamaged = errors.New("damaged list of runs")

// writeRecord durably replaces the file at path.
func writeRecord(fs vfs.FS, path string, r *record) error {
	data, _ := r.MarshalMsg([]byte(fileMagic)) // the generated code cannot fail
	return durable.WriteFile(fs, path, binary.LittleEndian.AppendUint64(data, xxhash.Sum64(data)))
}

func readRecord(fs vfs.FS, path string) (*record, error) {
	data, err := durable.ReadFile(fs, path)
	if errors.Is(err, syscall.EIO) {
		return nil, fmt.Errorf("%w: %w", errDamaged, err)
	} else if err != nil {
		return nil, err
	}
	end := len(data) - 8
	if end < len(fileMagic) || string(data[:len(fileMagic)]) != fileMagic || xxhash.Sum64(data[:end]) != binary.LittleEndian.Uint64(data[end:]) {
		return nil, fmt.Errorf("%s: %w", path, errDamaged)
	}
	r := new(record)
	return r, decode(data[len(fileMagic):end], r)
}

// save returns once the disk has all that the roster knows.
func (r *roster) save() error {
	_ = r.saving.Acquire(context.Background(), r.rt) // that context never ends
	defer r.saving.Release()
	unsaved, changes := r.unsaved()
	if unsaved == nil {
		return nil
	}
	if err := r.write(unsaved); err != nil {
		return err
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.saved = changes
	return nil
}

// unsaved returns nil if there is nothing to save. That includes a directory that has never had a run.
func (r *roster) unsaved() (_ *record, changes uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.due = false
	if r.saved == r.changes || r.closed || r.own.Node == 0 {
		return nil, 0
	}
	all := &record{ClusterID: r.clusterID, Own: r.own, Site: r.site, WasAlone: r.wasAlone}
	for _, p := range r.sorted() {
		if p.highest.Node != 0 {
			all.Highest = append(all.Highest, p.highest)
		}
	}
	return all, r.changes
}

// saveSoon needs r.mu.
func (r *roster) saveSoon() {
	if !r.due {
		r.due = true
		r.rt.Go(func() {
			_ = sched.Sleep(context.Background(), r.rt, savePause)
			_ = r.save() // the next save tries again
		})
	}
}

// settle waits until the disk has a member's highest run, so that those before it stay displaced after a restart. If the disk
// fails or stalls it gives up. The disk is then as good as an old one, which the fellows' introductions make up for.
func (r *roster) settle(id cluster.NodeID) {
	r.mu.Lock()
	settled := r.peer(id).change <= r.saved
	r.mu.Unlock()
	if settled {
		return
	}
	done := sched.NewSignal()
	r.rt.Go(func() {
		_ = r.save() // see above
		done.Notify()
	})
	_ = r.rt.Wait(context.Background(), done, settleLimit)
}

// close ends the saves, once the disk has any run that has outranked the own one.
func (r *roster) close() {
	own, _ := r.last()
	r.settle(own.Node)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.closed = true
}
