// Package slice is the immutable file that holds a home group's points for one window of time.
//
// A file has a run for each series. A run is made of small units, each with its own checksum: leaves
// hold the points, pages hold a pyramid of summaries over the leaves, and each page has a unit of exact
// sums. docs/internals/slice-format.md draws the bytes.
package slice

import (
	"encoding/binary"
	"errors"
	"fmt"
	"sort"

	"github.com/shardline/shardline/internal/base/vector"
)

// ErrDamaged is wrapped by every error that comes from bad bytes in a file.
var ErrDamaged = errors.New("damaged slice file")

const (
	magic = "SHSL"
	// Version is the format that is written unless another is asked for. Version 1 is only read. It has no tiers, and a
	// header in place of the footer.
	Version = 2
	// textVersion is that of a file with a run of text, and is otherwise the same.
	textVersion = 3
	// Version4 has clocks, polynomials and links. It needs cluster.Version7.
	Version4 = 4
	// Version5 is that with a salt in its checksums, so that no other file's bytes pass for its own. It needs cluster.Version8.
	Version5 = 5

	headerSize = 20 // magic, version, run count, directory offset, checksum
	footerSize = 24 // the same with a count of tiers
	idSize     = 4
	entrySize  = 31 // table offset, point count, first time, last time, flags, checksum
	flagsAt    = 26
	saltSize   = 2 // in Version5, before the footer and before each entry's checksum
	offsetSize = 5
	crcSize    = 4

	usualPointSize = 3
	maxUnitSize    = 128 << 10 // over three times the largest page

	flagEven = 1 // the run's times are evenly spaced
	flagTier = 2 // the run has a record of its tier
	flagText = 4 // the run is of text
	flagRows = 8 // the run has a record of its part of a clock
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
	data        []byte // the whole file, unless it has a Source
	src         Source
	joined      []byte // see join
	size        int
	version     int
	salt        uint16 // zero before Version5
	runs, tiers int
	clockParts  int
	directory   int // the offset of the runs' IDs, which their entries follow
}

// Open checks a file's footer or header in constant time. Other bytes are checked when they are read.
func Open(data []byte) (*File, error) { return open(&File{data: data, size: len(data)}) }

// OpenFrom is Open for a file of some size that may not be in memory.
func OpenFrom(src Source, size int) (*File, error) {
	OpenAhead(src, size)
	return open(&File{src: src, size: size})
}

func open(f *File) (*File, error) {
	label, err := f.label()
	if err != nil {
		return nil, err
	}
	f.version, f.runs, f.directory = int(le.Uint16(label[4:])), uint40(label[6:]), uint40(label[11:])
	if f.version > Version5 || (f.version > 1) != (len(label) == footerSize) {
		return nil, fmt.Errorf("slice file has format version %d, and this program reads up to version %d", f.version, Version5)
	}
	if f.version > 1 {
		f.tiers = int(le.Uint32(label[16:]))
	}
	if f.version == Version5 { // each entry's checksum covers it
		b, err := f.bytes(f.size-footerSize-saltSize, f.size-footerSize, 0, Summary)
		if err != nil {
			return nil, err
		}
		f.salt = le.Uint16(b)
	}
	if f.version >= Version4 {
		f.clockParts = max(0, f.size-vector.Overread-f.clockPartsAt()) / clockPartSize
	}
	if want := f.clockPartsAt() + f.clockParts*clockPartSize + vector.Overread; f.size != want {
		return nil, fmt.Errorf("%w: %d bytes long, want %d", ErrDamaged, f.size, want)
	}
	return f, nil
}

// clockPartsAt returns the offset of the records that end the directory.
func (f *File) clockPartsAt() int { return f.tiersAt() + f.tiers*tierSize }

func (f *File) tiersAt() int { return f.directory + f.runs*(idSize+f.entrySize()) }

func (f *File) entrySize() int { return entrySizeOf(f.salt) }

func entrySizeOf(fileSalt uint16) int {
	if fileSalt == 0 {
		return entrySize
	}
	return entrySize + saltSize
}

// saltOfEntry returns that of its run.
func saltOfEntry(entry []byte, fileSalt uint16) uint16 {
	if fileSalt == 0 {
		return 0
	}
	return le.Uint16(entry[flagsAt+1:])
}

// OpenAhead starts the read that OpenFrom needs. A usual directory comes in with the footer.
func OpenAhead(src Source, size int) {
	src.Ahead(max(0, size-src.Price()/5), size, Summary)
}

// label returns the footer or, if the file has none, the header.
func (f *File) label() ([]byte, error) {
	if f.size < vector.Overread {
		return nil, damaged("footer", 0)
	}
	at, size := f.size-footerSize, footerSize
	b, err := f.bytes(at, f.size, 0, Summary)
	if err == nil && string(b[:len(magic)]) != magic {
		at, size = 0, headerSize
		b, err = f.bytes(0, size, 0, Summary)
	}
	if err != nil {
		return nil, err
	}
	if string(b[:len(magic)]) != magic || !checksumOK(b[:size], 0) {
		return nil, damaged("header or footer", at)
	}
	return b[:size], nil
}

