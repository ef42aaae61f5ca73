package cluster

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/model/series"
)

//msgp:vartuple Region Map Placement GroupWindow

// Cells is how a cluster keeps the devices that share a label's value on few nodes. Replace its lists rather than change them.
type Cells struct {
	PlaceBy   string     // the label that an operator has asked for
	Placement *Placement // nil until the control leader has drawn the first map
	// Round is the version of the topology that began the transfers which are under way, or zero. If they succeed, it is the next Generation.
	Round   uint64
	Runner  uint64 // drawn by the node that began the last round, as two may choose one version
	RunBy   NodeID // that node
	Failure string // why the last round failed, or none can begin
	KeptFor uint64 // the Restore.Run that needs the map to stay as it is

	Trios  [][]NodeID // each can hold all copies of a file; two in a row make a cell
	TrioOf []uint16   // by group; empty if there are no Trios

	Away []GroupWindow `msg:",omitempty"` // lie in the cell after their group's
	// Unstriped have come back from there. Like those, they have no stripes. It needs Version8.
	Unstriped []GroupWindow `msg:",omitempty"`
}

// GroupWindow is one window of one group.
type GroupWindow struct {
	Group  GroupID
	Window int64
}

// Placement says which group is each device's home. It never changes.
type Placement struct {
	Generation uint64 // never zero; it rises whenever devices change their homes
	Map        Map
	// While the label changes, the groups below Waiting keep the devices that Former gave them.
	Former  Map
	Waiting int
	// Before the first Map there were Hashed groups, of which FirstHashed were there at birth: see Map.ByHash.
	FirstHashed, Hashed int
}

// Map divides the keys of all devices among the groups.
type Map struct {
	Label   string
	Regions []Region // by From, which is zero in the first
}

// ByHash reports whether the map stands for the hash from before the first, to which a cluster returns if that is called off.
func (m *Map) ByHash() bool { return len(m.Regions) == 0 }

// Equal reports whether two maps are alike.
func (m *Map) Equal(other *Map) bool {
	return m.Label == other.Label && slices.Equal(m.Regions, other.Regions)
}

// Region is the keys up to the next one's.
type Region struct {
	From  uint64
	Group GroupID
}

// DeviceBits are the bits of a key in which the devices that share the label's value differ.
const DeviceBits uint64 = 1<<32 - 1

// Key puts the devices that share the label's value next to each other. One that lacks the label stands alone.
// Stored data depends on this function.
func (m *Map) Key(device string) uint64 {
	own := xxhash.Sum64String(device)
	if value := series.Value(device, m.Label); value != "" {
		return xxhash.Sum64String(value)&^DeviceBits | own>>32
	}
	return own
}

// At returns the group that has a key.
func (m *Map) At(key uint64) GroupID {
	return m.Regions[sort.Search(len(m.Regions)-1, func(i int) bool { return m.Regions[i+1].From > key })].Group
}

// Append gives a group the keys from one on, which must not lie before the last region.
func (m *Map) Append(from uint64, group GroupID) {
	if n := len(m.Regions); n > 0 && m.Regions[n-1].From == from {
		m.Regions = m.Regions[:n-1]
	}
	if n := len(m.Regions); n == 0 || m.Regions[n-1].Group != group {
		m.Regions = append(m.Regions, Region{from, group})
	}
}

// Give returns the map in which one group has those keys in [first, last] that another had.
func (m *Map) Give(from, to GroupID, first, last uint64) Map {
	next := Map{Label: m.Label}
	for i, r := range m.Regions {
		end := uint64(math.MaxUint64)
		if i+1 < len(m.Regions) {
			end = m.Regions[i+1].From - 1
		}
		next.Append(r.From, r.Group)
		if r.Group == from && r.From <= last && first <= end {
			next.Append(max(first, r.From), to)
			if last < end {
				next.Append(last+1, from)
			}
		}
	}
	return next
}

func (m *Map) only(group GroupID) Map {
	short := Map{Label: m.Label}
	for _, r := range m.Regions {
		if r.Group != group {
			r.Group = ControlGroup
		}
		short.Append(r.From, r.Group)
	}
	return short
}

