package write

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/admission/gate"
	"github.com/shardline/shardline/internal/admission/memory"
	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/cluster"
)

const (
	// openingPoints, for each core, may be in the cluster before its rate is known.
	openingPoints = 25_000
	// sweepEvery is how often a Line that is in use looks at what waits, and whether it was paused.
	sweepEvery = 50 * time.Millisecond
	// CloseGrace is how long after its request a sender that does not wait may take to close. No write fails sooner.
	CloseGrace = 100 * time.Millisecond
	// In an outage, a write that has been under way for stuckAfter waits for what is lost.
	stuckAfter = 150 * time.Millisecond
	// A write of over smallPoints that are all backfillAge old waits for up to backfillYield while queries queue for the node's cores.
	backfillAge, backfillYield = 10 * time.Minute, time.Second
	// sizes is how many sizes of post have their own lanes.
	sizes = 3
)

// Cluster is where a Line's posts go. *Client is one.
type Cluster interface {
	Send(ctx context.Context, trip *Trip)
	// Tick returns how often all gateways now send what is in no hurry, and UntilTick the time until they next do.
	Tick() time.Duration
	UntilTick() time.Duration
	// IsSlow reports whether the check of a point at some time may take seconds.
	IsSlow(t int64) bool
	// NearPresent returns the times outside which a point may have its whole part held back, or refused.
	NearPresent() (first, last int64)
	// OnOutage sets what is called while calls hang because nodes are out of reach, or a leader has halted.
	OnOutage(f func())
}

// Way is a Line's way to the cluster.
type Way struct {
	Cluster

	Homes func() cluster.Homes // zero while the node does not know its cluster
	Turns *gate.Cores
	// LacksMarkers, if set, reports that the cluster is known to have a version without stale markers.
	LacksMarkers func() bool
	// ListsFields, if set, reports that the cluster is known to read parts that list the fields of their lines.
	ListsFields func() bool
	// Count, if set, is told of each post that is stored.
	Count func(p *Post)
	// Contain, if set, turns a panic into an error when it is deferred.
	Contain func(err *error)
}

// safely runs a step in which a bug must end only the writes at hand.
func (w *Way) safely(step func()) (err error) {
	if w.Contain != nil {
		defer w.Contain(&err)
	}
	step()
	return nil
}

// looksSlow judges a post that has not been parsed by the glance at it.
func (w *Way) looksSlow(p *Post) bool {
	if w.Cluster == nil || !w.IsSlow(math.MinInt64) { // no time is
		return false
	}
	if p.Builder != nil && p.Builder.Points() > 0 {
		return w.IsSlow(p.Builder.Earliest(0))
	}
	return w.IsSlow(p.First)
}

// Line is where a node's writes wait for the cluster, if they must. It lets in as many points as the cluster stores promptly,
// and joins those that go together. A refusal costs as much as storing a small write, and its sender only comes back. So a
// write is refused only if it would wait too long, or finds no memory to wait in.
//
// It decides for a whole request. If each group refused its own excess, nearly every request would lose some part.
type Line struct {
	rt       sched.Runtime
	cores    int
	way      atomic.Pointer[Way]
	failing  atomic.Int64 // the Bytes of the posts that have failed
	builders *buffers.Pool[*batch.Builder]

	mu       locks.Mutex[Line]
	lanes    [2 * sizes]lane // small writes never wait for large ones, and none waits for those that are slow to check
	memory   memory.Share
	bytes    int64
	posts    int // that have not been answered
	failed   []failure
	sweeping bool
	keeper   keeper
	refusals refusals
	pacer    pacer
}

// failure is a post that will be answered with an error, once its sender has had time to leave.
type failure struct {
	post *Post
	err  error
}

// NewLine returns the Line of a node with so many cores, whose posts may hold so much memory. Use must come before Add.
func NewLine(rt sched.Runtime, cores int, share memory.Share, log *slog.Logger) *Line {
	share.Least = share.Most / 2 // refused posts may hold as much: see Brims
	l := &Line{
		rt: rt, cores: cores, memory: share, keeper: keeper{most: share.Most / 2, log: log, bySum: map[uint64]*Post{}}, pacer: newPacer(),
		builders: buffers.NewPool[*batch.Builder](1, int(share.Most/4), keptBuilderTime),
	}
	for i := range l.lanes {
		l.lanes[i] = newLane(int64(max(2, cores)) * openingPoints)
	}
	return l
}

// Use sets the way of all later writes. A Line outlives a node that its process opens again.
func (l *Line) Use(way Way) {
	l.way.Store(&way)
	if way.Cluster != nil {
		way.OnOutage(l.outage)
	}
}

