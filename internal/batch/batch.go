// Package batch carries the points of a write request from a parser to the home groups' logs.
package batch

import "github.com/shardline/shardline/internal/cluster"

// Part is the points of one request for one home group, encoded. It is stored in the group's log as it is.
//
// It holds each of its series once, as a column sorted by time. Equal times stay, in request order.
// A point's ordinal is its place among all the part's points, counting from zero, column after column.
type Part struct {
	Group  cluster.GroupID
	Points int
	Data   []byte
}

// Outcome is what became of a Part. Every point that it does not mention was stored.
type Outcome struct {
	Replays   int
	Conflicts []uint32 // ordinals, ascending
	TooOld    []uint32 // ordinals, ascending
}

// Column is the points of one series. Its slices are valid until the next column is read.
type Column struct {
	Device    []byte // a series.Device
	NewDevice bool   // false if the previous column had this device; a device's columns are adjacent
	Name      []byte
	Ordinal   uint32 // of T[0]
	T         []int64
	V         []float64
}

// Reader decodes a Part's Data. Its zero value is ready for Reset, and reuse avoids allocation.
type Reader struct {
	Column
}

// Reset starts reading data.
func (r *Reader) Reset(data []byte) { panic("todo") }

// Next moves to the next column. It returns false at the end, and on damage, which Err then reports.
func (r *Reader) Next() bool { panic("todo") }

// Err returns the damage that Next met.
func (r *Reader) Err() error { panic("todo") }

// Builder collects the points of one request.
type Builder struct{}

// AddColumn adds points of one series, in any order. The first is on the given line, and the others follow.
func (b *Builder) AddColumn(device, name string, t []int64, v []float64, line int) { panic("todo") }

// Split returns a Part for each home group that has points.
func (b *Builder) Split(groups int) []Part { panic("todo") }
