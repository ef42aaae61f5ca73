package source

import (
	"context"
	"errors"
	"iter"

	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// A batch of rows has about so many values, and stored text.
const (
	batchValues    = 4 << 10
	batchTextBytes = 64 << 10
)

var errClosed = errors.New("no more rows are wanted")

// Sink takes the rows of a Stream.
type Sink struct {
	width  int
	values []value.Value
	rows   [][]value.Value
	yield  func([][]value.Value, error) bool
	closed bool
	// textBytes is for whoever adds stored text to count it.
	textBytes int
}

// Add returns the next row for the caller to fill, with every value NULL. After an error, return that and add no more.
func (s *Sink) Add() ([]value.Value, error) {
	if len(s.rows) == cap(s.rows) || s.textBytes > batchTextBytes {
		if err := s.Flush(); err != nil {
			return nil, err
		}
	}
	row := s.values[len(s.rows)*s.width:][:s.width:s.width]
	s.rows = append(s.rows, row)
	return row, nil
}

// Flush hands over the rows so far. Call it before a long wait, as they may be all that the reader wants.
func (s *Sink) Flush() error {
	s.closed = s.closed || len(s.rows) > 0 && !s.yield(s.rows, nil)
	clear(s.values[:len(s.rows)*s.width])
	if s.rows, s.textBytes = s.rows[:0], 0; s.closed {
		return errClosed
	}
	return nil
}

// Stream returns the rows that produce adds. That runs only as far as they are read.
func Stream(width int, produce func(*Sink) error) tree.Rows {
	next, stop := iter.Pull2(func(yield func([][]value.Value, error) bool) {
		rows := max(1, batchValues/max(width, 4))
		s := &Sink{width: width, values: make([]value.Value, rows*width), rows: make([][]value.Value, 0, rows), yield: yield}
		err := produce(s)
		if err == nil {
			err = s.Flush()
		}
		if err != nil && !s.closed {
			yield(nil, err)
		}
	})
	return &stream{next: next, stop: stop}
}

type stream struct {
	next func() ([][]value.Value, error, bool)
	stop func()
	err  error
}

func (s *stream) Next(ctx context.Context) (rows [][]value.Value, _ error) {
	if s.err == nil {
		s.err = ctx.Err()
	}
	if s.err == nil {
		var more bool
		if rows, s.err, more = s.next(); !more {
			s.err = tree.ErrEnd
		}
	}
	return rows, s.err
}

func (s *stream) Close() { s.stop() }
