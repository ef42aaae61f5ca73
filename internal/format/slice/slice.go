// Package slice is the immutable file that holds a home group's points for one window of time.
//
// A file has a run for each series. A run is made of small units, each with its own checksum: leaves
// hold the points, pages hold a pyramid of summaries over the leaves, and each page has a unit of exact
// sums. docs/slice-format.md draws the bytes.
package slice

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sort"

	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/model/cluster"
)

// ErrDamaged is wrapped by every error that comes from bad bytes in a file.
var ErrDamaged = errors.New("damaged slice file")

const (
	magic = "SHSL"
	// Version is the newest format. Version 1 has no tiers, and a header in place of the footer.
	Version = 2

	headerSize = 20 // magic, version, run count, directory offset, checksum
	footerSize = 24 // the same with a count of tiers
	idSize     = 4
	entrySize  = 31 // table offset, point count, first time, last time, flags, checksum
	offsetSize = 5
	crcSize    = 4

	usualPointSize = 3

	flagEven = 1 // the run's times are evenly spaced
	flagTier = 2 // the run has a record of its tier
)

var le = binary.LittleEndian

// appendChecksum appends the checksum of b[from:]. The seed names the bytes, so that whole bytes in the wrong place
// fail too, and the offsets that lead to them need no checksum of their own.
func appendChecksum(b []byte, from int, seed uint32) []byte {
	return le.AppendUint32(b, vector.Checksum(b[from:])^seed)
}

// checksumOK reports whether b ends with the checksum of the rest.
func checksumOK(b []byte, seed uint32) bool {
	body := len(b) - crcSize
	return vector.Checksum(b[:body])^seed == le.Uint32(b[body:])
}

func appendUint40(b []byte, x int) []byte { return append(le.AppendUint32(b, uint32(x)), byte(x>>32)) }
func uint40(b []byte) int                 { return int(b[4])<<32 | int(le.Uint32(b)) }

func damaged(what string, offset int) error {
	return fmt.Errorf("%w: bad %s at offset %d", ErrDamaged, what, offset)
}

// File reads a file in place. Without a Source it is safe for concurrent use.
type File struct {
	data        []byte
	src         Source // nil if all of data is in memory
	version     int
	runs, tiers int
	directory   int // the offset of the runs' IDs, which their entries follow
}

// Open checks a file's footer or header in constant time. Other bytes are checked when they are read.
func Open(data []byte) (*File, error) { return OpenFrom(data, nil) }

// OpenFrom is Open for a file that may not be in memory.
func OpenFrom(data []byte, src Source) (*File, error) {
	f := &File{data: data, src: src}
	label, err := f.label()
	if err != nil {
		return nil, err
	}
	f.version, f.runs, f.directory = int(le.Uint16(label[4:])), uint40(label[6:]), uint40(label[11:])
	if f.version > newestVersion() || (f.version > 1) != (len(label) == footerSize) {
		return nil, fmt.Errorf("slice file has format version %d, and this program reads up to version %d", f.version, newestVersion())
	}
	if f.version > 1 {
		f.tiers = int(le.Uint32(label[16:]))
	}
	if want := f.directory + f.runs*(idSize+entrySize) + f.tiers*tierSize + vector.Overread; len(data) != want {
		return nil, fmt.Errorf("%w: %d bytes long, want %d", ErrDamaged, len(data), want)
	}
	return f, nil
}

// label returns the footer or, if the file has none, the header. A usual directory comes in with the footer.
func (f *File) label() ([]byte, error) {
	const usualDirectory = 6 << 10
	end := len(f.data)
	if end < vector.Overread {
		return nil, damaged("footer", 0)
	}
	if _, err := f.bytes(max(0, end-usualDirectory), end-vector.Overread, 0); err != nil {
		return nil, err
	}
	at, size := end-footerSize, footerSize
	if string(f.data[at:][:len(magic)]) != magic {
		at, size = 0, headerSize
	}
	b, err := f.bytes(at, at+size, 0)
	if err != nil {
		return nil, err
	}
	if string(b[:len(magic)]) != magic || !checksumOK(b[:size], 0) {
		return nil, damaged("header or footer", at)
	}
	return b[:size], nil
}