// Tick is Cluster.Tick. It takes no lock.
func (l *Line) Tick() time.Duration {
	if way := l.way.Load(); way != nil && way.Cluster != nil {
		return way.Tick()
	}
	return tick
}

func (l *Line) laneOf(points int, slow bool) *lane {
	lanes := l.lanes[:sizes]
	if slow {
		lanes = l.lanes[sizes:]
	}
	switch {
	case points <= JoinedPoints:
		return &lanes[0]
	case points <= 8*JoinedPoints:
		return &lanes[1]
	}
	return &lanes[2]
}

// Check refuses a write of about so many points that would have to wait too long, before it is parsed.
func (l *Line) Check(client string, points int) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.laneOf(points, false).isFullFor(client, l.rt.Now()) {
		return ErrOverloaded
	}
	return nil
}

// Brims reports whether so many posts are being refused that their memory must be accounted for elsewhere.
func (l *Line) Brims() bool { return l.failing.Load() > l.keeper.most }

// Add takes a post, and does not wait.
func (l *Line) Add(p *Post) {
	way := l.way.Load()
	p.slow = way.looksSlow(p)
	yields := p.Points > smallPoints && p.endsBefore(l.rt.Wall().Add(-backfillAge).UnixNano()) && way.Turns.QueriesQueue()
	l.mu.Lock()
	defer l.mu.Unlock()
	l.posts, l.bytes = l.posts+1, l.bytes+p.memory()
	switch {
	case p.Unchecked != nil:
		l.fail(p, p.Unchecked.Err)
	case !l.makeRoom(p):
		l.fail(p, ErrOverloaded)
	case yields:
		l.rt.Go(func() { l.enterAfterQueries(p, way.Turns) })
	default:
		l.enter(p, l.rt.Now())
	}
}

// enterAfterQueries is for a backfill, whose senders go as fast as they are answered, and so would take any cores that they can get.
func (l *Line) enterAfterQueries(p *Post, turns *gate.Cores) {
	ctx, cancel := l.rt.WithTimeout(context.Background(), backfillYield)
	defer cancel()
	_ = turns.Yield(ctx) // it goes either way
	l.mu.Lock()
	defer l.mu.Unlock()
	l.enter(p, l.rt.Now())
}

// makeRoom reports whether a new post has its memory. It may take that of a client with more posts waiting than its own.
func (l *Line) makeRoom(p *Post) bool {
	for l.bytes > l.memory.Capacity(l.bytes) && p.memory() > 0 && l.bytes > p.memory()+l.keeper.stats.KeptBytes {
		longest := &l.lanes[0]
		for i := range l.lanes {
			if l.lanes[i].waitingWork > longest.waitingWork {
				longest = &l.lanes[i]
			}
		}
		if len(longest.waiting) == 0 {
			return l.isOwedRoom(p)
		}
		last, own := longest.waiting[len(longest.waiting)-1], l.laneOf(p.Points, p.slow).clients[p.Client].posts
		if last.Patient || last.kept || int64(longest.clients[last.Client].posts)*last.memory() <= int64(own+1)*p.memory() {
			return l.isOwedRoom(p)
		}
		l.fail(longest.takeLast(), ErrOverloaded)
	}
	return true
}

// Write is Add, and waits for the answer.
func (l *Line) Write(p *Post) (err error) {
	answered := sched.NewSignal()
	p.Answer = func(outcome error) {
		err = outcome
		answered.Notify()
	}
	l.Add(p)
	_ = l.rt.Wait(context.Background(), answered, sched.Forever) // every post is answered in time
	return err
}

// enter needs l.mu, as do advance, fail and keepSweeping.
func (l *Line) enter(p *Post, now time.Duration) {
	if l.laneOf(p.Points, p.slow).add(p, now) {
		l.board(p, now)
	} else {
		l.notePressure(p, now)
	}
	l.keepSweeping()
}

// changeLane has a post that has proved slow to check begin again, among its like.
func (l *Line) changeLane(p *Post) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := l.rt.Now()
	l.pacer.end(p, false, now)
	p.lane.forget(p, now)
	l.enter(p, now)
	l.advance(now)
}

// advance sends off the posts whose turns have come.
func (l *Line) advance(now time.Duration) {
	for i := range l.lanes {
		for p := l.nextOf(&l.lanes[i], now); p != nil; p = l.nextOf(&l.lanes[i], now) {
			l.notePressure(p, now)
			l.board(p, now)
		}
	}
}

