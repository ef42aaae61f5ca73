package worker

import (
	"maps"
	"slices"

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
	limit  int
	names  []series.Series // in order
	doubts []doubt         // by name
}

// doubt is a name that is listed if any of some series has a point in the range.
type doubt struct {
	name series.Series
	ids  []uint32
}

func newListing(req *wire.ResolveRequest, views []home.View) *listing {
	reduction := chart.Reduction{DropName: req.Reduce.DropName, Keep: req.Reduce.Keep, Others: chart.Others(req.Reduce.Others)}
	sure := make([]series.Series, 0, len(views))
	for i := range views {
		if !views[i].MayBeEmpty {
			sure = append(sure, views[i].Series)
		}
	}
	l := &listing{limit: req.Names, names: firstNames(reduction.Apply(sure[:0], sure), req.After, req.Names)}
	reduce, ids := reduction.Reducer(), map[series.Series][]uint32{}
	for i := range views {
		if !views[i].MayBeEmpty {
			continue
		}
		if name := reduce(views[i].Series); wire.IsAfter(name, req.After) && l.lacks(name) {
			ids[name] = append(ids[name], views[i].ID)
		}
	}
	for _, name := range slices.SortedFunc(maps.Keys(ids), series.Compare) {
		l.doubts = append(l.doubts, doubt{name, ids[name]})
	}
	return l
}

// firstNames returns the first limit names after a mark, in order. Sorting all would be slow, so they are kept in
// a list that is pruned whenever it has doubled.
func firstNames(names []series.Series, after series.Series, limit int) []series.Series {
	first, pruned := names[:0], false
	for _, s := range names {
		if !wire.IsAfter(s, after) || pruned && wire.IsAfter(s, first[limit-1]) {
			continue
		}
		first = append(first, s)
		if len(first)/2 >= limit {
			first, pruned = wire.SortedSet(first)[:limit], true
		}
	}
	first = wire.SortedSet(first)
	return first[:min(len(first), limit)]
}

// lacks reports whether a name is not in the list, but would be within its limit.
func (l *listing) lacks(name series.Series) bool {
	at, found := slices.BinarySearchFunc(l.names, name, series.Compare)
	return !found && at < l.limit
}

// finish settles the doubts, and returns an encoded GroupPlan. count takes ascending IDs.
func (l *listing) finish(count func(ids []uint32) ([]int64, error)) wire.Result {
	var found []series.Series
	for rest := l.doubts; len(rest) > 0; {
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
	plan := wire.GroupPlan{Names: l.names[:min(len(l.names), l.limit)]}
	plan.Bill.Series = int64(len(plan.Names))
	data, _ := plan.MarshalMsg(nil) // cannot fail
	return wire.Result{Data: data}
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
