package worker

import (
	"context"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/query/wire"
	"github.com/shardline/shardline/internal/sampling/levels"
	"github.com/shardline/shardline/internal/sampling/stitch"
	"github.com/shardline/shardline/internal/storage/home"
	"github.com/shardline/shardline/internal/storage/paged"
	"github.com/shardline/shardline/internal/storage/sides"
)

// Sides is what a Worker needs of a sides.Store.
type Sides interface {
	Rule() levels.Rule
	Fewest(ref *cluster.FileRef, level levels.Level) int64
	Read(ctx context.Context, task paged.Task, r *sides.Reader, refs []*cluster.FileRef, series uint32, level levels.Level, first, last int64,
		visit func(ref int, page int64, data []byte))
}

// storedRuns tells a describer of which runs this node has the level that a request can use.
type storedRuns struct {
	sides Sides // nil if there is no such level
	level levels.Level
	files map[cluster.FileID]int64 // Sides.Fewest

	window int64 // the length of one, if runs are to be joined
	joins  []joinedRun
}

func (s *storedRuns) begin(spec *stitch.Spec, sides Sides) {
	level, ok := spec.Level()
	if !ok {
		sides = nil
	}
	if s.files == nil {
		s.files = map[cluster.FileID]int64{}
	}
	clear(s.files)
	s.sides, s.level, s.window = sides, level, 0
}

func (s *storedRuns) has(run *home.Run) bool {
	if s.sides == nil || !s.sides.Rule().Has(s.level, run.Count, run.First, run.Last) {
		return false
	}
	fewest, known := s.files[run.File.ID]
	if !known {
		fewest = s.sides.Fewest(run.File, s.level)
		s.files[run.File.ID] = fewest
	}
	return run.Count >= fewest
}

func isStored(t wire.WorkTask) bool { return t.Stored }

// answerStored answers a task from the side files that are here. It needs nothing of the replica, which may be behind.
func (call *workCall) answerStored(dst []byte, sh *shift, s *scratch) ([]byte, error) {
	s.refs = s.refs[:0]
	for _, file := range call.Runs[call.runsAt[sh.task]:call.runsAt[sh.task+1]] {
		s.refs = append(s.refs, &call.Files[file])
	}
	defer func() { clear(s.refs) }()
	return s.AnswerStored(dst, call.spec, call.Tasks[sh.task].Question, call.pagesOf(sh, s))
}

// pagesOf reads the levels of a task's series in the files s.refs.
func (call *workCall) pagesOf(sh *shift, s *scratch) stitch.PageSource {
	return func(level levels.Level, first, last int64, visit func(int, int64, []byte)) {
		if sides := call.worker.cfg.Sides; sides != nil {
			sides.Read(sh.ctx, sh, &s.sides, s.refs, call.Tasks[sh.task].ID, level, first, last, visit)
		}
	}
}