func (l *Line) nextOf(at *lane, now time.Duration) *Post {
	for l.stepAside(at, now) {
	}
	return at.next(now)
}

// fail leaves a post's answer to a sweep. Its memory meanwhile counts only for Brims.
func (l *Line) fail(p *Post, err error) {
	if !p.kept {
		l.bytes -= p.memory()
		l.failing.Add(p.Bytes)
	}
	if p.answerAt = p.Arrived + CloseGrace + sweepEvery/2; p.Withdraws { // Arrived may be a little early
		p.answerAt = 0
	} else if !p.kept && !p.Patient {
		p.answerAt = max(p.answerAt, l.answerAt(p.work(), err, p.Arrived, l.rt.Now()))
	}
	l.failed = append(l.failed, failure{p, err})
	l.keepSweeping()
}

// settle answers posts that have been in the cluster, or that their sources have ended.
func (l *Line) settle(way *Way, ended []failure) {
	l.mu.Lock()
	now := l.rt.Now()
	ended = slices.DeleteFunc(ended, func(e failure) bool {
		p := e.post
		l.pacer.end(p, e.err == nil, now)
		if p.lane.finish(p, e.err == nil, now); isPassing(e.err) {
			l.fail(p, e.err)
			return true
		}
		if l.posts, l.bytes = l.posts-1, l.bytes-p.memory(); p.kept {
			l.keeper.end(p, e.err, now)
		}
		return false
	})
	l.advance(now)
	l.mu.Unlock()
	for _, e := range ended {
		if e.err == nil && way.Count != nil {
			way.Count(e.post)
		}
		if !e.post.kept {
			e.post.Answer(e.err)
		}
	}
}

// isPassing reports whether the same write may succeed later.
func isPassing(err error) bool {
	e, ok := errors.AsType[*cluster.Error](err)
	return ok && (e.Code == cluster.Overloaded || e.Code == cluster.Unavailable)
}

// outage stops counting the writes that wait for what is lost. They cost the cluster nothing, and must not look like an overload.
func (l *Line) outage() {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := l.rt.Now()
	for i := range l.lanes {
		l.lanes[i].releaseStuck(now)
	}
	l.advance(now)
}

// stall is outage for some posts.
func (l *Line) stall(posts []*Post) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, p := range posts {
		p.lane.release(p, l.rt.Now())
	}
	l.advance(l.rt.Now())
}

func (l *Line) keepSweeping() {
	if l.sweeping {
		return
	}
	l.sweeping = true
	l.rt.Go(func() {
		for more := true; more; {
			began := l.rt.Now()
			_ = sched.Sleep(context.Background(), l.rt, sweepEvery)
			var due []failure
			due, more = l.sweep(began)
			for _, f := range due {
				l.answerFailure(f.post, f.err)
			}
		}
	})
}

// sweep returns the failures that are to be answered now, and whether anything is left for another sweep.
func (l *Line) sweep(last time.Duration) (due []failure, more bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	now := l.rt.Now()
	busy := l.sendersWait(now)
	for p := l.keeper.next(busy, now); p != nil; p = l.keeper.next(busy, now) {
		l.enter(p, now)
	}
	for i := range l.lanes {
		if now-last > standTime { // the process was paused
			l.lanes[i].excuse(now-last, now)
		}
	}
	l.advance(now)
	for i := range l.lanes {
		l.lanes[i].sweep(now, l.fail)
		more = more || len(l.lanes[i].waiting) > 0 || now-l.lanes[i].sentAt < promptTime
	}
	l.failed = slices.DeleteFunc(l.failed, func(f failure) bool {
		if now < f.post.answerAt {
			return false
		}
		due = append(due, f)
		return true
	})
	l.sweeping = l.keeper.attend(now) || more || len(l.failed) > 0
	return due, l.sweeping
}

// Stats are a Line's figures.
type Stats struct {
	Waiting int   // posts
	Bytes   int64 // of those, and of the ones that are in the cluster or kept
	KeptStats
}

// Stats returns those of this moment.
func (l *Line) Stats() Stats {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := Stats{Bytes: l.bytes, KeptStats: l.keeper.stats}
	for i := range l.lanes {
		s.Waiting += len(l.lanes[i].waiting)
	}
	return s
}

// Close goes on storing until ctx ends, and then drops what it still keeps.
func (l *Line) Close(ctx context.Context) {
	idle := func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.keeper.stopping = true
		return l.posts == 0
	}
	for !idle() && sched.Sleep(ctx, l.rt, 10*time.Millisecond) == nil {
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.keeper.close(l.rt.Now())
}