func newestVersion() int {
	if cluster.NewestVersion < cluster.SliceFormat2 {
		return 1
	}
	return Version
}

// Version returns the file's format.
func (f *File) Version() int { return f.version }

// Len returns the number of runs.
func (f *File) Len() int { return f.runs }

// RunAt returns the run that has k before it.
func (f *File) RunAt(k int) (Run, error) { return f.entry(k) }

// Run returns the points of a series. A series that the file lacks is an error.
func (f *File) Run(id uint32) (Run, error) {
	k, err := f.search(id)
	if err != nil {
		return Run{}, err
	}
	// The search read unchecked IDs. It is right if the two that it ended between are sound.
	for _, near := range [2]int{k, k - 1} {
		if near >= 0 && near < f.runs {
			if run, err := f.entry(near); err != nil || run.id == id {
				return run, err
			}
		}
	}
	return Run{}, fmt.Errorf("slice file has no series %d", id)
}

// search returns the place of the first ID that is not below id. Its neighbours are then in memory.
func (f *File) search(id uint32) (int, error) {
	const oneRead = 32 << 10 // a disk takes about as long for this much as for less
	if end := len(f.data) - vector.Overread; end-f.directory <= oneRead {
		if _, err := f.bytes(f.directory, end, 0); err != nil {
			return 0, err
		}
	}
	low, high := 0, f.runs
	for (high-low)*idSize > oneRead {
		middle := (low + high) / 2
		b, err := f.bytes(f.directory+middle*idSize, f.directory+(middle+1)*idSize, 0)
		if err != nil {
			return 0, err
		}
		if le.Uint32(b) < id {
			low = middle + 1
		} else {
			high = middle
		}
	}
	ids, err := f.bytes(f.directory+low*idSize, f.directory+high*idSize, 0)
	if err != nil {
		return 0, err
	}
	return low + sort.Search(high-low, func(k int) bool { return le.Uint32(ids[k*idSize:]) >= id }), nil
}

func (f *File) entry(k int) (Run, error) {
	at := f.directory + f.runs*idSize + k*entrySize
	b, err := f.bytes(at, at+entrySize, 0)
	if err != nil {
		return Run{}, err
	}
	b = b[:entrySize]
	r := Run{
		file:  f,
		id:    le.Uint32(f.data[f.directory+k*idSize:]),
		table: uint40(b),
		n:     uint40(b[5:]),
		first: int64(le.Uint64(b[10:])),
		last:  int64(le.Uint64(b[18:])),
		even:  b[26]&flagEven != 0,
	}
	if !checksumOK(b, r.id) || r.n == 0 || r.first > r.last || uint64(r.last-r.first) < uint64(r.n-1) ||
		r.table+(r.units()+1)*offsetSize > f.directory {
		return Run{}, damaged("directory entry", at)
	}
	if b[26]&flagTier != 0 {
		err = f.findTier(&r)
		r.from = r.tier.leaves
	} else if k > 0 && f.has(at-entrySize, at) { // it begins where the run before it ends
		before := Run{table: uint40(f.data[at-entrySize:]), n: uint40(f.data[at-entrySize+offsetSize:])}
		r.from = min(before.table+(before.units()+1)*offsetSize, r.table)
	} else if k > 0 {
		r.from = max(0, r.table-usualPointSize*r.n)
	}
	return r, err
}

func (f *File) findTier(r *Run) error {
	at := f.directory + f.runs*(idSize+entrySize)
	tiers, err := f.bytes(at, at+f.tiers*tierSize, 0)
	if err != nil {
		return err
	}
	k := sort.Search(f.tiers, func(k int) bool { return le.Uint32(tiers[k*tierSize:]) >= r.id })
	if k == f.tiers || !r.tier.decode(tiers[k*tierSize:][:tierSize], r) {
		return damaged("record of a tier", at+k*tierSize)
	}
	return nil
}
