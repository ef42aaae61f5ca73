// Package registry is what a cluster keeps for its users beside points: a few small tables of values with versions.
// They are part of one home group's state, so they are as safe as its points.
package registry

import (
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
)

//go:generate go tool msgp -file messages.go -o messages_gen.go -io=false -tests=false
//msgp:vartuple Item Change Put Leeway Turn Outcome Scan Page

// Group has the registry. It is the first, so every cluster has it.
const Group cluster.GroupID = 0

// Space names a table. The numbers are stored.
type Space uint8

// The tables. Exports have their own, so that no reader can push a change out of the trail.
const (
	Grants Space = iota
	Boards
	Changes
	Exports
	Rules  // it needs cluster.Version7
	Spaces // their number
)

// Item is a value, or without one the trace of its removal.
type Item struct {
	Key     string
	Value   []byte
	Version uint64 // the log index of its latest change
}

// Change sets a key, or removes it if the value is empty.
type Change struct {
	Key   string
	Value []byte
	// If Checked, the key must have that Version, or none if it is zero. One that has the value already passes, so a Put can be repeated.
	Checked bool
	Version uint64
	IfNew   bool // it is left out if the table has a trace of the key
}

// Put makes all its changes or none.
type Put struct {
	Space   Space
	Changes []Change
	// Limit is the bytes that the table may have. It is logged, so that all replicas agree.
	Limit int64
	Rolls bool // the oldest items make room
	// Leeway, if set, is a further condition.
	Leeway *Leeway
	// Mirrors, if set, makes the Put clash once that turn is over. It is logged only from cluster.Version6 on.
	Mirrors *Turn
}

// Turn is the time for which a standby shows one backup.
type Turn struct {
	Epoch uint64
	Ended bool // no round was under way
}

// Leeway lets a limit that was checked in a copy of the table hold at the commit. The other items that have been set
// since the copy's latest version may have no more than so many bytes.
type Leeway struct {
	Since uint64
	Bytes int
}

// NewPut adds the limits of a table.
func NewPut(space Space, changes ...Change) *Put {
	limits := [Spaces]int64{Grants: 32 << 20, Boards: 16 << 20, Changes: 8 << 20, Exports: 8 << 20, Rules: 8 << 20}
	return &Put{Space: space, Changes: changes, Limit: limits[space], Rolls: space == Changes || space == Exports}
}

// IsByReader reports whether the Put adds what any reader may.
func (p *Put) IsByReader() bool {
	return (p.Space == Boards || p.Space == Exports) && slices.ContainsFunc(p.Changes, func(c Change) bool { return len(c.Value) > 0 })
}

// Outcome is what came of a Put.
type Outcome struct {
	Clash   bool   // a checked key has another version
	Full    bool   // the table would pass its limit
	Version uint64 // of the key that clashed, or else of the last
	Stale   bool   // its Leeway is used up, so it must be checked again
}

// Scan asks for the items of a table that are newer than a version, once the group has applied an index.
type Scan struct {
	Space        Space
	After, Index uint64
}

// Page is the oldest of those items.
type Page struct {
	Items  []Item
	More   bool
	Digest uint64 // see Table.Digest
	// Restarted says that the group has restarted since the Scan's index, which a cut now shows.
	Restarted bool
}
