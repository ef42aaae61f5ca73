package placement

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/shardline/shardline/internal/model/cluster"
)

// The measures of a Load, the most urgent first.
const (
	Index = iota // the share of a group's memory for series
	Reads        // how many nodes its queries keep busy
	Bytes        // of one copy of the slices
	measures
)

// Load is what some devices cost.
type Load [measures]float64

func (l *Load) add(other Load, times float64) {
	for m := range l {
		l[m] += float64(times * other[m])
	}
}

// Chunk is the devices of a group that have the keys in [First, Last]. They move together.
type Chunk struct {
	First, Last uint64
	Group       cluster.GroupID
	Load        Load
}

func sum(chunks []Chunk) (total Load) {
	for _, c := range chunks {
		total.add(c.Load, 1)
	}
	return total
}

func inKeyOrder(lists ...[]Chunk) []Chunk {
	all := slices.Concat(lists...)
	slices.SortStableFunc(all, func(a, b Chunk) int { return cmp.Compare(a.First, b.First) })
	return all
}

func sameValue(a, b uint64) bool { return a^b <= cluster.DeviceBits }

// A cell or a group is overloaded if it has more than so many times the mean, and each of its groups more than the least.
var (
	cellSlack, cellLeast   = Load{Index: 1.5, Reads: 2, Bytes: 1.12}, Load{Index: 0.3, Reads: 0.125}
	groupSlack, groupLeast = Load{Index: 1.5, Reads: 4, Bytes: 4}, Load{Index: 0.4, Reads: 0.75}
)

const (
	// cellsPerShare is how many cells a label's value may take for each that it would fill. A value that takes more than
	// gatherPerShare is gathered, and the gap lets it rest.
	cellsPerShare, gatherPerShare = 2, 2.5
	// cutPrice is what is left of a transfer's worth for each value that it divides.
	cutPrice = 0.6
	// Series are idle in a measure if they have under idleShare of their bin's mean. To move them relieves nothing, and
	// their writes are stored twice until the round ends. So a transfer's worth falls by the share of the giver's series that it takes of those.
	idleShare = 0.25
	// Weights are rough: a group knows only the sum of its bytes, files change their size as they move, and reads waver.
	// A transfer must therefore leave its taker lighter than its giver was even if the devices prove doubt times as heavy,
	// and must leave it within headroom of its limits in the more urgent measures.
	doubt, headroom = 1.5, 0.8
	// maxRegions bounds the topology. A transfer adds two at most.
	maxRegions = 16 << 10
	// fullIndex is the most that a group's index may come to during a round.
	fullIndex = 0.9
	// maxSteps bounds the time of planning. One value takes ten to spread over a thousand groups.
	maxSteps = 24
)

// Regroup plans a round that relieves overloaded cells and groups, and gathers values that lie in more cells than they
// need. byGroup has each group's chunks. Nothing moves for its bytes unless those are steady, and over leastBytes for each group.
//
// It balances step by step on paper until nothing is left to move, and the round takes each device straight to where that has left it.
// Steps come to an end, as each lowers one of these and raises none before it: the cells' overloads in Index,
// the worst first; those in Reads; the cells that values take beyond their due; the overloads in Bytes; and then the groups' overloads.
func Regroup(t *cluster.Topology, byGroup [][]Chunk, leastBytes float64, steady bool) Plan {
	plan := Plan{Placement: *t.Cells.Placement}
	homes, onPaper := &plan.Placement.Map, byGroup
	for step := 0; step < maxSteps && len(homes.Regions) <= maxRegions; step++ {
		r := newRegrouper(t, *homes, onPaper, leastBytes)
		if r.step(steady); r.homes.Equal(homes) || step > 0 && !roomToExchange(byGroup, &r.homes) {
			break
		}
		*homes, onPaper = r.homes, rehome(onPaper, &r.homes)
	}
	plan.Transfers = transfersBetween(&t.Cells.Placement.Map, homes)
	return plan
}

// roomToExchange reports whether each group that both gives and takes under a map has the index for its old series and its new ones at once.
func roomToExchange(byGroup [][]Chunk, homes *cluster.Map) bool {
	gives, takes := make([]bool, len(byGroup)), make([]float64, len(byGroup))
	for _, c := range slices.Concat(byGroup...) {
		if home := homes.At(c.First); home != c.Group {
			gives[c.Group], takes[home] = true, takes[home]+c.Load[Index]
		}
	}
	for g, chunks := range byGroup {
		if gives[g] && takes[g] > 0 && sum(chunks)[Index]+takes[g] >= fullIndex {
			return false
		}
	}
	return true
}

// rehome returns each group's chunks under another map.
func rehome(byGroup [][]Chunk, homes *cluster.Map) [][]Chunk {
	next := make([][]Chunk, len(byGroup))
	for _, c := range inKeyOrder(byGroup...) {
		c.Group = homes.At(c.First)
		next[c.Group] = append(next[c.Group], c)
	}
	return next
}

