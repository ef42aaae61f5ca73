package chart

import "github.com/shardline/shardline/internal/model/series"

// Deletion asks for the points of some series in [Start, End) to be deleted, or only counted.
type Deletion struct {
	Selectors  []string
	Exact      []series.Series
	Start, End int64 // an End of math.MaxInt64 includes that time
	DryRun     bool
	// ID makes the deletion apply at most once to each device. If it is empty, one is drawn.
	ID string
	// Digest is the same for repeats of one request, even if they read "now" at different times.
	Digest uint64
}

// Deleted is the series that have lost points so far, and those points. A repeat includes what earlier tries did.
type Deleted struct {
	Series, Points int64
	Spared         int64   // in a dry run, the values that hold although their points have expired
	Range          Range   // that of the first try with the ID, which may have read "now" earlier
	Fraction       float64 // of the work that is done
}
