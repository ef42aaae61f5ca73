package write

import (
	"container/list"
	"context"
	"errors"
	"math"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardline/shardline/internal/admission"
	"github.com/shardline/shardline/internal/admission/limiter"
	"github.com/shardline/shardline/internal/admission/memory"
	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/route"
	"github.com/shardline/shardline/internal/storage/home"
)

const (
	// timeout is just below Telegraf's, so that it hears the 503. Large writes get longer.
	timeout, timeoutPerPoint = 4 * time.Second, 20 * time.Microsecond
	// requestTime is what a write takes of the cluster's cores beyond its points.
	requestTime = 100 * time.Microsecond
	// hubsTime is what a write by way of hubs takes beyond others, with no queue: their ticks, and its slowest leader.
	hubsTime = 3 * hubTick
	// roundTrips is the most that a write takes: to its leader, the followers, the control group and its followers. It may
	// have to wait for one that is under way at each.
	roundTrips = 8
	// syncs is the same for the logs of its group and of the control group, where it also waits for those under way, and for
	// its gateway's call before, which has waited for other gateways'.
	syncs = 12
)

// ErrOverloaded refuses a write of which nothing is stored.
var ErrOverloaded = cluster.Errorf(cluster.Overloaded, "points are coming faster than the cluster can store them: try again")

var errWithdrawn = cluster.Errorf(cluster.Overloaded, "the sender has withdrawn this write")

// Sender is who asks for a write.
type Sender struct {
	Client string
	Bytes  int64 // of its request as it is sent, or -1 if that is not known
	// Patient is for the later parts of a stream, which waits for its turn as long as that takes.
	Patient bool
	// Waited is how long it has queued already, for the memory of its body.
	Waited time.Duration
	// Arrived is when its request reached this machine, or a little before.
	Arrived time.Duration
	// Left, if set, reports that it has closed its connection. Its write must then undo no delete that began after Arrived.
	Left func() bool
	// Withdraws says that it leaves once it has had its answer from another node. Its write must then not be stored here.
	Withdraws bool
	// Held, if set, returns how long this machine has had the request without reading it, or has had all of it.
	Held func() time.Duration

	place   *place      // see Door.Enter
	overdue func() bool // see Door.Write
}

// place is a turn that a write has got for so many points, before it was parsed.
type place struct {
	permit *limiter.Permit
	points int
}

// Leave gives up the sender's place, if it still has one.
func (s *Sender) Leave() {
	if s.place != nil {
		s.place.permit.Release()
	}
}

// Door lets in as many points as the cluster can store promptly. More would only wait in its queues until they timed
// out, and be stored and sent again in vain.
//
// It decides for a whole request. If each group refused its own excess, nearly every request would lose some part.
type Door struct {
	rt      sched.Runtime
	limiter *limiter.Limiter
	sizes   *lru.Cache[string, size] // by client, of its latest write that was large or had to wait
	write   func(context.Context, []batch.Part) ([]batch.Outcome, error)

	distance Distance // or nil

	mu     locks.Mutex[Door]
	inside list.List // of entry, oldest first
}

// entry is a write that has been let in.
type entry struct {
	permit *limiter.Permit
	began  time.Duration
}

type size struct{ bytes, points int64 }

// NewDoor returns a Door to a Client's Write, on a node of so many cores.
func NewDoor(rt sched.Runtime, cores int, metrics prometheus.Registerer,
	write func(context.Context, []batch.Part) ([]batch.Outcome, error),
) *Door {
	// A write has its memory before it is parsed, and so before its cost is known.
	// It also learns of a queue only when it ends, too late to stop a flood's first wave. So the door opens no wider
	// than makes a queue that writes may meet anyway.
	limiter := limiter.New(rt, time.Duration(cores)*tuning.QueueTarget, memory.Share{})
	limiter.RunTime = tuning.WriteTime // whatever is slow, cores, disks or a full head, shows in a write's time
	limiter.Register(metrics, "writes")
	sizes, _ := lru.New[string, size](4096) // fails only for a size of zero
	return &Door{rt: rt, limiter: limiter, sizes: sizes, write: write}
}

// Distance tells how far away the other nodes are.
type Distance interface {
	RoundTrip() time.Duration
	Measure()
}

// AllowFor has the door take no time that writes spend on slow links, or on syncs that are slow however small, for a queue.
// Call it before the first write.
func (d *Door) AllowFor(distance Distance, slowSync func() time.Duration) {
	d.distance = distance
	d.limiter.Syncing = func() time.Duration { return min(syncs*slowSync(), timeout) }
	d.limiter.Travel = func() time.Duration { return min(roundTrips*distance.RoundTrip()+d.limiter.Syncing(), timeout) }
}

