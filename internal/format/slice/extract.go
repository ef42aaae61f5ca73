package slice

import (
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/base/vector"
)

// Extract returns a file that has only this run, or nil if the run is longer than maxBytes.
// It decodes nothing, so a damaged unit is as damaged in the new file, and fails when it is read there.
func (r *Run) Extract(maxBytes int) ([]byte, error) {
	from, err := r.start()
	if err != nil || r.table-from+r.clock.size() > maxBytes {
		return nil, err
	}
	var b Builder
	b.Grow(r.extractedBytes(from))
	if err := b.Copy(r, nil); err != nil {
		return nil, err
	}
	return b.Finish(), nil
}

// ExtractedBytes returns the size of the file that Extract makes.
func (r *Run) ExtractedBytes() (int, error) {
	from, err := r.start()
	return r.extractedBytes(from), err
}

func (r *Run) extractedBytes(from int) int {
	size := r.table - from + (r.units()+1)*offsetSize + idSize + r.file.entrySize() + vector.Overread
	if r.HasTier() {
		size += tierSize
	}
	if r.SharesClock() {
		size += r.clock.size() + clockPartSize
	}
	return size
}

// Verify reads all of the file, and compares it with the xxhash that it was stored under.
func (f *File) Verify(checksum uint64) error {
	sum := xxhash.New()
	if err := f.each(0, f.size, f.size, Points, func(b []byte) { _, _ = sum.Write(b) }); err != nil { // Write never fails
		return err
	}
	if sum.Sum64() != checksum {
		return fmt.Errorf("%w: its checksum is %x, want %x", ErrDamaged, sum.Sum64(), checksum)
	}
	return nil
}

// start returns the offset of the run's first byte.
func (r *Run) start() (int, error) {
	if r.HasTier() {
		return r.tier.start(), nil
	}
	table, err := r.file.bytes(r.table, r.table+offsetSize, 0, Summary)
	if err != nil {
		return 0, err
	}
	if uint40(table) >= r.table {
		return 0, damaged("table", r.table)
	}
	return uint40(table), nil
}

// Copy adds a run as it is, with its part of a clock, after all with lower IDs. If it has no tier it may be given one.
// After an error the Builder is of no use.
func (b *Builder) Copy(r *Run, t *Tier) error {
	b.endRun()
	if r.file.version >= Version4 {
		b.Format = Version4
	}
	if b.Salt == 0 && len(b.ids) == 0 {
		b.Salt = r.file.salt
	} else if b.Salt == 0 && r.salt != 0 {
		return fmt.Errorf("a run of version %d cannot be copied to a file of an earlier one", Version5)
	}
	if r.SharesClock() {
		if err := b.sharer.copyClock(r, len(b.ids)/idSize); err != nil {
			return err
		}
	}
	return b.copyUnits(r, t)
}

func (b *Builder) copyUnits(r *Run, t *Tier) error {
	from, err := r.start()
	if err != nil {
		return err
	}
	tableSize := (r.units() + 1) * offsetSize
	b.run = *r
	b.reserve(t.Size() + r.table - from + tableSize + idSize + entrySizeOf(b.Salt) + vector.Overread)
	if t != nil {
		b.run.tier = t.tier
		b.run.tier.shift(len(b.data))
		b.data = buffers.Append(b.data, t.data)
	}
	by := len(b.data) - from
	if r.HasTier() {
		b.run.tier.shift(by)
	}
	if err := r.file.each(from, r.table+tableSize, 0, Points, func(piece []byte) { b.data = buffers.Append(b.data, piece) }); err != nil {
		return err
	}
	for table := b.data[r.table+by:]; len(table) > 0; table = table[offsetSize:] {
		appendUint40(table[:0], uint40(table)+by)
	}
	b.addEntry(r.table + by)
	b.run = Run{id: r.id}
	return nil
}
