// Package batch carries the points of a write request from a parser to the home groups' logs.
package batch

import "github.com/shardline/shardline/internal/model/cluster"

// Part is the points of one request for one home group, encoded. It is stored in the group's log as it is.
//
// It holds each of its series once, as a column sorted by time. Equal times stay, in request order.
// A point's ordinal is its place among all the part's points, counting from zero, column after column.
type Part struct {
	Group       cluster.GroupID
	Modulus     int    // it has the devices for which cluster.HomeOf, with this number, gives Group
	Generation  uint64 // if not zero, it has those that the cluster.Placement of this generation gives Group
	Points      int
	First, Last int64  // the times of its earliest and latest point
	Data        []byte // drawn in docs/internals/write-batch-format.md
}

// Outcome is what became of a Part. Every point that it does not mention was stored.
type Outcome struct {
	Replays   int
	Replayed  Stretches // which those are, if it has so many ordinals
	Conflicts []uint32  // ordinals, ascending
	TooOld    []uint32  // ordinals, ascending
	NoRoom    []uint32  // ordinals, ascending
}

// The first bytes of a Part's Data.
const (
	magic           = "SLB"
	version         = 3
	numberedVersion = 4 // see Numberer

	// These state types. A part that has only floats does not use them.
	typedVersion         = 5
	typedNumberedVersion = 6

	// This one states types too, and may list the fields of its lines: see Builder.ListFields.
	listingVersion = 7

	// Logs from before may have these, whose points are not packed.
	plainVersion         = 1
	plainNumberedVersion = 2
)

// sharedStart, which UTF-8 never holds, begins a device that goes on from the start of the previous one.
const sharedStart = 0xfe

// listTag stands in place of the tags of a line's other columns. A part of listingVersion counts its names from one, so it is no column's.
const listTag = 0

// A column begins with the index of its name, or if numbered with the step from the previous column's number,
// shifted left over these flags.
const (
	flagDevice = 1 << iota // a device follows; else the column has the previous one
	flagTimes              // times follow; else the column has the previous ones
	flagBits   = iota

	flagInteger = flagDevice // in a numbered part, which has no devices
)
