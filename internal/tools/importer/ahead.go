package importer

import "errors"

// A block of rows is passed on once it holds about this many bytes, so that it stays in the CPU's cache.
const blockBytes = 256 << 10

// reading is a pass over a table's rows.
type reading func(phase string, visit func(*row) error) error

// block is a run of rows that own their memory.
type block struct {
	rows   []row
	cells  []string
	floats []float64
	bytes  int
}

func (b *block) add(r *row) {
	kept := *r
	b.cells = append(b.cells, r.cells...)
	kept.cells = b.cells[len(b.cells)-len(r.cells):]
	if r.floats != nil {
		b.floats = append(b.floats, r.floats...)
		kept.floats = b.floats[len(b.floats)-len(r.floats):]
	}
	b.rows = append(b.rows, kept)
	for _, cell := range r.cells {
		const stringBytes = 16
		b.bytes += stringBytes + len(cell)
	}
}

var errAbandoned = errors.New("the reading was abandoned")

// ahead returns a reading that decodes the file on another goroutine, a few blocks ahead of visit.
func (read reading) ahead() reading {
	return func(phase string, visit func(*row) error) error {
		const blocks = 4
		full, empty := make(chan *block, blocks), make(chan *block, blocks)
		for range blocks - 1 {
			empty <- new(block)
		}
		var readErr error
		go func() {
			defer close(full)
			b := new(block)
			readErr = read(phase, func(r *row) error {
				b.add(r)
				if b.bytes >= blockBytes {
					full <- b
					b = <-empty
					if b == nil {
						return errAbandoned
					}
				}
				return nil
			})
			if readErr == nil {
				full <- b
			}
		}()
		for b := range full {
			for i := range b.rows {
				if err := visit(&b.rows[i]); err != nil {
					close(empty)
					for range full { // the source must outlive its reader
					}
					return err
				}
			}
			*b = block{rows: b.rows[:0], cells: b.cells[:0], floats: b.floats[:0]}
			empty <- b
		}
		return readErr
	}
}
