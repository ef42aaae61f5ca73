package reader

import "errors"

// A block of rows is passed on once it holds about this many bytes, so that it stays in the CPU's cache.
const blockBytes = 256 << 10

// block is a run of rows that own their memory.
type block struct {
	rows   []Row
	cells  []string
	floats []float64
	nulls  []bool
	bytes  int
}

func (b *block) add(r *Row) {
	kept := *r
	kept.Cells, kept.untrimmed = keep(&b.cells, r.Cells), keep(&b.cells, r.untrimmed)
	kept.Floats, kept.nulls = keep(&b.floats, r.Floats), keep(&b.nulls, r.nulls)
	b.rows = append(b.rows, kept)
	for _, cell := range b.cells[len(b.cells)-len(r.Cells)-len(r.untrimmed):] {
		const stringBytes = 16
		b.bytes += stringBytes + len(cell)
	}
}

// keep returns a copy of some items, at the end of a block's.
func keep[T any](all *[]T, items []T) []T {
	if items == nil {
		return nil
	}
	*all = append(*all, items...)
	return (*all)[len(*all)-len(items):]
}

var errAbandoned = errors.New("the reading was abandoned")

// Ahead returns a reading that decodes the file on another goroutine, a few blocks ahead of visit.
func (read Reading) Ahead() Reading {
	return func(phase string, visit func(*Row) error) error {
		const blocks = 4
		full, empty := make(chan *block, blocks), make(chan *block, blocks)
		for range blocks - 1 {
			empty <- new(block)
		}
		var readErr error
		go func() {
			defer close(full)
			b := new(block)
			readErr = read(phase, func(r *Row) error {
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
			*b = block{rows: b.rows[:0], cells: b.cells[:0], floats: b.floats[:0], nulls: b.nulls[:0]}
			empty <- b
		}
		return readErr
	}
}