func (d *Door) request(from Sender, points int) limiter.Request {
	cost := admission.Cost{Cores: requestTime + time.Duration(points)*home.PointTime}
	return limiter.Request{Client: from.Client, Cost: cost, Began: d.rt.Now() - from.Waited, Timeout: chart.DefaultTimeout, Patient: from.Patient}
}

// guess returns how many points a write that has not been parsed probably has.
func (d *Door) guess(from Sender) int {
	const bytesPerPoint = 64 // the most that is usual
	points := max(0, from.Bytes) / bytesPerPoint
	switch last, _ := d.sizes.Get(from.Client); {
	case from.Bytes > 0 && last.bytes > 0:
		points = int64(float64(last.points) * float64(from.Bytes) / float64(last.bytes))
	case from.Bytes < 0 && last.bytes < 0:
		points = last.points
	}
	return int(min(points, math.MaxInt32))
}

// Check refuses a write that would have to wait too long, before it is read.
func (d *Door) Check(from Sender) error {
	return refusal(d.limiter.Check(d.request(from, d.guess(from))))
}

// Enter waits for the turn of a write whose bytes have all come, so that it is parsed only if it will be stored.
// The sender must Leave.
func (d *Door) Enter(ctx context.Context, from *Sender) error {
	points := d.guess(*from)
	permit, err := d.limiter.Enter(ctx, d.request(*from, points))
	from.place = &place{permit, points}
	return refusal(err)
}

// turn waits for the turn of a parsed write, unless it has one for about so many points.
func (d *Door) turn(ctx context.Context, from Sender, points int) (*limiter.Permit, error) {
	req, p := d.request(from, points), from.place
	if p == nil {
		permit, err := d.limiter.Enter(ctx, req)
		if err != nil || d.rt.Now()-req.Began > time.Millisecond {
			d.sizes.Add(from.Client, size{from.Bytes, int64(points)})
		}
		return permit, err
	}
	d.sizes.Add(from.Client, size{from.Bytes, int64(points)})
	if points > 2*p.points {
		return p.permit, p.permit.Change(ctx, req.Cost, nil)
	}
	return p.permit, nil
}

func refusal(err error) error {
	switch {
	case errors.Is(err, limiter.ErrOverloaded):
		return ErrOverloaded
	case err != nil:
		return cluster.Errorf(cluster.Unavailable, "%v", err)
	}
	return nil
}

// Write is Client.Write, in its turn. After an error that is not a refusal, any part may have been stored.
func (d *Door) Write(ctx context.Context, from Sender, parts []batch.Part) ([]batch.Outcome, error) {
	points := 0
	for i := range parts {
		points += parts[i].Points
	}
	permit, err := d.turn(ctx, from, points)
	if err != nil {
		return nil, refusal(err)
	}
	defer permit.Release()
	if from.Withdraws && from.Left() {
		return nil, errWithdrawn
	}
	// A sender may give up once its answer is due, and a proxy may then keep the connection open.
	limit := timeout + time.Duration(points)*timeoutPerPoint
	if from.Held != nil && !from.Patient {
		from.overdue = func() bool { return d.rt.Now()-from.Arrived > limit && from.Held() > limit }
	}
	ctx = context.WithValue(ctx, senderKey{}, &from)

	// The cluster goes on with a write whose sender has left, so that must keep its place.
	ctx, cancel := d.rt.WithTimeout(context.WithoutCancel(ctx), limit)
	defer cancel()
	defer d.track(entry{permit, d.rt.Now()})()
	ctx = context.WithValue(ctx, viaHubsKey{}, func() { permit.Allow(hubsTime) })
	outcomes, err := d.write(route.WhenLeaderless(ctx, permit.Stall), parts)
	if err == nil {
		permit.Finish()
	}
	return outcomes, err
}

func (d *Door) track(e entry) (leave func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	place := d.inside.PushBack(e)
	d.doubtLinks(e.began)
	return func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.doubtLinks(d.rt.Now())
		d.inside.Remove(place)
	}
}

// doubtLinks has the distance measured while a write is late. It needs d.mu.
func (d *Door) doubtLinks(now time.Duration) {
	if oldest := d.inside.Front(); d.distance != nil && oldest != nil && now-oldest.Value.(entry).began > tuning.WriteTime {
		d.distance.Measure()
	}
}

// Outage says that calls hang because nodes are out of reach, or a leader has halted. The writes that are late give up their places.
// If their wait counted as queueing, the door would still be shut when the nodes are back.
func (d *Door) Outage() {
	d.mu.Lock()
	defer d.mu.Unlock()
	late := d.rt.Now() - tuning.WriteTime
	for first := d.inside.Front(); first != nil && first.Value.(entry).began < late; first = d.inside.Front() {
		d.inside.Remove(first).(entry).permit.Stall()
	}
}
