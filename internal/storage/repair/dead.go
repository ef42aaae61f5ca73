package repair

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
)

// A file is dead by its group's log. A sole voter's log may lose its end, and the operator may accept that. The group then
// falls back to an older manifest, which must still find its files.

// keptRetry is how soon a node asks again about files that it keeps for a replica that lags.
const keptRetry = 10 * time.Second

// deadFiles is what a node remembers of one group's dead files from one audit to the next.
type deadFiles struct {
	since map[cluster.FileID]uint64 // an index at which each was dead
	// strays are the files that the manifest did not know when it first named a lost one. It is nil while none is lost.
	strays map[cluster.FileID]bool
}

// noteStrays keeps the files that may have replaced one of which there is no other copy, and which is gone. They would be
// the only copies of its points. Files that die later are not among them, so a lost file does not fill the disk.
func (d *deadFiles) noteStrays(self cluster.NodeID, has manifest.Listing, inventory *Inventory) {
	lost := func(ref cluster.FileRef) bool {
		return slices.Equal(ref.Holders, []cluster.NodeID{self}) && !slices.Contains(has.Damaged, ref.ID)
	}
	if !slices.ContainsFunc(inventory.Missing, lost) {
		d.strays = nil
		return
	}
	if d.strays != nil {
		return
	}
	d.strays = map[cluster.FileID]bool{}
	for _, id := range inventory.Dead {
		d.strays[id] = true
	}
	for _, id := range slices.Concat(has.Sound, has.Damaged) {
		if id.Job > inventory.Applied {
			d.strays[id] = true
		}
	}
}

// sift returns the dead files that may go, and reports whether others wait for a checkpoint. All are dead at commit.
func (d *deadFiles) sift(dead []cluster.FileID, commit uint64, secured func(index uint64) bool) (due []cluster.FileID, waiting bool) {
	since := map[cluster.FileID]uint64{}
	for _, id := range dead {
		if d.strays[id] {
			continue
		}
		index, known := d.since[id]
		if !known {
			index = commit
		}
		if secured(index) {
			due = append(due, id)
		} else {
			since[id] = index
		}
	}
	d.since = since
	return due, len(since) > 0
}

// deletable returns those of an inventory's dead files that may go now, and sees to it that the others are looked at again.
func (a *Auditor) deletable(group cluster.GroupID, has manifest.Listing, inventory *Inventory) []cluster.FileID {
	a.mu.Lock()
	d := a.dead[group] // a group has one audit at a time
	a.mu.Unlock()
	d.noteStrays(a.cfg.Net.Self(), has, inventory)
	for id := range d.strays {
		a.cfg.Store.Keep(id)
	}
	due, waiting := d.sift(inventory.Dead, a.cfg.Host.Status(group).Commit, func(index uint64) bool { return a.cfg.Host.Secure(group, index) })
	a.mu.Lock()
	a.dead[group] = d
	a.mu.Unlock()
	if waiting {
		a.schedule(group, auditRetry)
	} else if inventory.Kept {
		a.schedule(group, keptRetry)
	}
	return due
}
