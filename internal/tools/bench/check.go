package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/sampling/reference"
	"github.com/shardline/shardline/internal/tools/fleet"
)

const (
	// checkStride spreads a class's checks over a phase: its first dashboard, its 11th, and so on.
	checkStride = 10
	// wholePoints is the most raw points of one series that a check holds in memory.
	wholePoints = 10_000_000
	maxProblems = 10
)

// claim is what an answer said of one series.
type claim struct {
	series          int
	method          chart.Method
	start, end      int64
	step            uint64 // of the grid, or zero
	origin          int64  // the history begins here, which the grid can reach past
	ackedUntil      int64  // earlier points were acknowledged before the question was sent
	holed           bool   // later points may have come out of order, so nothing says which the answer should have
	asked, answered time.Time
	rawPoints       int64
	t               []int64
	v               []float64
}

// storedFrom returns the start of the points that the snapshot must have held, but for retention. An earlier run may
// have loaded more, and every method returns the first point.
func (c *claim) storedFrom() int64 {
	from := c.origin
	if len(c.t) > 0 {
		from = min(from, c.t[0])
	}
	return max(from, c.start)
}

// storedUntil returns the end of the points that the snapshot must have held. Writes in flight may or
// may not be in it, but they arrive in order, and every method returns the last point.
func (c *claim) storedUntil() int64 {
	until := c.ackedUntil
	if len(c.t) > 0 {
		until = max(until, c.t[len(c.t)-1]+1)
	}
	return min(until, c.end)
}

// Checks is the outcome of holding answers to the reference. It counts series.
type Checks struct {
	Exact    int      `json:"exact"`
	Expired  int      `json:"expired"` // of those, with a retention cut-off after the start of the range
	Wrong    int      `json:"wrong"`
	Skipped  int      `json:"skipped"` // too long to check by its method
	Problems []string `json:"problems,omitempty"`
}

// Add counts other checks too.
func (c *Checks) Add(o Checks) {
	c.Exact, c.Expired, c.Wrong, c.Skipped = c.Exact+o.Exact, c.Expired+o.Expired, c.Wrong+o.Wrong, c.Skipped+o.Skipped
	c.Problems = append(c.Problems, o.Problems...)
}

// checker keeps a sample of answers during a run, and checks them afterwards, when that disturbs nothing.
type checker struct {
	fleet     *fleet.Fleet
	points    int
	perPhase  int
	retention retention.Policy

	mu     sync.Mutex
	seen   map[int]int // dashboards of each class in this phase
	claims []claim
	result Checks
}

func (c *checker) newPhase() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.seen = map[int]int{}
}

// wants reports whether to check the dashboard that is about to open.
func (c *checker) wants(class int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.seen == nil {
		return false
	}
	n := c.seen[class]
	c.seen[class]++
	return n%checkStride == 0 && n/checkStride < c.perPhase
}

// keep compares the series of an answer with those asked for. It keeps for checking all that are
// absent, and a sample of the others.
func (c *checker) keep(asked []claim, lines []client.Line, sample int) {
	absent := map[int]claim{}
	for _, a := range asked {
		a.answered = time.Now()
		absent[a.series] = a
	}
	var kept []claim
	for n, k := range rand.Perm(len(lines)) {
		line := lines[k]
		i, inFleet := seriesIndex(c.fleet, line.Series)
		a, ok := absent[i]
		if !ok || !inFleet {
			c.record(fmt.Errorf("%s came twice, or was not asked for", line.Series))
			continue
		}
		delete(absent, i)
		if n < sample && !a.holed {
			a.rawPoints, a.t, a.v = line.RawPoints, slices.Clone(line.T), slices.Clone(line.V)
			kept = append(kept, a)
		}
	}
	for _, a := range absent {
		kept = append(kept, a)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.claims = append(c.claims, kept...)
}

var errTooLong = errors.New("too long to check")

func (c *checker) record(err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case err == nil:
		c.result.Exact++
	case errors.Is(err, errTooLong):
		c.result.Skipped++
	default:
		c.result.Wrong++
		if c.result.Wrong <= maxProblems {
			c.result.Problems = append(c.result.Problems, err.Error())
		}
	}
}

// finish checks the kept answers.
func (c *checker) finish(ctx context.Context) Checks {
	var whole errgroup.Group
	var expired atomic.Int64
	whole.SetLimit(min(runtime.GOMAXPROCS(0), 16))
	check := func(a claim, by func(context.Context, claim) error) {
		err := by(ctx, a)
		if ctx.Err() == nil {
			if err != nil {
				err = fmt.Errorf("%s in [%d, %d): %w", c.fleet.Series(a.series), a.start, a.end, err)
			}
			c.record(err)
			if err == nil && c.keptFrom(a) > a.storedFrom() {
				expired.Add(1)
			}
		}
	}
	for _, a := range c.claims {
		if c.fleet.Rate(a.series)*time.Duration(a.storedUntil()-c.keptFrom(a)).Seconds() > wholePoints {
			check(a, c.checkByBucket)
		} else if ctx.Err() == nil {
			whole.Go(func() error { check(a, c.checkWhole); return nil })
		}
	}
	_ = whole.Wait() // the outcomes are recorded
	c.result.Expired = int(expired.Load())
	return c.result
}

func (c *checker) checkWhole(_ context.Context, a claim) error {
	t, v := c.fleet.Append(nil, nil, a.series, c.keptFrom(a), a.storedUntil())
	if int64(len(t)) != a.rawPoints {
		return fmt.Errorf("raw_points is %d, want %d", a.rawPoints, len(t))
	}
	t, v = reference.OnGrid(a.method, t, v, a.grid(), c.points)
	return a.mustBe(t, v)
}

func (c *claim) grid() chart.Grid { return chart.Grid{Start: c.start, End: c.end, Step: c.step} }

func (c *claim) mustBe(t []int64, v []float64) error {
	if len(t) != len(c.t) {
		return fmt.Errorf("%d points came, want %d", len(c.t), len(t))
	}
	for k := range t {
		if err := c.mustHave(k, t[k], v[k]); err != nil {
			return err
		}
	}
	return nil
}

func (c *claim) mustHave(k int, t int64, v float64) error {
	if c.t[k] != t || math.Float64bits(c.v[k]) != math.Float64bits(v) {
		return fmt.Errorf("point %d is (%d, %v), want (%d, %v)", k, c.t[k], c.v[k], t, v)
	}
	return nil
}
