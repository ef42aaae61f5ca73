package loader

import (
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/tools/importer/mapping"
	"github.com/shardline/shardline/internal/tools/importer/reader"
)

// maxProblems is how many problems a Report lists.
const maxProblems = 100

// Problem is something in the file that was not stored.
type Problem struct {
	Line int // counted from 1, in Report.Unit
	Text string
}

// Report is the outcome of an import.
type Report struct {
	Format  reader.Format
	Mapping *mapping.Mapping // of a table, as far as it is known
	Unit    string           // what a Problem's Line counts: "line", "row" or "point"
	Notes   []string         // how the file was read, and what in it is not data

	Rows        int // of data
	Series      int // unknown for line protocol, as are Points, First and Last
	Points      int // that the cluster has answered for; when only checking, that would be sent
	First, Last int64
	Sent        bool // some request went out

	Replays   int       // points that were already stored
	Conflicts int       // points whose timestamp holds another value
	Refused   int       // all the values that were not stored, conflicts included
	Problems  []Problem // the earliest that are known, in order

	// Of a replacement.
	OldSeries, OldPoints, OldSpared int64 // that would go, if it only counts
	TooOld                          int64 // new points that retention has left out

	mu sync.Mutex
}

func (r *Report) note(format string, args ...any) {
	r.Notes = append(r.Notes, fmt.Sprintf(format, args...))
}

// cover widens First and Last.
func (r *Report) cover(t []int64) {
	if len(t) == 0 {
		return
	}
	if r.Series == 0 {
		r.First, r.Last = math.MaxInt64, math.MinInt64
	}
	r.First, r.Last = min(r.First, slices.Min(t)), max(r.Last, slices.Max(t))
}

// refuse records values that the importer cannot read or send.
func (r *Report) refuse(line, values int, format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.Refused += values
	r.list(line, format, args...)
}

func (r *Report) list(line int, format string, args ...any) {
	at, _ := slices.BinarySearchFunc(r.Problems, line+1, func(p Problem, line int) int { return p.Line - line })
	if at < maxProblems {
		r.Problems = slices.Insert(r.Problems, at, Problem{line, fmt.Sprintf(format, args...)})
		r.Problems = r.Problems[:min(len(r.Problems), maxProblems)]
	}
}

// answered records the cluster's answer to a request. fileLine translates a line of the request.
func (r *Report) answered(points int, result client.WriteResult, refused *client.Error, fileLine func(int) int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.Points += points
	r.Replays += result.Replays
	if refused == nil {
		return
	}
	r.Points -= min(points, refused.RefusedCount)
	r.Refused += refused.RefusedCount
	for _, p := range refused.Refused {
		switch {
		case p.Reason == "conflict":
			r.Conflicts++
			r.list(fileLine(p.Line), "conflict: %s already has another value at %s", p.Series, formatTime(p.T))
		case p.Series != "":
			r.list(fileLine(p.Line), "%s: %s", p.Reason, p.Series)
		default:
			r.list(fileLine(p.Line), "%s", p.Reason)
		}
	}
}

func formatTime(t int64) string { return time.Unix(0, t).UTC().Format(time.RFC3339Nano) }
