package admission

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/base/tuning"
)

var (
	// ErrOverloaded refuses a request that would queue for too long.
	ErrOverloaded = errors.New("too much work is waiting")
	// ErrStalled is for a request whose time ran out in a queue that a fault had stopped or filled.
	ErrStalled = errors.New("some nodes or files are out of reach, and waiting for them has left no time for this request")
)

// few is a number of requests that one short pause may have held up together.
const few = 16

// modest is how many requests one client may have at a gateway without crowding others.
const modest = 2

const longAgo = time.Duration(math.MinInt64 / 2)

// Request asks a Limiter for a turn.
type Request struct {
	Client  string
	Cost    Cost
	Began   time.Duration // on the Limiter's clock
	Timeout time.Duration
	// Patient requests are never refused: they have begun to answer, or a fault has held them up.
	Patient bool
	// Backlog says that a fault has held it up. The queues that such requests then make for each other move no limit.
	Backlog bool
	// Alone requests start only when nothing else of their flow runs.
	Alone bool
}

// Limiter lets requests into the cluster.
//
// Who runs: a flow, which is one client's requests of one class, may start another while the work that it has in flight
// is under the limit, for cores and for disks, and its class's is under twice that. So small requests never wait for
// large ones, nor one client for another's flood. Memory is a hard bound, of which one client may hold half.
//
// Who is next: within a class, the flow that holds least, and then the oldest request. Classes that wait for memory
// get equal amounts of it.
//
// Who is refused: a request whose wait, past and predicted, is over its share of its timeout.
//
// The limits follow the queues that running requests meet: see limit.
type Limiter struct {
	// Aging is for requests that meet no report of a queue, and learn of one only when they end. See pilesUp and
	// admitsAging. Set it before the first request.
	Aging bool

	rt sched.Runtime

	mu        sync.Mutex
	memory    Memory
	limits    [resources]limit
	classes   [classes]class
	flows     map[Flow]*line
	clients   map[string]*client
	top       *client // one that holds most, or did
	served    int64   // what the class that last got memory had got before
	bytes     holding
	waiters   int
	stalls    int           // requests that wait for a lost node or file
	waitersAt time.Duration // when one last left the queue
	outageAt  time.Duration // see heldUp
}

// holding is some memory.
type holding struct {
	held    int64
	stalled int64 // the part that requests hold while they wait for a lost node or file
}

// queue counts a class's or a flow's requests.
type queue struct {
	work       work // in flight
	came, left int  // of its waiters, ever
}

type class struct {
	queue
	served  int64   // bytes, on the scale of Limiter.served
	lines   []*line // those with waiters
	queued  time.Duration
	running int
	flows   int           // that have a running request
	starts  time.Duration // the sum of when they started; only differences matter, so it may wrap
	turn    time.Duration // how long a request keeps its place, on average

	refused   string // the client that was refused last
	repeated  bool   // and the time before
	refusedAt time.Duration
	crowdAt   time.Duration // when that last followed another client's refusal
}

func (c *class) meanAge(now time.Duration) time.Duration {
	return (now*time.Duration(c.running) - c.starts) / time.Duration(c.running)
}

func (c *class) longestWait(now time.Duration) (wait time.Duration) {
	for _, f := range c.lines {
		wait = max(wait, now-f.waiters[0].req.Began)
	}
	return wait
}

// floods reports whether a client is among those who have lately asked too much of the class.
func (c *class) floods(client string, now time.Duration) bool {
	return now-c.crowdAt < tuning.Calm || now-c.refusedAt < tuning.Calm && c.refused == client
}

func (c *class) refuse(client string, now time.Duration) {
	if now-c.refusedAt < tuning.Calm && c.refused != client {
		c.crowdAt = now
	}
	c.repeated = c.refused == client
	c.refused, c.refusedAt = client, now
}

type client struct {
	bytes holding
	flows int
	large int // its requests, running or waiting, but for those of the smallest class
}

// line is a flow's requests.
type line struct {
	queue
	key     Flow
	client  *client
	permits int
	running int
	started int       // ever
	waiters []*Permit // oldest first
}

// NewLimiter returns a Limiter that lets in so much work while it is calm, and whose requests may hold so much memory.
func NewLimiter(rt sched.Runtime, opening time.Duration, memory Memory) *Limiter {
	l := &Limiter{rt: rt, memory: memory, flows: map[Flow]*line{}, clients: map[string]*client{}, top: new(client), waitersAt: longAgo, outageAt: longAgo}
	l.limits[cores], l.limits[disk] = newLimit(opening), newLimit(opening)
	for c := range l.classes {
		l.classes[c].refusedAt, l.classes[c].crowdAt = longAgo, longAgo
	}
	return l
}