// transfersBetween lists each pair of groups between which some key changes its home.
func transfersBetween(before, after *cluster.Map) (transfers []Transfer) {
	listed := map[Transfer]bool{}
	for _, r := range slices.Concat(before.Regions, after.Regions) {
		if one := (Transfer{before.At(r.From), after.At(r.From)}); one.From != one.To && !listed[one] {
			transfers, listed[one] = append(transfers, one), true
		}
	}
	return transfers
}

// step has each bin give or take once at most.
func (r *regrouper) step(steady bool) {
	counted := Bytes
	if steady {
		counted = measures
	}
	for m := range counted {
		if m == Bytes {
			r.gather()
		}
		r.relieve(r.cells, m)
	}
	for _, cell := range r.cells {
		for m := range counted {
			r.relieve(cell.groups, m)
		}
	}
}

// bin is a cell or a group.
type bin struct {
	id          cluster.GroupID // of a group
	groups      []*bin          // of a cell
	chunks      []Chunk         // in the order of their keys
	load, limit Load
	size        float64 // its share of the nodes, in groups
	taken       bool    // it has a part in the step
}

// value is the devices that share the label's value.
type value struct {
	load  Load
	cells []*bin
}

type regrouper struct {
	homes         cluster.Map
	groups, cells []*bin
	values        map[uint64]*value
	fair          Load // what a value takes to fill a cell
}

func newRegrouper(t *cluster.Topology, homes cluster.Map, byGroup [][]Chunk, leastBytes float64) *regrouper {
	r := &regrouper{homes: homes, values: map[uint64]*value{}}
	var mean Load
	for range max(1, CellCount(t)) {
		r.cells = append(r.cells, new(bin))
	}
	for trio := range t.Cells.Trios {
		r.cells[cellOf(trio, len(t.Cells.Trios))].size += float64(len(byGroup)) / float64(len(t.Cells.Trios))
	}
	for g, chunks := range byGroup {
		group, cell := &bin{id: cluster.GroupID(g), chunks: chunks, load: sum(chunks), size: 1}, r.cells[CellOf(t, cluster.GroupID(g))]
		r.groups, cell.groups, cell.chunks = append(r.groups, group), append(cell.groups, group), append(cell.chunks, chunks...)
		mean.add(group.load, 1/float64(len(byGroup)))
	}
	limit := func(slack, least Load) (most Load) {
		least[Bytes] = leastBytes
		for m := range most {
			most[m] = max(slack[m]*mean[m], least[m])
		}
		return most
	}
	// A group's slices lie on all disks of its cell, so its bytes only stand for its leader's work. With few groups, four
	// times the mean would be nearly all of that.
	slack := groupSlack
	slack[Bytes] = min(slack[Bytes], max(2, float64(len(byGroup))/4))
	// No exception can divide a span, so where there are few groups for each node, one must not fill a disk by itself.
	slack[Bytes] = min(slack[Bytes], max(2, 2*float64(len(byGroup))/float64(len(activeNodes(t)))))
	for _, group := range r.groups {
		group.limit = limit(slack, groupLeast)
	}
	r.fair.add(limit(cellSlack, cellLeast), float64(len(byGroup))/float64(len(r.cells)))
	for _, cell := range r.cells {
		cell.chunks = inKeyOrder(cell.chunks)
		cell.load = sum(cell.chunks)
		cell.limit.add(limit(cellSlack, cellLeast), cell.size)
		for _, c := range cell.chunks {
			v := r.valueOf(c)
			if v.load.add(c.Load, 1); !slices.Contains(v.cells, cell) {
				v.cells = append(v.cells, cell)
			}
		}
	}
	return r
}

func (r *regrouper) valueOf(c Chunk) *value {
	key := c.First &^ cluster.DeviceBits
	if r.values[key] == nil {
		r.values[key] = new(value)
	}
	return r.values[key]
}

// cellsFor returns how many cells a value may take.
func (r *regrouper) cellsFor(v *value, perShare float64) int {
	most := 1.0
	for m, load := range v.load {
		if load > 0 {
			most = max(most, math.Ceil(perShare*load/r.fair[m]))
		}
	}
	return int(most)
}

// relieve has each overloaded bin give to one of the lightest, of those that are left.
func (r *regrouper) relieve(bins []*bin, m int) {
	bins = slices.Clone(bins)
	slices.SortStableFunc(bins, func(a, b *bin) int { return cmp.Compare(a.load[m]/a.size, b.load[m]/b.size) })
	for i, from := range slices.Backward(bins) {
		tried := 0
		for _, to := range bins[:i] {
			if from.taken || from.load[m] <= from.limit[m] || tried == takersTried {
				break
			}
			if to.taken {
				continue
			}
			tried++
			if first, end := r.bestStretch(from, to, m); first < end {
				r.transfer(from, to, first, end)
			}
		}
	}
}

// cut is a place between two of a bin's chunks.
type cut struct {
	at     int
	before Load
	idle   float64 // the share of the bin's series that lie before it and are idle
	worth  float64
}

