package wire

import (
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
)

const (
	// fewSegments are cheap enough to be left as they are, so that an error or a refresh can tell them apart.
	fewSegments = 32
	// joinedRuns bounds a segment that grows by joining. One node must be able to read all of it, and an error names it whole.
	joinedRuns = 8
)

// JoinSegments makes one of neighbouring segments whose runs have the same holders, if the series has many. A further run
// then costs only its place in Runs. No segment may be Stored.
func (p *SeriesPlan) JoinSegments(files []cluster.FileRef) {
	if len(p.Segments) <= fewSegments {
		return
	}
	all, runs := p.Segments, p.Runs
	var like *cluster.FileRef // of all runs of the last segment, if that may grow
	p.Segments = p.Segments[:0]
	for i, s := range all {
		own := runs[:s.Runs]
		runs = runs[s.Runs:]
		isHead := s.Runs == 0 && i == len(all)-1 // which a gateway may keep
		if like != nil && !s.AtHome && !isHead && lieWith(like, files, own) {
			if last := &p.Segments[len(p.Segments)-1]; last.Runs+s.Runs <= joinedRuns {
				last.add(&s)
				continue
			}
		}
		p.Segments, like = append(p.Segments, s), nil
		if s.Runs > 0 && !s.AtHome && lieWith(&files[own[0]], files, own) {
			like = &files[own[0]]
		}
	}
}

// lieWith reports whether some runs are all where a file is.
func lieWith(like *cluster.FileRef, files []cluster.FileRef, runs []uint32) bool {
	for _, run := range runs {
		f := &files[run]
		if f.Offloaded() != like.Offloaded() || len(f.Holders) != len(like.Holders) {
			return false
		}
		for _, id := range f.Holders {
			if !slices.Contains(like.Holders, id) {
				return false
			}
		}
	}
	return true
}

func (s *Segment) add(next *Segment) {
	s.Last, s.Exact = next.Last, s.Exact && next.Exact
	s.Count, s.Excess = s.Count+next.Count, s.Excess+next.Excess
	s.Runs, s.Loose = s.Runs+next.Runs, s.Loose+next.Loose
}
