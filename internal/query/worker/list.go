package worker

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/storage/home"
)

// namesPerCount is how many names in doubt are settled together.
const namesPerCount = 512

// listing is the first names of one group that a request asks for. Where the range lies inside a run, only its
// file can tell whether the series has a point there. So files are asked, but only about names that would be listed.
type listing struct {
	after  series.Series
	limit  int
	types  bool
	reduce func(series.Series) series.Series

	// Sorting all names would be slow, so the list is pruned whenever it has doubled. If full, it begins with limit names in order.
	names  []series.Series
	full   bool
	unsure map[series.Series][]uint32
}

// doubt is a name that is listed if any of some series has a point in the range.
type doubt struct {
	name series.Series
	ids  []uint32
}

// list answers for one group. It fails only when ctx ends.
func (w *Worker) list(ctx context.Context, matching *matching, req *wire.ResolveRequest, ask *wire.GroupAsk, sel *home.Selection) (wire.Result, error) {
	turn := matching.turn
	if err := w.scans.Acquire(ctx, turn.flow, turn.born, 1); err != nil {
		return wire.Result{}, err
	}
	endScan := sync.OnceFunc(func() { w.scans.Release(turn.flow, 1) })
	defer endScan()
	l := newListing(req)
	sel.Visit, sel.OnePerShape = l.add, wantsOnlyShapes(req, sel)
	var failure error
	core := core{turn: turn}
	err := core.run(ctx, func() error {
		_, failure = matching.read(ctx, ask, sel, &core, nil)
		l.sort()
		return nil
	})
	if err != nil {
		return wire.Result{}, err
	}
	if failure != nil {
		return wire.Result{Err: cluster.AsError(failure)}, nil
	}
	// The rest may wait for other nodes, so it holds no core. Many doubts take as much memory as a scan.
	if len(l.unsure) <= 2*namesPerCount {
		endScan()
	}
	return l.finish(func(ids []uint32) ([]int64, error) {
		return w.cfg.Home.Count(ctx, ask.Group, ask.Index, ids, sel.First, sel.Last)
	}), nil
}

// wantsOnlyShapes reports whether all series of one shape are listed alike. Within a range, few series surely have a point.
func wantsOnlyShapes(req *wire.ResolveRequest, sel *home.Selection) bool {
	keepsOthers := slices.ContainsFunc(req.Reduce.Keep, func(label string) bool { return !slices.Contains(series.SourceLabels, label) })
	return req.Reduce.Others != 0 && !keepsOthers && !req.Reduce.Types && sel.First == math.MinInt64 && sel.Last >= math.MaxInt64-1 &&
		!sel.Spared && !sel.Enders && (sel.Kinds == nil || *sel.Kinds != series.NumbersElseText)
}

func newListing(req *wire.ResolveRequest) *listing {
	reduction := chart.Reduction{DropName: req.Reduce.DropName, Keep: req.Reduce.Keep, Others: chart.Others(req.Reduce.Others)}
	return &listing{after: req.After, limit: req.Names, types: req.Reduce.Types, reduce: reduction.Reducer(), unsure: map[series.Series][]uint32{}}
}

// add takes some of the group's series.
func (l *listing) add(views []home.View) {
	for i := range views {
		name := l.reduce(views[i].Series)
		if l.types {
			name.Name += views[i].Type.Mark()
			if series.IsText(views[i].Series.Name) {
				name = name.Text() // even if its name was dropped
			}
		}
		switch {
		case !wire.IsAfter(name, l.after) || l.full && wire.IsAfter(name, l.names[l.limit-1]):
		case views[i].MayBeEmpty:
			l.unsure[name] = append(l.unsure[name], views[i].ID)
		default:
			if len(l.names) == cap(l.names) {
				l.prune()
			}
			l.names = append(l.names, name)
		}
	}
}

// prune leaves the first names in order, and room for as many again.
func (l *listing) prune() {
	l.sort()
	l.names = slices.Grow(l.names, max(len(l.names), namesPerCount))
}

func (l *listing) sort() {
	l.names = wire.SortedSet(l.names)
	l.names, l.full = l.names[:min(len(l.names), l.limit)], len(l.names) >= l.limit
}

// doubts returns, by name, those that would be listed. The names must be sorted.
func (l *listing) doubts() (doubts []doubt) {
	maps.DeleteFunc(l.unsure, func(name series.Series, _ []uint32) bool { return !l.lacks(name) })
	for _, name := range slices.SortedFunc(maps.Keys(l.unsure), series.Compare) {
		doubts = append(doubts, doubt{name, l.unsure[name]})
	}
	return doubts
}

// lacks reports whether a name is not in the list, but would be within its limit.
func (l *listing) lacks(name series.Series) bool {
	at, found := slices.BinarySearchFunc(l.names, name, series.Compare)
	return !found && at < l.limit
}

// finish settles the doubts of a sorted listing, and returns an encoded GroupPlan. count takes ascending IDs.
func (l *listing) finish(count func(ids []uint32) ([]int64, error)) wire.Result {
	var found []series.Series
	for rest := l.doubts(); len(rest) > 0; {
		before, _ := slices.BinarySearchFunc(l.names, rest[0].name, series.Compare)
		n := min(len(rest), namesPerCount, l.limit-before-len(found))
		if n <= 0 {
			break
		}
		some, err := settle(rest[:n], count)
		if err != nil {
			return wire.Result{Err: cluster.AsError(err)}
		}
		found, rest = append(found, some...), rest[n:]
	}
	if len(found) > 0 {
		l.names = wire.SortedSet(append(l.names, found...))
	}
	sent, _ := wire.FirstNames(l.names, l.limit)
	plan := wire.GroupPlan{Names: sent}
	plan.Bill.Series = int64(len(plan.Names))
	return wire.Result{Data: wire.Encode(&plan)}
}

// settle returns the names that have points. It tries one series of each, and more only where that has none.
func settle(doubts []doubt, count func(ids []uint32) ([]int64, error)) (found []series.Series, err error) {
	for tries := 1; len(doubts) > 0; tries = min(4*tries, max(1, namesPerCount/max(1, len(doubts)))) {
		var ids []uint32
		for _, d := range doubts {
			ids = append(ids, d.ids[:min(tries, len(d.ids))]...)
		}
		slices.Sort(ids)
		counts, err := count(ids)
		if err != nil {
			return nil, err
		}
		hasPoints := func(id uint32) bool {
			at, _ := slices.BinarySearch(ids, id)
			return counts[at] > 0
		}
		var open []doubt
		for _, d := range doubts {
			if tried := min(tries, len(d.ids)); slices.ContainsFunc(d.ids[:tried], hasPoints) {
				found = append(found, d.name)
			} else if tried < len(d.ids) {
				open = append(open, doubt{d.name, d.ids[tried:]})
			}
		}
		doubts = open
	}
	return found, nil
}
