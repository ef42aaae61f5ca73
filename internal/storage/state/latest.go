package state

import (
	"github.com/shardline/shardline/internal/storage/head"
)

// latestKnown returns the latest time in the span at which the state can tell that a series has a point, or first if
// it knows of none. A read that wants only the last point need not look at anything before it.
func (rd *reading) latestKnown(r *record, first int64, unsealed *head.Selection) int64 {
	last, newest := rd.sel.Last, r.head.Last()
	for _, from := range [...]int64{max(first, newest), first} { // as a rule the head's newest point will do
		if from > last || from > newest {
			continue
		}
		unsealed.Aim(from, last, rd.index)
		if t := unsealed.Of(&r.head).T; len(t) > 0 {
			first = t[len(t)-1]
			break
		}
	}
	rd.hasRun(r, first, last, func(run run) bool {
		if first < run.Last && rd.inManifest(run.file) && rd.endsVisibly(r, run) {
			first = run.Last
		}
		return false
	})
	return first
}

// endsVisibly reports whether a run's last point is still there, and not past the span.
func (rd *reading) endsVisibly(r *record, run run) bool {
	return run.Last <= rd.sel.Last && r.shows(run, run.Last, run.Last, rd.index)
}
