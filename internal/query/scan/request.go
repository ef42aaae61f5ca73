package scan

import (
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/query/wire"
)

// Request builds a wire.ScanRequest, which names each program, group, file and source once.
type Request struct {
	wire.ScanRequest
	programs map[*Item]int
	groups   map[*Group]int
	files    map[*cluster.FileRef]int
	sources  map[*Source]int
}

// NewRequest takes one that has no tasks.
func NewRequest(head *wire.ScanRequest) *Request {
	return &Request{*head, map[*Item]int{}, map[*Group]int{}, map[*cluster.FileRef]int{}, map[*Source]int{}}
}

// Add completes a task with a span, and adds it.
func (r *Request) Add(task wire.ScanTask, s *Span) {
	item := s.Line.Item
	task.First, task.Last, task.Feeds = s.First, s.Last, make([]wire.ScanFeed, len(s.sources))
	task.Program = mention(&r.Programs, r.programs, item, func() wire.ScanProgram {
		program := wire.ScanProgramOf(&item.Program)
		program.Tests = item.wireTests()
		return program
	})
	for i, sources := range s.sources {
		if i < len(s.Carried) {
			task.Feeds[i].Carry = wire.ScanCarryOf(s.Carried[i])
		}
		if i < len(s.spared) {
			task.Feeds[i].SetSpared(sparedIn(s.spared[i], s.First, s.Last)) // an export moves First on
		}
		for _, source := range within(sources, s.First, s.Last) {
			at := mention(&r.Sources, r.sources, source, func() wire.ScanSource { return r.describe(source) })
			task.Feeds[i].Sources = append(task.Feeds[i].Sources, uint32(at))
		}
	}
	for k, e := range s.enders {
		feed := &task.Feeds[len(item.Inputs)+k]
		feed.Ends, feed.AtSameTime = e.input, e.atSameTime
	}
	r.Tasks = append(r.Tasks, task)
}

func (r *Request) describe(s *Source) wire.ScanSource {
	out := wire.ScanSource{ID: s.Plan.ID, First: s.First, Last: s.Last, Loose: s.loose, AtHome: s.AtHome}
	out.Group = mention(&r.Groups, r.groups, s.group, func() wire.GroupAt { return s.group.At })
	for _, run := range s.runs {
		file := &s.group.Files[run]
		out.Runs = append(out.Runs, uint32(mention(&r.Files, r.files, file, func() cluster.FileRef { return *file })))
		out.Holes = append(out.Holes, s.Plan.Holes.In(file.ID)...)
	}
	return out
}

// mention returns the place of a key's item in a list, to which it adds the item if need be.
func mention[K comparable, V any](list *[]V, places map[K]int, key K, item func() V) int {
	at, known := places[key]
	if !known {
		at = len(*list)
		places[key], *list = at, append(*list, item())
	}
	return at
}