func (p *Placement) homeOf(device string) GroupID {
	by := func(m *Map) GroupID {
		if m.ByHash() {
			return Homes{First: p.FirstHashed, Count: p.Hashed}.Of(device)
		}
		return m.At(m.Key(device))
	}
	if p.Waiting > 0 {
		if former := by(&p.Former); int(former) < p.Waiting {
			return former
		}
	}
	return by(&p.Map)
}

// Fits reports whether the placement gives every device one of so many groups.
func (p *Placement) Fits(groups int) bool {
	sound := func(regions []Region) bool {
		return len(regions) == 0 || regions[0].From == 0 && !slices.ContainsFunc(regions, func(r Region) bool { return int(r.Group) >= groups }) &&
			slices.IsSortedFunc(regions, func(a, b Region) int { return cmp.Compare(a.From, b.From) })
	}
	return sound(p.Map.Regions) && sound(p.Former.Regions) && 0 < p.FirstHashed && p.FirstHashed <= p.Hashed && p.Hashed <= groups
}

// Generation is that of the Placement, or zero if homes go by hash.
func (h Homes) Generation() uint64 {
	if h.Placed == nil {
		return 0
	}
	return h.Placed.Generation
}

// Only returns Homes that take less room, and can only tell whether a device is at home in one group.
func (h Homes) Only(group GroupID) Homes {
	if h.Placed != nil {
		short := *h.Placed
		short.Map = short.Map.only(group)
		h.Placed = &short
	}
	return h
}

// Generation is that of the topology's Homes. A snapshot is a cut together with the generation that held when it was read.
func (t *Topology) Generation() uint64 { return t.Homes().Generation() }

// ReadsAs reports whether a cut that was read between two topologies means the same under both. Otherwise it may be from
// before the end of a restore or a round.
func (t *Topology) ReadsAs(before *Topology) bool {
	return t.Restore == before.Restore && t.Generation() == before.Generation() &&
		t.Metadata.RevisionNumber() == before.Metadata.RevisionNumber() &&
		t.StandbyEpoch() == before.StandbyEpoch() && (t.StandbyRound() == nil) == (before.StandbyRound() == nil)
}

// Ended returns the highest number below those of the rounds that are under way or yet to come.
func (t *Topology) Ended() uint64 {
	if t.Cells != nil && t.Cells.Round != 0 {
		return t.Cells.Round - 1
	}
	return t.Version
}

// Adopt gives an unpublished topology a placement, which may be nil, if that is later than its own.
func (t *Topology) Adopt(p *Placement) {
	if p == nil || p.Generation <= t.Generation() {
		return
	}
	if t.Cells == nil {
		t.Cells = &Cells{}
	}
	if old := t.Cells.Placement; old == nil || old.Map.Label != p.Map.Label {
		t.Cells.PlaceBy = p.Map.Label
	}
	t.Cells.Placement = p
}

// DoubtRounds readies an unpublished topology for the leap of an override. Every round that it does not know to have ended
// then counts as under way, so that no group takes one for failed before all have said what they settled.
func (t *Topology) DoubtRounds() {
	if t.Cells != nil {
		t.Cells.Round = max(cmp.Or(t.Cells.Round, t.Version), t.Generation()+1)
	}
}

// RoundsInDoubt reports whether that still lasts.
func (t *Topology) RoundsInDoubt() bool { return Leapt(t.Ended(), t.Version) }

// Gathering reports whether devices are yet to be placed by the label that an operator has asked for.
func (t *Topology) Gathering() bool {
	p := t.Homes().Placed
	return t.Cells != nil && (p == nil || p.Waiting > 0 || p.Map.Label != t.Cells.PlaceBy || p.Map.ByHash() && p.Hashed < len(t.Groups))
}

// CalledOff reports whether an operator has asked for the former label again, before its change was over.
func (t *Topology) CalledOff() bool {
	p := t.Homes().Placed
	return p != nil && p.Waiting > 0 && t.Cells.PlaceBy == p.Former.Label && t.Cells.PlaceBy != p.Map.Label
}

// Lacks reports whether no device can be at home in a group.
func (h Homes) Lacks(group GroupID) bool {
	p := h.Placed
	if p == nil || int(group) < p.Waiting || p.Map.ByHash() && int(group) < p.Hashed {
		return false
	}
	return !slices.ContainsFunc(p.Map.Regions, func(r Region) bool { return r.Group == group })
}
