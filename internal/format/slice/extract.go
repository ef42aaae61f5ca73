package slice

import "github.com/shardline/shardline/internal/base/vector"

// Extract returns a file that has only this run, or nil if the run is longer than maxBytes.
// It decodes nothing, so a damaged unit is as damaged in the new file, and fails when it is read there.
func (r *Run) Extract(maxBytes int) ([]byte, error) {
	size := (r.units() + 1) * offsetSize
	table, err := r.file.bytes(r.table, r.table+size, 0)
	if err != nil {
		return nil, err
	}
	table = table[:size]
	from := uint40(table)
	if from < headerSize || from >= r.table {
		return nil, damaged("table", r.table)
	}
	if r.table-from > maxBytes {
		return nil, nil
	}
	units, err := r.file.bytes(from, r.table, 0)
	if err != nil {
		return nil, err
	}
	b := Builder{run: *r}
	b.data = make([]byte, headerSize, headerSize+r.table-from+len(table)+idSize+entrySize+vector.Overread)
	b.data = append(b.data, units[:r.table-from]...)
	for ; len(table) > 0; table = table[offsetSize:] {
		b.data = appendUint40(b.data, uint40(table)-from+headerSize)
	}
	b.addEntry(r.table - from + headerSize)
	b.run = Run{}
	return b.Finish(), nil
}
