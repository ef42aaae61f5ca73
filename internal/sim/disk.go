package sim

import (
	"bytes"
	"maps"
	"path"
	"slices"
	"time"
)

// Disk is a file system that outlives processes, and loses what was not synced when the power fails.
type Disk struct {
	// A sync takes from MinSync to MaxSync, and none ends before StallUntil.
	MinSync, MaxSync, StallUntil time.Duration
	// Full makes writes fail, perhaps half done. Failing makes syncs fail.
	Full, Failing bool
	// Capacity, if set, is how many bytes the files may have together.
	Capacity int64
	// Reads is how ReadAt behaves for slice files.
	Reads Reads
	// LogRead is how long each ReadAt of a log segment takes.
	LogRead time.Duration
	// OnOpen, if set, sees the path of each file that is opened or created, and may make that fail.
	OnOpen func(path string) error
	// OnSync, if set, sees the path of each sync before it takes effect.
	OnSync func(path string)

	world *World
	root  *inode
}

// inode is a file, or a directory if entries is set.
type inode struct {
	data    []byte
	synced  int // bytes of data
	written time.Duration
	// replaced has the bytes that writes have replaced since the last sync, oldest first. So many have been synced before.
	replaced []replacement
	settled  int

	entries, syncedEntries map[string]*inode
}

// replacement is what a part of one sector held.
type replacement struct {
	offset int
	old    []byte
}

const sectorBytes = 512

// noteReplaced must come before data is written at an offset.
func (n *inode) noteReplaced(data []byte, offset int) {
	for at, end := offset, min(offset+len(data), n.synced); at < end; {
		old := n.data[at:min(end, at-at%sectorBytes+sectorBytes)]
		if !bytes.Equal(old, data[at-offset:][:len(old)]) {
			n.replaced = append(n.replaced, replacement{at, bytes.Clone(old)})
		}
		at += len(old)
	}
}

// loseReplacements takes each sector back to how it was at some moment since the last sync.
func (d *Disk) loseReplacements(n *inode) {
	if len(n.replaced) == 0 {
		return
	}
	lost, kept := []float64{0, 0.1, 0.5, 1}[d.world.Rand.IntN(4)], map[int]bool{}
	for _, r := range slices.Backward(n.replaced) {
		if sector := r.offset / sectorBytes; kept[sector] || !d.world.Chance(lost) {
			kept[sector] = true
		} else if r.offset < len(n.data) {
			copy(n.data[r.offset:], r.old)
		}
	}
	n.settled, n.replaced = n.settled+len(n.replaced), nil
}

func newDirectory() *inode {
	return &inode{entries: map[string]*inode{}, syncedEntries: map[string]*inode{}}
}

// NewDisk returns an empty disk.
func (w *World) NewDisk() *Disk {
	reads := Reads{Each: time.Second / 16_000, BytesPerSecond: 500 << 20, Latency: 300 * time.Microsecond}
	return &Disk{MinSync: 100 * time.Microsecond, MaxSync: 2 * time.Millisecond, Reads: reads, world: w, root: newDirectory()}
}

// LosePower drops a random part of what was not synced. No process may be using the disk.
func (d *Disk) LosePower() { d.losePower(d.root) }

func (d *Disk) losePower(n *inode) {
	w := d.world
	if n.entries == nil {
		d.loseReplacements(n)
		if tail := len(n.data) - n.synced; tail > 0 {
			n.data = n.data[:n.synced+[]int{0, 0, tail, w.Rand.IntN(tail)}[w.Rand.IntN(4)]]
			if kept := n.data[n.synced:]; len(kept) > 0 && w.Chance(0.3) {
				hole := kept[w.Rand.IntN(len(kept)):] // later sectors reached the disk, and this one did not
				clear(hole[:min(len(hole), 512)])
			}
		}
		n.synced = len(n.data)
		return
	}
	names := slices.AppendSeq(slices.Collect(maps.Keys(n.entries)), maps.Keys(n.syncedEntries))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if old := n.syncedEntries[name]; old != n.entries[name] && w.Chance(0.6) {
			n.entries[name] = old
			if old == nil {
				delete(n.entries, name)
			}
		}
		if child := n.entries[name]; child != nil {
			d.losePower(child)
			n.entries[name] = child.clone() // half a rename leaves two names for it
		}
	}
	n.syncedEntries = maps.Clone(n.entries)
}

// clone returns a copy in which all is synced.
func (n *inode) clone() *inode {
	if n.entries == nil {
		return &inode{data: bytes.Clone(n.data), synced: len(n.data), written: n.written}
	}
	c := newDirectory()
	for name, child := range n.entries {
		c.entries[name] = child.clone()
	}
	c.syncedEntries = maps.Clone(c.entries)
	return c
}

// Copy returns a disk with the same files, like a backup.
func (d *Disk) Copy() *Disk {
	c := d.world.NewDisk()
	c.root = d.root.clone()
	return c
}

// Used returns the bytes in all files.
func (d *Disk) Used() int64 { return d.root.size() }

func (n *inode) size() int64 {
	size := int64(len(n.data))
	for _, child := range n.entries {
		size += child.size()
	}
	return size
}

// Files returns the paths of all files, sorted.
func (d *Disk) Files() (paths []string) {
	var walk func(dir string, n *inode)
	walk = func(dir string, n *inode) {
		for name, child := range n.entries {
			if child.entries == nil {
				paths = append(paths, path.Join(dir, name))
			}
			walk(path.Join(dir, name), child)
		}
	}
	walk("/", d.root)
	slices.Sort(paths)
	return paths
}

// Damage flips a bit of a file, zeroes a stretch of it, cuts it short or deletes it. Like rot, it leaves the file's time alone.
func (d *Disk) Damage(file string) {
	w, n := d.world, d.find(file)
	if n == nil || len(n.data) == 0 {
		return
	}
	switch at := w.Rand.IntN(len(n.data)); w.Rand.IntN(6) {
	case 0:
		clear(n.data[at:min(at+512, len(n.data))])
	case 1:
		n.data, n.synced = n.data[:at], min(n.synced, at)
	case 2:
		dir := d.find(path.Dir(file))
		delete(dir.entries, path.Base(file))
		delete(dir.syncedEntries, path.Base(file))
	default:
		n.data[at] ^= 1 << w.Rand.IntN(8)
	}
}

// Rot flips the first bit of a file, and leaves its time alone.
func (d *Disk) Rot(file string) { d.find(file).data[0] ^= 1 }
