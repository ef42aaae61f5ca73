// Package slice is the immutable file that holds a home group's points for one window of time.
package slice

import "errors"

// ErrDamaged is wrapped by every error that comes from bad bytes in a file.
var ErrDamaged = errors.New("damaged slice file")

// Builder writes a file. Its zero value is ready, and the same points always give the same bytes.
type Builder struct{}

// Add appends points to a series' run. IDs never fall from call to call, and times rise within an ID.
func (b *Builder) Add(id uint32, t []int64, v []float64) { panic("todo") }

// Finish returns the file, which the caller then owns, and empties the Builder.
func (b *Builder) Finish() []byte { panic("todo") }

// File reads a file in place. It is safe for concurrent use.
type File struct{}

// Open checks a file's header in constant time. Other bytes are checked when they are read.
func Open(data []byte) (*File, error) { panic("todo") }

// Run returns the points of a series. A series that the file lacks is an error.
func (f *File) Run(id uint32) (Run, error) { panic("todo") }

// Run is the points of one series in one file, in time order.
type Run struct{}

// Len returns the number of points.
func (r *Run) Len() int { panic("todo") }

// Rank returns how many points are earlier than t.
func (r *Run) Rank(t int64) (int, error) { panic("todo") }

// AppendPoints decodes points [i, j).
func (r *Run) AppendPoints(t []int64, v []float64, i, j int) ([]int64, []float64, error) {
	panic("todo")
}

// Find looks up ascending times, and calls found with the index and stored value of each that has a point.
func (r *Run) Find(times []int64, found func(i int, v float64)) error { panic("todo") }
