package offload

import (
	"slices"
	"time"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/state"
)

const (
	// clockSlack keeps leaders whose clocks differ from moving a window to and fro.
	clockSlack = time.Hour
	// One job moves at most this many files or bytes, so that little work is lost with a leader.
	jobFiles, jobBytes = 64, 256 << 20
)

// belongs returns the store that a slice should be in, or zero for its holders.
func belongs(t *cluster.Topology, f state.FileInfo, now int64) uint64 {
	if f.Ref.Offloaded() {
		now += int64(clockSlack)
	}
	if t.Offloads(f.Span().Last(), now) {
		return t.Offload.To
	}
	return 0
}

// nextJob returns some slices that should go to one place now. It leaves those of unsettled windows, which merges may soon
// replace, unless they have been rewritten from a window in the store: a delete could otherwise bring all of that to the disks.
func nextJob(t *cluster.Topology, files []state.FileInfo, unsettled []cluster.Span, now int64) (job []state.FileInfo, to uint64) {
	begun := map[cluster.Span]bool{}
	for _, f := range files {
		if f.Ref.Offloaded() {
			begun[f.Span()] = true
		}
	}
	var bytes int64
	for _, f := range files {
		place := belongs(t, f, now)
		if !f.Live || place == f.Ref.StoreID() || len(job) > 0 && place != to {
			continue
		}
		rewritten := begun[f.Span()] && f.From != f.Added && f.Ref.Stage == cluster.Finished
		if _, waits := slices.BinarySearchFunc(unsettled, f.Span(), cluster.CompareSpans); waits && !f.Ref.Offloaded() && !rewritten {
			continue
		}
		if job, to, bytes = append(job, f), place, bytes+f.Ref.Size; len(job) == jobFiles || bytes >= jobBytes {
			break
		}
	}
	return job, to
}

// count adds a group's slices.
func (p *Progress) count(t *cluster.Topology, files []state.FileInfo, now int64) {
	for _, f := range files {
		if f.Ref.Offloaded() && !slices.Contains(p.Stores, f.Ref.StoreID()) {
			p.Stores = append(p.Stores, f.Ref.StoreID())
		}
		if !f.Live {
			if f.Ref.Offloaded() && f.Ref.StoreID() != t.Offload.Without(0).To { // old snapshots still need a store that is being left
				p.Leftovers++
			}
			continue
		}
		if f.Ref.Offloaded() {
			p.Files, p.Bytes = p.Files+1, p.Bytes+f.Ref.Size
		}
		switch belongs(t, f, now) {
		case f.Ref.StoreID():
		case 0:
			p.RecalledFiles, p.RecalledBytes = p.RecalledFiles+1, p.RecalledBytes+f.Ref.Size
		default:
			p.DueFiles, p.DueBytes = p.DueFiles+1, p.DueBytes+f.Ref.Size
		}
	}
}

func (p *Progress) add(more *Progress) {
	p.Files, p.Bytes = p.Files+more.Files, p.Bytes+more.Bytes
	p.DueFiles, p.DueBytes = p.DueFiles+more.DueFiles, p.DueBytes+more.DueBytes
	p.RecalledFiles, p.RecalledBytes = p.RecalledFiles+more.RecalledFiles, p.RecalledBytes+more.RecalledBytes
	p.Leftovers += more.Leftovers
	p.CacheBytes, p.CacheHits, p.CacheMisses = p.CacheBytes+more.CacheBytes, p.CacheHits+more.CacheHits, p.CacheMisses+more.CacheMisses
	p.Stores = slices.Compact(slices.Sorted(slices.Values(append(p.Stores, more.Stores...))))
	p.Troubles = append(p.Troubles, more.Troubles...)
	p.Moved = append(p.Moved, more.Moved...)
}
