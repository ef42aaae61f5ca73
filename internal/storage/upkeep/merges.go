package upkeep

import (
	"cmp"
	"slices"
)

// The rule: neighbouring layers of one period merge if that multiplies the largest of them by the period's gain.
//
// Only the window of the present has shorter periods than itself. Any other is being loaded, and would pass through
// them all within moments.
const (
	openGain   = 8    // while points still come for the period; it bounds the runs of dense series and of backfills
	passedGain = 2    // once they have moved on, so that all its layers merge, but not again for a few late points
	quietGain  = 1.25 // for a whole window that has gone quiet
)

// blockFiles is how many full files a job takes, or twice as many if that saves cutting one. With tiers they take a minute.
const blockFiles = 16

func (p policy) blockPoints() int64 { return blockFiles * p.filePoints }

// planMerge returns the next job for some layers, or nil. It depends on nothing else, so any leader goes on where another stopped.
func (p policy) planMerge(layers []*layer, byClock bool) *task {
	if p.quiet {
		return p.planQuiet(layers)
	}
	if byClock {
		for _, of := range p.clock.periods(filesOf(layers)) {
			order, gain := stackOf, float64(openGain)
			if of.passed {
				order, gain = byLastPoint, passedGain
			}
			if t := p.mergeWithin(of.layers, order, gain); t != nil {
				return t
			}
		}
	}
	return p.mergeWithin(layers, stackOf, openGain)
}

func (p policy) planQuiet(layers []*layer) *task {
	if t := p.mergeWithin(layers, stackOf, quietGain); t != nil {
		return t
	}
	// Files that such a merge would not touch do not count against it.
	for _, files := range sharingSeries(filesOf(layers)) {
		if t := p.mergeWithin(layersOf(files), stackOf, quietGain); t != nil {
			return t
		}
	}
	// Small files are joined even if they share no series.
	if small := longestStretch(smallLayers(layers, p.filePoints), quietGain); small != nil {
		return &task{kind: merge, files: filesOf(small), tiers: true}
	}
	return nil
}

func byLastPoint(layers []*layer) []*layer {
	return slices.SortedStableFunc(slices.Values(layers), func(a, b *layer) int { return cmp.Compare(a.last, b.last) })
}

// mergeWithin applies the rule to the first block of a period's layers in which it finds a merge.
func (p policy) mergeWithin(layers []*layer, order func([]*layer) []*layer, gain float64) *task {
	if float64(len(layers)) < gain {
		return nil
	}
	blocks := blocksOf(filesOf(layers), p.blockPoints(), 2*p.blockPoints())
	for _, b := range blocks {
		inBlock := b.layers()
		if float64(len(inBlock)) < gain {
			continue
		}
		chosen := longestStretch(order(inBlock), gain)
		if chosen == nil {
			continue
		}
		return p.jobFor(chosen, b, blocks)
	}
	return nil
}

// jobFor returns the next job of merging some layers in one of their blocks.
func (p policy) jobFor(layers []*layer, b block, blocks []block) *task {
	t := &task{kind: merge, files: filesOf(layers), through: newestOf(layers)}
	t.tiers = p.deservesTiers(t.files)
	if len(blocks) == 1 || weightOf(t.files) <= p.filePoints {
		return t
	}
	// A layer that is far smaller than the rest has wider files, and seals and bulk writes know nothing of blocks.
	// Such a file is first copied into one for each block. Merged whole, its other series could interleave with later runs.
	if at := slices.IndexFunc(t.files, b.isCrossedBy); at >= 0 {
		t.files, t.tiers = t.files[at:at+1], false
	}
	t.kind, t.cuts = piece, cutsOf(t.files, blocks)
	return t
}

// deservesTiers reports whether a merge's files will last long enough to pay for tiers, which take several times as
// long as the rest. A backfill's are soon merged again, and so are those of the present until they span half a long period.
// The seals of a replay each span it, as they have live points too, but they all end together.
func (p policy) deservesTiers(files []*file) bool {
	first, firstEnd, last := files[0].First, files[0].Last, files[0].Last
	for _, f := range files {
		first, firstEnd, last = min(first, f.First), min(firstEnd, f.Last), max(last, f.Last)
	}
	half := uint64(p.clock.lengths[0] / 2)
	return p.quiet || p.written && p.present && uint64(last-first) >= half && uint64(last-firstEnd) >= half/2
}