func (r *Request) flow() Flow { return Flow{Client: r.Client, Class: r.Cost.Class()} }

func (l *Limiter) newLine(key Flow) *line {
	f := &line{key: key, client: l.clients[key.Client]}
	if f.client == nil {
		f.client = new(client)
	}
	return f
}

// pause is the time between two looks at a waiter.
func (r *Request) pause() time.Duration {
	const looks = 16 // within the time that it may wait
	return min(r.Timeout/tuning.WaitShare, tuning.LongestRetry)/looks + time.Millisecond
}

// Check returns ErrOverloaded if Enter would at once, so that a request can be refused before anything is spent on it.
func (l *Limiter) Check(r Request) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	f := l.flows[r.flow()]
	if f == nil {
		f = l.newLine(r.flow())
	}
	c := &l.classes[f.key.Class]
	if len(f.waiters) == 0 && l.mayStart(f, &r) && l.fits(r.Cost.Bytes) {
		return nil
	}
	return l.judge(&r, f, c.came-c.left, len(f.waiters), 0)
}

// CheckStream returns ErrOverloaded if a client may not begin another stream: its requests are being refused, and its
// streams, which go by some name, wait for turns. One that has begun is never refused, and one more would slow them all.
func (l *Limiter) CheckStream(client, name string) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if f := l.flows[Flow{Client: name, Class: streams}]; f != nil && len(f.waiters) > 0 && l.refuses(client) {
		return ErrOverloaded
	}
	return nil
}

// refuses reports whether a client is the latest that some class has lately refused.
func (l *Limiter) refuses(client string) bool {
	now := l.rt.Now()
	for i := range l.classes {
		if c := &l.classes[i]; now-c.refusedAt < tuning.Calm && c.refused == client {
			return true
		}
	}
	return false
}

// Enter waits for the request's turn. If it has to wait, it calls beforeWait first, unless that is nil.
// The caller must release the Permit.
func (l *Limiter) Enter(ctx context.Context, r Request, beforeWait func()) (*Permit, error) {
	if r.Backlog {
		l.mu.Lock()
		l.heldUp(r.Began)
		l.mu.Unlock()
	}
	p := &Permit{l: l, req: r}
	if err := p.wait(ctx, beforeWait); err != nil {
		return nil, err
	}
	return p, nil
}

// heldUp notes that a fault has held a request since some time. Only a wait longer than one node's fail-over is an outage.
// It needs l.mu.
func (l *Limiter) heldUp(since time.Duration) {
	if now := l.rt.Now(); now-since > tuning.LongestRetry {
		l.outageAt = now
	}
}

// wait queues a Permit that holds nothing. After an error it still holds nothing.
func (p *Permit) wait(ctx context.Context, beforeWait func()) error {
	l := p.l
	l.mu.Lock()
	defer l.mu.Unlock()
	l.join(p)
	l.grant()
	if p.running {
		return nil
	}
	granted := make(chan struct{})
	p.granted = granted
	c, joined, started := &l.classes[p.line.key.Class], l.rt.Now(), p.line.started
	for {
		pace := (l.rt.Now() - joined) / time.Duration(p.line.started-started+1)
		err := l.judge(&p.req, p.line, p.inClass-c.left, p.inLine-p.line.left, pace)
		if err == nil && ctx.Err() != nil {
			err = ErrStalled
		}
		if err != nil {
			l.dequeue(p)
			l.forget(p)
			l.grant()
			return err
		}
		l.mu.Unlock()
		if beforeWait != nil {
			beforeWait()
			beforeWait = nil
		}
		l.sleep(ctx, granted, p.req.pause())
		l.grant() // the heap may have room again
		if p.running {
			return nil
		}
	}
}

// sleep takes l.mu afterwards, also when a simulated process is killed meanwhile.
func (l *Limiter) sleep(ctx context.Context, granted <-chan struct{}, limit time.Duration) {
	defer l.mu.Lock()
	_ = l.rt.Wait(ctx, granted, limit)
}

