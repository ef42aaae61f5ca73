package plan

import (
	"time"

	"github.com/shardline/shardline/internal/model/chart"
)

// maxCells bounds the raw points and aggregates of one request, which fill() can make from nothing.
const maxCells = 2 << 20

var errTooManyCells = refuse("the answer would have over %d values: choose longer windows, a shorter range, fewer series or fill(none)", maxCells)

func (s *Session) spend(rows, columns int) error {
	if rows*columns > maxCells-s.cells {
		return errTooManyCells
	}
	s.cells += rows * columns
	return nil
}

// maxWork bounds about how long one request's formulas and stages take at the gateway.
const maxWork = 5 * time.Second

func (s *Session) spendWork(rows int, nanos int64) error {
	if s.work += time.Duration(int64(rows) * nanos); s.work > maxWork {
		return refuse("the functions would take over %v on so many values: choose longer windows, a shorter range or fewer series", maxWork)
	}
	return nil
}

// maxPicks bounds the points of one request's samples, at 16 bytes each. Each line counts as linePicks more.
const maxPicks, linePicks = chart.BudgetBytes / 16, 16

func (s *Session) spendPicks(lines []chart.Line) error {
	picks := s.picks
	for i := range lines {
		picks += linePicks + len(lines[i].T) + len(lines[i].Gaps)
	}
	if picks > maxPicks {
		return refuse("the request's samples would have over %d points in all: ask for fewer, or send the statements apart", maxPicks)
	}
	s.picks = picks
	return nil
}

// maxTags bounds the tags of one request's groups. Each group has every key of GROUP BY, if only with an empty value.
const maxTags = 1 << 19

func (s *Session) spendTags(groups, keys int) error {
	if groups*keys > maxTags-s.tags {
		return refuse("the answer's groups would have over %d tags in all: GROUP BY fewer tags, or choose fewer series", maxTags)
	}
	s.tags += groups * keys
	return nil
}