// cuts returns the places where a bin's chunks may be divided, to give some to another.
func (r *regrouper) cuts(from, to *bin, m int) (cuts []cut) {
	var before Load
	var idle float64
	for i, c := range from.chunks {
		if i == 0 || !sameValue(from.chunks[i-1].Last, c.First) {
			cuts = append(cuts, cut{i, before, idle, 1})
		} else if v := r.valueOf(c); from.groups == nil || slices.Contains(v.cells, to) || len(v.cells) < r.cellsFor(v, cellsPerShare) {
			cuts = append(cuts, cut{i, before, idle, cutPrice})
		}
		before.add(c.Load, 1)
		if share := c.Load[Index] / from.load[Index]; c.Load[m] < idleShare*share*from.load[m] {
			idle += share
		}
	}
	return append(cuts, cut{len(from.chunks), before, idle, 1})
}

// bestStretch returns the chunks in a row that best even out a measure between two bins, with few idle series, and
// overload the taker in no more urgent one.
func (r *regrouper) bestStretch(from, to *bin, m int) (first, end int) {
	const leastWorth = 0.2
	gap := from.load[m]/from.size - to.load[m]/to.size
	wanted := gap / (1/from.size + 1/to.size)
	if wanted < from.load[m]/32 {
		return 0, 0
	}
	cuts, best := r.cuts(from, to, m), leastWorth
	for i, a := range cuts {
		for _, b := range cuts[i+1:] {
			load := b.before
			load.add(a.before, -1)
			part := load[m] / wanted // the sum of the squared loads falls by part × (2 - part)
			worth := part * (2 - part) * a.worth * b.worth * (1 - (b.idle - a.idle))
			if worth > best && doubt*load[m] <= gap*to.size && to.bears(load, m) {
				first, end, best = a.at, b.at, worth
			}
			if part >= 1 {
				break
			}
		}
	}
	return first, end
}

// bears reports whether a load leaves the bin well within its limits, in the measures before one.
func (b *bin) bears(load Load, before int) bool {
	for m := range before {
		if b.load[m]+load[m] > headroom*b.limit[m] {
			return false
		}
	}
	return true
}

// gather gives the least part of each scattered value to the cell that has the most of it.
func (r *regrouper) gather() {
	for _, cell := range r.cells {
		for i, c := range cell.chunks {
			v := r.valueOf(c)
			if i > 0 && sameValue(cell.chunks[i-1].First, c.First) || v.cells[0] != cell || len(v.cells) <= r.cellsFor(v, gatherPerShare) {
				continue
			}
			part := func(b *bin) Load { first, end := b.find(c.First); return sum(b.chunks[first:end]) }
			cells := slices.SortedStableFunc(slices.Values(v.cells), func(a, b *bin) int { return cmp.Compare(part(a)[Index], part(b)[Index]) })
			for _, to := range slices.Backward(cells[1:]) {
				if from := cells[0]; !from.taken && !to.taken && to.bears(part(from), Bytes) {
					first, end := from.find(c.First)
					r.transfer(from, to, first, end)
				}
			}
		}
	}
}

// find returns the bin's chunks that begin with a key's value.
func (b *bin) find(key uint64) (first, end int) {
	first = sort.Search(len(b.chunks), func(i int) bool { return b.chunks[i].First >= key&^cluster.DeviceBits })
	return first, sort.Search(len(b.chunks), func(i int) bool { return b.chunks[i].First > key|cluster.DeviceBits })
}

// transfer plans to give some chunks to another bin, with the keys that further devices of their values may get.
func (r *regrouper) transfer(from, to *bin, first, end int) {
	chunks := from.chunks[first:end]
	low, high := chunks[0].First, slices.MaxFunc(chunks, func(a, b Chunk) int { return cmp.Compare(a.Last, b.Last) }).Last
	if first == 0 || !sameValue(from.chunks[first-1].Last, low) {
		low &^= cluster.DeviceBits
	}
	if end == len(from.chunks) || !sameValue(high, from.chunks[end].First) {
		high |= cluster.DeviceBits
	}
	from.taken, to.taken = true, true
	for _, c := range chunks {
		if v := r.valueOf(c); to.groups != nil && !slices.Contains(v.cells, to) {
			v.cells = append(v.cells, to) // or one step's transfers together could scatter it
		}
	}
	for _, giver := range r.groups {
		if !slices.ContainsFunc(chunks, func(c Chunk) bool { return c.Group == giver.id }) {
			continue
		}
		taker := to
		if to.groups != nil {
			taker = slices.MinFunc(to.groups, func(a, b *bin) int { return cmp.Compare(a.strain(), b.strain()) })
		}
		taker.load.add(sum(slices.DeleteFunc(slices.Clone(chunks), func(c Chunk) bool { return c.Group != giver.id })), 1)
		giver.taken, taker.taken = true, true
		r.homes = r.homes.Give(giver.id, taker.id, low, high)
	}
}

// strain is how near the bin is to any of its limits.
func (b *bin) strain() (most float64) {
	for m, load := range b.load {
		if load > 0 {
			most = max(most, load/b.limit[m])
		}
	}
	return most
}