// judge is the one rule of refusal, for a request with so many before it in its class and in its flow. While it has
// waited, those in its flow have started at some pace.
func (l *Limiter) judge(r *Request, f *line, inClass, inLine int, pace time.Duration) error {
	c, now := &l.classes[f.key.Class], l.rt.Now()
	// The retries of many stalled queries can fill the cores, and that is the fault's doing.
	if r.Patient || l.stalled(f, r.Cost.Bytes) || l.stalls >= few/2 && !l.Aging {
		return nil
	}
	if !c.floods(r.Client, now) {
		bystander := inLine <= 0 && c.repeated && now-c.refusedAt < tuning.Calm // of another client's flood, whose turns say nothing of its own
		ownQueue := r.Alone && inLine >= few/4                                  // one at a time, even a little work takes long
		backlog := now-l.outageAt < tuning.Calm                                 // all that an outage has held up comes at once
		if backlog || bystander || !ownQueue && c.light(r.Cost) && l.fits(r.Cost.Bytes) && l.fitsClient(f, r.Cost.Bytes) {
			return nil
		}
	}
	if l.Aging {
		if l.admitsAging(r, f, inClass, inLine, pace) {
			return nil
		}
		c.refuse(r.Client, now)
		return ErrOverloaded
	}
	patience, waited := r.Timeout/tuning.WaitShare, now-r.Began
	predicted := l.predict(r, f, inClass, inLine)
	if waited > patience*2/3 { // the last moment for a prompt refusal: it stays only if its turn is surely near
		predicted = max(predicted, time.Duration(inLine)*pace) // turns say nothing of a wait for memory
		near := predicted < patience/3 && !c.floods(r.Client, now)
		if (waited < 3*patience || l.stalls > 0) && (waited > patience || near) {
			return nil
		}
		predicted += predicted / 2
	}
	if c.floods(r.Client, now) {
		patience /= 2
	} else {
		predicted -= predicted / 3 // it is rough, and a burst gets the benefit of the doubt
	}
	if waited+predicted <= patience {
		return nil
	}
	c.refuse(r.Client, now)
	return ErrOverloaded
}

// predict returns about how long it will be until a request's turn.
func (l *Limiter) predict(r *Request, f *line, inClass, inLine int) time.Duration {
	c := &l.classes[f.key.Class]
	if c.running == 0 {
		return 0
	}
	turn, rivals := max(c.turn, c.meanAge(l.rt.Now())*3/2), len(c.lines) // the running requests show a slowdown first
	ahead := max(0, min(inClass, (inLine+1)*rivals-1))                   // flows take turns
	if l.mayStart(f, r) {                                                // it waits only for memory, and passes the flows that hold more
		return time.Duration(max(0, ahead-c.running)) * turn / time.Duration(c.running)
	}
	wait := time.Duration(2*ahead+1) * turn / time.Duration(2*c.running) // the next turn is half over
	if f.work != (work{}) && rivals > c.running {                        // flows that have nothing in flight will pass it
		wait = max(wait, turn)
	}
	return wait
}

// light reports whether a class has too little work, running and queued, to be the cause of its own wait.
func (c *class) light(cost Cost) bool {
	return c.came-c.left < 8*few && c.work.most()+c.queued+cost.work().most() < 4*tuning.LeastLimit
}

// stalled reports whether a request waits for memory, and requests that a fault has stopped hold most of it.
func (l *Limiter) stalled(f *line, bytes int64) bool {
	return !l.fits(bytes) && 2*l.bytes.stalled > l.bytes.held || !l.fitsClient(f, bytes) && 2*f.client.bytes.stalled > f.client.bytes.held
}

// fits leaves out what one client holds beyond its half, as it may after the capacity has shrunk.
func (l *Limiter) fits(bytes int64) bool {
	capacity := l.memory.capacity(l.bytes.held)
	if l.memory.bars(l.bytes.held, bytes) && !l.slight(bytes) {
		return false
	}
	return fitsIn(capacity, l.bytes.held-max(0, l.top.bytes.held-capacity/2), bytes) && fitsIn(l.memory.Most, l.bytes.held, bytes)
}

// slight reports whether so much memory is too little to matter to others.
func (l *Limiter) slight(bytes int64) bool { return bytes <= l.memory.Most/256 }

func (l *Limiter) fitsClient(f *line, bytes int64) bool {
	return fitsIn(l.memory.capacity(l.bytes.held)/2, f.client.bytes.held, bytes)
}

// fitsIn lets a request of any size run when it is nearly alone.
func fitsIn(capacity, held, bytes int64) bool { return held <= capacity/8 || held+bytes <= capacity }

