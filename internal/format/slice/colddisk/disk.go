// Package colddisk is a slice.Source for tests. It grants no more than that interface promises.
package colddisk

import (
	"fmt"
	"slices"

	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/slice"
)

// Disk hands out one page at a time, in a buffer that the next call spoils.
type Disk struct {
	// Prompt makes Ahead read at once. Otherwise it does nothing.
	Prompt bool
	// Churning is the opposite of Lasts.
	Churning bool
	// Dearer is how many bytes a read costs more than on a disk.
	Dearer int
	// Reads and Bytes count what was not cached.
	Reads, Bytes int

	data    []byte
	page    int
	cached  []bool
	buffers [2][]byte
	lent    []byte
}

// New returns a Disk with nothing cached.
func New(data []byte, pageBytes int) *Disk {
	d := &Disk{data: data, page: pageBytes, cached: make([]bool, (len(data)+pageBytes-1)/pageBytes)}
	for k := range d.buffers {
		d.buffers[k] = slices.Repeat([]byte{0xa5}, pageBytes+vector.Overread)
	}
	return d
}

// SetCached evicts the file, or loads all of it.
func (d *Disk) SetCached(cached bool) {
	for k := range d.cached {
		d.cached[k] = cached
	}
}

// Read implements slice.Source.
func (d *Disk) Read(from, to, _ int, _ slice.Kind) ([]byte, error) {
	if to > len(d.data) {
		panic(fmt.Sprint("a read up to ", to, " in a file of ", len(d.data)))
	}
	d.load(from, max(to, from+1))
	return d.Peek(from), nil
}

// Peek implements slice.Source.
func (d *Disk) Peek(from int) []byte {
	clear(d.lent)
	d.lent, d.buffers[0], d.buffers[1] = nil, d.buffers[1], d.buffers[0]
	if page := from / d.page; d.cached[page] {
		d.lent = append(d.buffers[0][:0], d.data[from:min((page+1)*d.page, len(d.data))]...)
	}
	return d.lent
}

// Ahead implements slice.Source.
func (d *Disk) Ahead(from, to int, _ slice.Kind) {
	if from < 0 || from > len(d.data) {
		panic(fmt.Sprint("a read ahead from ", from, " in a file of ", len(d.data)))
	}
	if d.Prompt {
		d.load(from, min(to, len(d.data)))
	}
}

// Lasts implements slice.Source.
func (d *Disk) Lasts() bool { return !d.Churning }

// Price implements slice.Source.
func (d *Disk) Price() int { return slice.DiskPrice + d.Dearer }

func (d *Disk) load(from, to int) {
	before := d.Bytes
	for page := from / d.page; page*d.page < to; page++ {
		if !d.cached[page] {
			d.cached[page], d.Bytes = true, d.Bytes+d.page
		}
	}
	if d.Bytes > before {
		d.Reads++
	}
}