// Version returns the file's format.
func (f *File) Version() int { return f.version }

// CheckSalt fails if the file is not the one that was built with a salt. Zero is unknown.
func (f *File) CheckSalt(want uint16) error {
	if want != 0 && f.salt != want {
		return fmt.Errorf("%w: its salt is %d, want %d", ErrDamaged, f.salt, want)
	}
	return nil
}

// Len returns the number of runs.
func (f *File) Len() int { return f.runs }

// RunAt returns the run that has k before it.
func (f *File) RunAt(k int) (Run, error) { return f.entry(k) }

// Run returns the points of a series. A series that the file lacks is an error.
func (f *File) Run(id uint32) (Run, error) {
	if end := f.size - vector.Overread; end-f.directory <= f.Price() && len(f.peek(f.directory, end)) < end-f.directory {
		f.ahead(f.directory, end, Summary)
	}
	k, err := f.search(f.directory, f.runs, idSize, id, int(id))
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

// search returns the place of the first ID that is not below id, among count records of some size that begin with theirs.
// In a large directory each step may be a read, so it first tries around a guess.
func (f *File) search(at, count, size int, id uint32, guess int) (int, error) {
	low, high, near := 0, count, DiskPrice/4/size
	around := [2]int{max(min(guess, count)-near, 0), min(guess+near, count-1)}
	if count*size > DiskPrice {
		f.ahead(at+around[0]*size, at+(around[1]+1)*size, Summary)
	}
	for step := 0; (high-low)*size > DiskPrice; step++ {
		middle := (low + high) / 2
		if step < len(around) && low <= around[step] && around[step] < high {
			middle = around[step]
		}
		b, err := f.bytes(at+middle*size, at+middle*size+idSize, 0, Summary)
		if err != nil {
			return 0, err
		}
		if le.Uint32(b) < id {
			low = middle + 1
		} else {
			high = middle
		}
	}
	if low == high {
		return low, nil
	}
	b, err := f.bytes(at+low*size, at+high*size, 0, Summary)
	if err != nil {
		return 0, err
	}
	return low + sort.Search(high-low, func(k int) bool { return le.Uint32(b[k*size:]) >= id }), nil
}

func (f *File) entry(k int) (Run, error) {
	b, err := f.bytes(f.directory+k*idSize, f.directory+(k+1)*idSize, 0, Summary)
	if err != nil {
		return Run{}, err
	}
	size := f.entrySize()
	id, at := le.Uint32(b), f.directory+f.runs*idSize+k*size
	b, err = f.bytes(at, at+size, 0, Summary)
	if err != nil {
		return Run{}, err
	}
	b = b[:size]
	r := Run{
		file:  f,
		id:    id,
		salt:  saltOfEntry(b, f.salt),
		table: uint40(b),
		n:     uint40(b[5:]),
		first: int64(le.Uint64(b[10:])),
		last:  int64(le.Uint64(b[18:])),
		even:  b[flagsAt]&flagEven != 0,
		text:  b[flagsAt]&flagText != 0,
	}
	if !checksumOK(b, uint32(keyOf(id, f.salt))) || r.n == 0 || r.first > r.last || uint64(r.last-r.first) < uint64(r.n-1) ||
		r.table+(r.units()+1)*offsetSize > f.directory {
		return Run{}, damaged("directory entry", at)
	}
	flags := b[flagsAt]
	r.key = keyOf(id, r.salt)
	if flags&flagTier != 0 {
		err = f.findTier(&r, k)
		r.from = r.tier.leaves
	} else if k > 0 {
		r.from = max(0, r.table-usualPointSize*r.n)
		if b := f.peek(at-size, at); len(b) == size { // it begins where the run before it ends
			before := Run{table: uint40(b), n: uint40(b[offsetSize:]), text: b[flagsAt]&flagText != 0}
			r.from = min(before.table+(before.units()+1)*offsetSize, r.table)
		}
	}
	if err == nil && flags&flagRows != 0 {
		err = f.findClockPart(&r, k)
	}
	return r, err
}

func (f *File) findTier(r *Run, place int) error {
	b, at, err := f.record(f.tiersAt(), f.tiers, tierSize, r.id, place)
	if err != nil || b != nil && r.tier.decode(b, r) {
		return err
	}
	return damaged("record of a tier", at)
}

// record returns the one of count records that should be a series', and its offset. It is not checked, and may be nil.
// The series' run has some place in the file.
func (f *File) record(at, count, size int, id uint32, place int) ([]byte, int, error) {
	k, err := f.search(at, count, size, id, int(float64(place)*float64(count)/float64(f.runs)))
	at += k * size
	if err != nil || k == count {
		return nil, at, err
	}
	b, err := f.bytes(at, at+size, 0, Summary)
	if err != nil {
		return nil, at, err
	}
	return b[:size], at, nil
}
