package sides

import (
	"cmp"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/sampling/levels"
)

// stepPoints take under a millisecond.
const stepPoints = 8 << 10

// feeder gives a levels.Builder the points of some runs in time order. Its zero value is ready.
type feeder struct {
	left  []unfed // by their next times
	spare []*runBuffer
}

// unfed is the rest of a run.
type unfed struct {
	run  *slice.Run
	next int64 // its first time
	*runBuffer
}

// runBuffer holds the latest points that were read of a run.
type runBuffer struct {
	reader    slice.Reader
	read, fed int // of the run, and of t
	t         []int64
	v         []float64
}

// feed adds all the points, and finishes the builder's run. It gives up at a time that comes twice.
func (f *feeder) feed(to *levels.Builder, runs []slice.Run, step func() error) (distinct bool, _ error) {
	f.left = f.left[:0]
	for i := range runs {
		first, _ := runs[i].Span()
		f.left = append(f.left, unfed{run: &runs[i], next: first})
	}
	for len(f.left) > 0 {
		slices.SortFunc(f.left, func(a, b unfed) int { return cmp.Compare(a.next, b.next) })
		u, until := &f.left[0], int64(math.MaxInt64)
		if len(f.left) > 1 {
			until = f.left[1].next
		}
		if u.next == until {
			return false, nil
		}
		if u.runBuffer == nil {
			u.runBuffer = f.open(u.run)
		}
		ended, err := u.feedBefore(to, until, step)
		if err != nil {
			return false, err
		}
		if ended {
			f.spare = append(f.spare, u.runBuffer)
			f.left = slices.Delete(f.left, 0, 1)
		}
	}
	to.Finish()
	return true, nil
}

func (f *feeder) open(run *slice.Run) *runBuffer {
	if len(f.spare) == 0 {
		f.spare = append(f.spare, new(runBuffer))
	}
	b := f.spare[len(f.spare)-1]
	f.spare, b.read, b.fed, b.t = f.spare[:len(f.spare)-1], 0, 0, b.t[:0]
	b.reader.Reset(run)
	return b
}

func (u *unfed) feedBefore(to *levels.Builder, until int64, step func() error) (ended bool, err error) {
	for {
		end := u.fed + slice.Search(u.t[u.fed:], until)
		to.Add(u.t[u.fed:end], u.v[u.fed:end])
		if u.fed = end; end < len(u.t) {
			u.next = u.t[end]
			return false, nil
		}
		if u.read == u.run.Len() {
			return true, nil
		}
		if u.read%(32*stepPoints) == 0 {
			u.reader.ReadAhead(0, u.read, min(u.read+32*stepPoints, u.run.Len()))
		}
		u.t, u.v, err = u.reader.AppendPoints(u.t[:0], u.v[:0], u.read, min(u.read+stepPoints, u.run.Len()))
		if u.read, u.fed = u.read+len(u.t), 0; err == nil {
			err = step()
		}
		if err != nil {
			return false, err
		}
	}
}
