package write

import (
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/spell"
	"github.com/shardline/shardline/internal/storage/home"
	"github.com/shardline/shardline/internal/storage/state"
)

// The limits of one replacement, which keep its log entries small.
const (
	maxReplacedSeries    = 20_000
	maxReplacedNameBytes = 4 << 20
)

const (
	// replaceCallTime bounds one call to a leader.
	replaceCallTime = time.Minute
	// replaceStride is how many points of a row are added at a time.
	replaceStride = 1 << 10
)

// ReplaceOptions is what a replacement needs of the node.
type ReplaceOptions struct {
	// StepBytes is about the most memory that its points take.
	StepBytes int64
	Spool     Spool
	// ReadToken decodes the replacement's snapshot, if it has one.
	ReadToken func(token string) (cut cluster.Cut, generation uint64, err error)
	// CheckBaton fails if the replacement's baton has passed on. It is needed only if there is one.
	CheckBaton func(ctx context.Context, number uint64) (cluster.Cut, error)
}

// replacement gathers points, and stages them at their groups' leaders whenever they fill its memory.
type replacement struct {
	*Client
	*chart.Replacement
	ReplaceOptions
	results *home.Results
	homes   cluster.Homes
	id      state.WriteID
	cut     cluster.Cut // from after it began
	seen    cluster.Cut // of UnchangedSince

	builder   batch.Builder
	groups    []staged
	short     bool      // all its points fit in one step
	spool     spoolFile // has them otherwise
	spans     []state.Replaced
	progress  map[series.Series]*progress
	nameBytes int
	stepBytes atomic.Int64 // that it has in Client.built
	result    chart.Replaced
}

// progress is what a replacement has had of one series.
type progress struct {
	span int
	next int64 // the earliest time that may follow
	as   series.Type
}

// Replace returns once a cut covers the whole replacement. After a cluster.BadRequest it has changed nothing. After
// another error each device has its old points or its new ones.
func (c *Client) Replace(ctx context.Context, asked *chart.Replacement, opts ReplaceOptions) (chart.Replaced, error) {
	r := &replacement{
		Client: c, Replacement: asked, ReplaceOptions: opts, progress: map[series.Series]*progress{}, spool: spoolFile{Spool: opts.Spool},
		results: home.ResultsIn(ctx),
	}
	defer r.spool.drop()
	defer r.stopAwaiting()
	defer func() { c.built.remove(r.id) }()
	err := r.begin(ctx)
	if err == nil {
		err = r.read(ctx)
	}
	if err != nil || len(r.spans) == 0 {
		return r.result, err
	}
	end := func(error) {}
	if r.Record != nil && !r.DryRun {
		end = r.Record(r.describe())
	}
	if err = r.finish(ctx); cluster.Is(err, cluster.BadRequest) { // it is too late to refuse
		err = cluster.Errorf(cluster.Unavailable, "%v", err)
	}
	end(err)
	return r.result, err
}

// describe returns a scope that has all the spans.
func (r *replacement) describe() *chart.Scope {
	scope := &chart.Scope{Start: math.MaxInt64, End: math.MinInt64}
	for _, span := range r.spans {
		scope.Exact, scope.Start, scope.End = append(scope.Exact, span.Series), min(scope.Start, span.First), max(scope.End, min(span.Last, batch.MaxTime)+1)
	}
	return scope
}

func (r *replacement) begin(ctx context.Context) (err error) {
	ctx, cancel := r.cfg.Runtime.WithTimeout(ctx, replaceCallTime)
	defer cancel()
	r.built.remove(r.id)
	r.stepBytes.Store(0)
	r.id = state.WriteID{High: r.cfg.Runtime.Rand(), Low: r.cfg.Runtime.Rand()}
	if r.cut, err = r.cfg.Control.ReadCut(ctx); err != nil {
		return err
	}
	if r.cfg.Control.Topology().Standby != nil {
		return cluster.StandbyRefusal(cluster.BadRequest)
	}
	topology := r.cfg.Control.Topology()
	if r.homes = topology.HomesAt(len(r.cut)); r.homes.Placed != nil {
		r.homes = topology.Homes()
	}
	if r.groups = make([]staged, r.homes.Count); r.UnchangedSince == "" {
		return nil
	}
	var generation uint64
	r.seen, generation, err = r.ReadToken(r.UnchangedSince)
	if err == nil && (len(r.seen) != len(r.cut) || generation != r.homes.Generation()) { // its indexes may be those of other groups
		return chart.ErrChanged
	}
	return err
}

func (r *replacement) read(ctx context.Context) error {
	for {
		row, as, err := r.Next()
		if errors.Is(err, io.EOF) {
			r.short = !slices.ContainsFunc(r.groups, func(at staged) bool { return at.steps > 0 })
			return r.stage(ctx)
		}
		if err == nil {
			err = r.note(row, as)
		}
		for from := 0; err == nil && from < len(row.T) && !r.DryRun; from += replaceStride {
			err = r.add(ctx, row, as, from, min(from+replaceStride, len(row.T)))
		}
		if err != nil {
			return err
		}
	}
}

// note checks a row, and widens the span of its series.
func (r *replacement) note(row *chart.Line, as series.Type) error {
	name := row.Series
	if len(row.T) == 0 && r.Range == nil {
		return nil
	}
	refuse := func(why any) error { return cluster.Errorf(cluster.BadRequest, "%.300s: %v", name, why) }
	p := r.progress[name]
	if p == nil {
		if r.nameBytes += len(name.Name) + len(name.Device); len(r.spans) == maxReplacedSeries || r.nameBytes > maxReplacedNameBytes {
			return cluster.Errorf(cluster.BadRequest, "a replacement may have %d series, with %d bytes of names and labels", maxReplacedSeries, maxReplacedNameBytes)
		}
		span := state.Replaced{Series: name}
		if r.Range != nil {
			span.First, span.Last = r.Range.Start, r.Range.Last()
		} else {
			span.First = row.T[0]
		}
		p = &progress{span: len(r.spans), next: math.MinInt64, as: as}
		r.progress[name], r.spans = p, append(r.spans, span)
	}
	span := &r.spans[p.span]
	for i, t := range row.T {
		switch {
		case t < p.next:
			return refuse("its times must ascend, with none twice")
		case t < span.First || t > batch.MaxTime || r.Range != nil && t > span.Last:
			return refuse("it has a point outside the range")
		case as != p.as:
			return refuse("it has rows of integers and rows of floats")
		case row.Text != nil && spell.Check(row.Text[i]) != nil:
			return refuse(spell.Check(row.Text[i]))
		case row.Text == nil && (math.IsNaN(row.V[i]) || math.IsInf(row.V[i], 0)):
			return refuse("it has a value that is not finite")
		}
		if p.next = t + 1; r.Range == nil {
			span.Last = t
		}
	}
	r.result.Series, r.result.Points = int64(len(r.spans)), r.result.Points+int64(len(row.T))
	return nil
}

func (r *replacement) add(ctx context.Context, row *chart.Line, as series.Type, from, to int) (err error) {
	if row.Text != nil {
		r.builder.AddText(row.Series.Numbers(), row.T[from:to], row.Text[from:to], 0)
	} else {
		r.builder.AddTyped(row.Series, as, row.T[from:to], row.V[from:to], 0)
	}
	if r.Reserve != nil {
		err = r.Reserve(r.builder.Bytes() + 4*int64(r.nameBytes) + r.stepBytes.Load())
	}
	if err == nil && r.builder.Bytes() >= r.StepBytes {
		err = r.stage(ctx)
	}
	return err
}
