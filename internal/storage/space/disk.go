// Package space keeps a node's disk from filling, so that reads, expiry and administration always have space.
//
// Each kind of growth stops at a line of its own:
//
//	free space   Plenty
//	  ^         ---------- backfill stops; checkpoints come early
//	  |          Tight      one reserve, in the middle of which merges stop
//	  |         ---------- writes are refused; purges and new copies stop
//	  |          Full       half a reserve, for purges and the statistics that expiry waits for, and space to seal what was acknowledged
//	  |         ---------- seals stop
//	  0                     half a reserve for the log, and space for checkpoints
package space

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/dustin/go-humanize"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/model/cluster"
)

// Level says how short of space a disk is.
type Level uint8

// The package's comment says what stops at each level.
const (
	Plenty Level = iota
	Tight
	Full
)

// Use is what a new slice file is for.
type Use uint8

// The uses.
const (
	Seal     Use = iota // points that were acknowledged
	Purge               // it takes space now, and gives more back when the floor has passed
	Copy                // of a file that other nodes have
	Backfill            // points that can still be refused
	Merge               // it gives back only about what it takes
)

// The default reserve is a twentieth of the disk, within these bounds.
const (
	minReserve = 16 << 20
	maxReserve = 1 << 30
)

// Promises is the space that a node's replicas will need for what they already have.
type Promises struct{ SealBytes, CheckpointBytes int64 }

// Usage is one look at a disk.
type Usage struct {
	Total, Free, Reserve int64
	Promises
}

func (u Usage) fullLine() int64 { return u.Reserve + u.SealBytes + u.CheckpointBytes }

// Spare is how much more the disk can take before it is Full.
func (u Usage) Spare() int64 { return u.Free - u.fullLine() }

// Level returns the disk's level.
func (u Usage) Level() Level {
	switch spare := u.Spare(); {
	case spare < 0:
		return Full
	case spare < u.Reserve:
		return Tight
	}
	return Plenty
}

// line is the free space that a file must leave.
func (u Usage) line(use Use) int64 {
	switch {
	case use == Backfill:
		return u.fullLine() + u.Reserve
	case use == Merge:
		return u.fullLine() + u.Reserve/2
	// Once writes are refused anyway, a purge may dig deeper, as that is how deleted points leave the disk.
	case use == Seal, use == Purge && u.Level() == Full:
		return u.Reserve/2 + u.CheckpointBytes
	}
	return u.fullLine()
}

// Disk is the space in one node's directory. A nil Disk has no limit.
type Disk struct {
	fs      vfs.FS
	dir     string
	name    string
	reserve int64

	mu       locks.Mutex[Disk]
	promises Promises
	taken    int64 // by files that are being written
}

// NewDisk watches the disk under dir, of the node with that name. A reserve of zero is the default.
func NewDisk(fs vfs.FS, dir, name string, reserve int64, metrics prometheus.Registerer) *Disk {
	d := &Disk{fs: fs, dir: dir, name: name, reserve: reserve}
	gauge := func(name, help string, of func(Usage) int64) {
		promauto.With(metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(of(d.Usage())) })
	}
	gauge("shardline_disk_total_bytes", "The size of this node's disk.", func(u Usage) int64 { return u.Total })
	gauge("shardline_disk_free_bytes", "Free space on this node's disk.", func(u Usage) int64 { return u.Free })
	gauge("shardline_disk_reserve_bytes", "The free space below which this node has no space for writes.", Usage.fullLine)
	gauge("shardline_disk_level", "0 with plenty of space, 1 when backfill waits, and 2 when all writes do.",
		func(u Usage) int64 { return int64(u.Level()) })
	return d
}

// Promise replaces the space that is set aside beside the reserve.
func (d *Disk) Promise(p Promises) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.promises = p
}

// Usage looks at the disk. One that cannot tell its size counts as endless, and fails when it is written.
func (d *Disk) Usage() Usage {
	u := d.look()
	d.mu.Lock()
	defer d.mu.Unlock()
	u.Free, u.Promises = u.Free-d.taken, d.promises
	return u
}

func (d *Disk) look() Usage {
	const endless = 1 << 60
	u := Usage{Total: endless, Free: endless, Reserve: d.reserve}
	if usage, err := d.fs.GetDiskUsage(d.dir); err == nil && usage.TotalBytes > 0 {
		u.Total, u.Free = int64(min(usage.TotalBytes, endless)), int64(min(usage.AvailBytes, endless))
	}
	if u.Reserve == 0 {
		u.Reserve = min(max(u.Total/20, minReserve), maxReserve)
	}
	return u
}

// Check fails if Take would.
func (d *Disk) Check(bytes int64, use Use) error {
	if d == nil {
		return nil
	}
	if u := d.Usage(); u.Free-bytes < u.line(use) {
		return nearlyFull(d.name, u.Free)
	}
	return nil
}

// Take sets space aside for a file, until release is called after the file is written or given up.
func (d *Disk) Take(bytes int64, use Use) (release func(), err error) {
	if d == nil {
		return func() {}, nil
	}
	u := d.look()
	d.mu.Lock()
	defer d.mu.Unlock()
	u.Free, u.Promises = u.Free-d.taken, d.promises
	if u.Free-bytes < u.line(use) {
		return nil, nearlyFull(d.name, u.Free)
	}
	d.taken += bytes
	return func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.taken -= bytes
	}, nil
}

func nearlyFull(node string, free int64) error {
	return cluster.Errorf(cluster.Overloaded, "the disk of %s is nearly full, with %s free", node, humanize.IBytes(uint64(max(free, 0))))
}
