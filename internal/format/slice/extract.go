package slice

import "github.com/shardline/shardline/internal/base/vector"

// Extract returns a file that has only this run, or nil if the run is longer than maxBytes.
// It decodes nothing, so a damaged unit is as damaged in the new file, and fails when it is read there.
func (r *Run) Extract(maxBytes int) ([]byte, error) {
	data := r.file.data
	table := data[r.table:][:(r.units()+1)*offsetSize]
	from := uint40(table)
	if from < headerSize || from >= r.table {
		return nil, damaged("table", r.table)
	}
	if r.table-from > maxBytes {
		return nil, nil
	}
	readAhead(data, from, r.table)
	b := Builder{run: *r}
	b.data = make([]byte, headerSize, headerSize+r.table-from+len(table)+idSize+entrySize+vector.Overread)
	b.data = append(b.data, data[from:r.table]...)
	for ; len(table) > 0; table = table[offsetSize:] {
		b.data = appendUint40(b.data, uint40(table)-from+headerSize)
	}
	b.addEntry(r.table - from + headerSize)
	b.run = Run{}
	return b.Finish(), nil
}
