package worker

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/query/wire"
)

// placed is where a task stood in its request.
type placed struct {
	group, task, runsAt int
	file                uint32 // its first, counting from one
}

func comparePlaced(a, b placed) int {
	return cmp.Or(cmp.Compare(a.group, b.group), cmp.Compare(a.file, b.file), cmp.Compare(a.task, b.task))
}

// sortByFile puts the tasks of one file together, where a gateway lists those of one series. A chunk then opens few
// files, and its reads are neighbours. It returns the new order, or nil if that is the old one.
func sortByFile(req *wire.WorkRequest) []placed {
	if len(req.Files) < 2 {
		return nil
	}
	order, at := make([]placed, len(req.Tasks)), 0
	for i := range req.Tasks {
		t := &req.Tasks[i]
		order[i] = placed{group: t.Group, task: i, runsAt: at}
		if t.Runs > 0 {
			order[i].file = req.Runs[at] + 1
		}
		at += t.Runs
	}
	if slices.IsSortedFunc(order, comparePlaced) {
		return nil
	}
	slices.SortFunc(order, comparePlaced)
	n, runs := len(req.Tasks), make([]uint32, 0, len(req.Runs))
	req.Tasks = append(req.Tasks, req.Tasks...) // in memory that is reused
	for i, p := range order {
		req.Tasks[i] = req.Tasks[n+p.task]
		runs = append(runs, req.Runs[p.runsAt:][:req.Tasks[i].Runs]...)
	}
	clear(req.Tasks[n:])
	req.Tasks, req.Runs = req.Tasks[:n], runs
	return order
}

// asAsked puts results back in the order of the request.
func asAsked(results []wire.Result, order []placed) []wire.Result {
	if order == nil {
		return results
	}
	asked := make([]wire.Result, len(results))
	for i, p := range order {
		asked[p.task] = results[i]
	}
	return asked
}