// mayStart leaves out the memory of other clients.
func (l *Limiter) mayStart(f *line, r *Request) bool {
	c, cost := &l.classes[f.key.Class], r.Cost
	if r.Alone && f.running > 0 || l.Aging && c.pilesUp(f, cost, l.rt.Now()) {
		return false
	}
	// A limit that another's flood has brought down must not make a modest client's requests wait for each other.
	spared := f.running < modest && !c.floods(f.key.Client, l.rt.Now())
	for r, amount := range cost.work() {
		// However much one flow has, it leaves room for a second.
		if size := l.limits[r].size; amount > 0 && (f.work[r] >= size && !spared || c.work[r] >= 2*size && c.flows >= 2 && (c.flows > 2 || f.running == 0)) {
			return false
		}
	}
	return l.fitsClient(f, cost.Bytes)
}

// join puts a Permit in line.
func (l *Limiter) join(p *Permit) {
	now := l.rt.Now()
	if l.waiters == 0 && now-l.waitersAt > tuning.Calm {
		for r := range l.limits {
			l.limits[r].relax(now)
		}
	}
	key := p.req.flow()
	f, c := l.flows[key], &l.classes[key.Class]
	if f == nil {
		f = l.newLine(key)
		l.flows[key], l.clients[key.Client] = f, f.client
		f.client.flows++
	}
	if len(f.waiters) == 0 {
		c.lines = append(c.lines, f)
	}
	at := len(f.waiters)
	for at > 0 && f.waiters[at-1].req.Began > p.req.Began {
		at--
	}
	passed := len(f.waiters) - at
	f.waiters = slices.Insert(f.waiters, at, p)
	p.line, p.inClass, p.inLine, p.granted = f, c.came-passed, f.came-passed, nil
	f.permits, f.came, c.came, c.queued = f.permits+1, f.came+1, c.came+1, c.queued+p.req.Cost.work().most()
	l.waiters++
	f.client.large += min(int(key.Class), 1)
}

func (l *Limiter) dequeue(p *Permit) {
	f := p.line
	c := &l.classes[f.key.Class]
	i := slices.Index(f.waiters, p)
	f.waiters = slices.Delete(f.waiters, i, i+1)
	if len(f.waiters) == 0 {
		i = slices.Index(c.lines, f)
		c.lines = slices.Delete(c.lines, i, i+1)
	}
	f.left, c.left, c.queued = f.left+1, c.left+1, c.queued-p.req.Cost.work().most()
	l.waiters--
	if p.granted != nil {
		l.waitersAt = l.rt.Now()
	}
}

// forget is for a Permit that holds nothing any more.
func (l *Limiter) forget(p *Permit) {
	if p.stalled {
		l.stalls--
	}
	p.line.permits--
	p.line.client.large -= min(int(p.line.key.Class), 1)
	if p.line.permits == 0 {
		delete(l.flows, p.line.key)
		p.line.client.flows--
	}
	if p.line.client.flows == 0 {
		delete(l.clients, p.line.key.Client)
	}
	p.line = nil
}

// grant starts waiters until the next does not fit in memory. Nobody passes that one, so large ones do not starve.
func (l *Limiter) grant() {
	for p := l.next(); p != nil && l.fits(p.req.Cost.Bytes); p = l.next() {
		l.dequeue(p)
		p.line.started++
		c := p.class()
		l.served, c.served = max(l.served, c.served), c.served+p.req.Cost.Bytes
		p.start()
		if p.granted != nil {
			close(p.granted)
		}
	}
}

func (l *Limiter) next() (next *Permit) {
	least := int64(math.MaxInt64)
	for i := range l.classes {
		c := &l.classes[i]
		var best *line
		for _, f := range c.lines {
			if (best == nil || f.precedes(best)) && l.mayStart(f, &f.waiters[0].req) {
				best = f
			}
		}
		if best == nil {
			continue
		}
		p := best.waiters[0]
		bytes := p.req.Cost.Bytes
		if l.slight(bytes) && l.fits(bytes) {
			return p
		}
		c.served = max(c.served, l.served-bytes) // no credit for the time that it asked for none
		if c.served+bytes < least {
			next, least = p, c.served+bytes
		}
	}
	return next
}

func (f *line) precedes(other *line) bool {
	if a, b := f.work.most(), other.work.most(); a != b {
		return a < b
	}
	return f.waiters[0].req.Began < other.waiters[0].req.Began
}

// busiest returns the most that any class has in flight. Streams make do with the limit that the others find.
func (l *Limiter) busiest() (w work) {
	for i := range sizes {
		for r := range w {
			w[r] = max(w[r], l.classes[i].work[r])
		}
	}
	return w
}
