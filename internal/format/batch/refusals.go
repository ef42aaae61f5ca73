package batch

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/model/series"
)

// Reason says why a point, or a whole line, is refused for good.
type Reason string

// The reasons that clients see.
const (
	Conflict       Reason = "conflict"
	TooOld         Reason = "too_old"
	NoRoom         Reason = "no_room"
	Syntax         Reason = "syntax"
	String         Reason = "string"
	BadString      Reason = "bad_string"
	NonFinite      Reason = "non_finite"
	InexactInteger Reason = "inexact_integer"
	BadSeries      Reason = "bad_series"
	Unsupported    Reason = "unsupported"
	Forbidden      Reason = "forbidden"
)

// MaxTime is the latest time that can be written. A range excludes its end, so none could hold a later one.
const MaxTime = math.MaxInt64 - 1

// ListedRefusals is how many refusals an answer lists.
const ListedRefusals = 100

// Refusal is one refused point or line.
type Refusal struct {
	Line    int    `json:"line"`
	Reason  Reason `json:"reason"`
	Series  string `json:"series,omitempty"`
	T       *int64 `json:"t,omitempty"`
	Message string `json:"message,omitempty"`

	// position orders the refusals of a line: it is odd for a point in the Builder, even for one left out.
	position uint64
}

// Report is what became of a request's points. Every point that it does not count was stored.
type Report struct {
	Replays int
	Skipped int // NaNs in remote write, and strings if the sender asks
	Markers int // those of the NaNs that are stale markers, and were added to the Builder
	Refused int
	First   []Refusal // in line order
}

// Refuse counts something that a parser left out of b. It calls describe only if the refusal is listed.
// Calls come in line order.
func (r *Report) Refuse(b *Builder, describe func() Refusal) {
	r.Refused++
	if len(r.First) < ListedRefusals {
		refusal := describe()
		refusal.position = 2 * uint64(b.Points())
		r.First = append(r.First, refusal)
	}
}

// AddOutcomes counts what the home groups did with the parts of b's last Split.
func (r *Report) AddOutcomes(b *Builder, parts []Part, outcomes []Outcome) {
	var conflicts, tooOld, noRoom []uint32
	for i, outcome := range outcomes {
		r.Replays += outcome.Replays
		if n := len(outcome.Conflicts) + len(outcome.TooOld) + len(outcome.NoRoom); n > 0 {
			r.Refused += n
			indexes := b.Indexes(parts[i])
			conflicts = earliest(conflicts, outcome.Conflicts, indexes)
			tooOld = earliest(tooOld, outcome.TooOld, indexes)
			noRoom = earliest(noRoom, outcome.NoRoom, indexes)
		}
	}
	r.list(b, Conflict, conflicts)
	r.list(b, TooOld, tooOld)
	r.list(b, NoRoom, noRoom)
}

// earliest adds the ordinals' indexes to found, and keeps as many of the lowest as an answer lists.
func earliest(found, ordinals, indexes []uint32) []uint32 {
	for _, ordinal := range ordinals {
		if index := indexes[ordinal]; len(found) < ListedRefusals || index < found[len(found)-1] {
			at, _ := slices.BinarySearch(found, index)
			found = slices.Insert(found, at, index)
			found = found[:min(len(found), ListedRefusals)]
		}
	}
	return found
}

func (r *Report) list(b *Builder, reason Reason, indexes []uint32) {
	var other Report
	for _, index := range indexes {
		o := b.Origin(index)
		refusal := Refusal{Line: o.Line, Reason: reason, Series: o.Series.String(), T: &o.T, position: 2*uint64(index) + 1}
		if reason == NoRoom && series.IsStale(o.Series.Name) {
			refusal.Message = fmt.Sprintf("the index has no room for the stale marker of %.200s, so its last value goes on holding: "+
				"raise --memory or add nodes", refusal.Series)
		} else if reason == NoRoom {
			refusal.Message = fmt.Sprintf("the index has no room for %.200s or for its time: check the sender's clock and labels, "+
				"or raise --memory or add nodes", refusal.Series)
		}
		other.First = append(other.First, refusal)
	}
	r.Merge(&other)
}

// Merge adds the report of another stretch of the same request.
func (r *Report) Merge(other *Report) {
	r.Replays += other.Replays
	r.Skipped += other.Skipped
	r.Markers += other.Markers
	r.Refused += other.Refused
	r.First = append(r.First, other.First...)
	slices.SortStableFunc(r.First, func(a, b Refusal) int {
		return cmp.Or(cmp.Compare(a.Line, b.Line), cmp.Compare(a.position, b.position))
	})
	r.First = r.First[:min(len(r.First), ListedRefusals)]
}
