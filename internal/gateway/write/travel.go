package write

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/replication/route"
	"github.com/shardline/shardline/internal/storage/state"
)

// ErrNotJoined is the failure of a node that does not know its cluster.
var ErrNotJoined = cluster.Errorf(cluster.Unavailable, "this node has not joined its cluster yet")

const (
	// JoinedPoints is the most that are joined. Their Builder then stays in a core's cache, and no part of it goes into files.
	JoinedPoints = 30_000
	// amplePoints are worth a journey's messages by themselves.
	amplePoints = JoinedPoints / 4
	// recentTime is the age from which points are not joined with newer ones, as their check may have to read files.
	recentTime = 30 * time.Second
	// kinTime is the length of a kin's period.
	kinTime = 5 * time.Second
)

// journey is the loads that leave together, from their parsing to their answers.
type journey struct {
	line   *Line
	way    *Way
	homes  cluster.Homes
	loads  []*load
	firsts []int // the number that each load's first part has in the Trip

	landed []atomic.Bool // by part
	open   atomic.Int64  // parts and shares that have not landed
	end    func()
}

// depart sends off the posts from a platform, no sooner than at some time.
//
// A journey has about what the cluster stores in a tick or two. A busy leader shares its cores among calls, so a far larger one
// would be left behind.
func (l *Line) depart(posts []*Post, from *platform, leaves time.Duration) {
	l.mu.Lock()
	began, every := l.rt.Now(), l.Tick()
	size := int(min(max(l.lanes[0].present.within(3*tick/2, began), amplePoints), JoinedPoints))
	step, quick := l.stepFor(from, posts, every, began), l.pacer.took < slow
	thrifty := l.pacer.takesBatches(began) || l.lanes[0].stands(began)
	l.mu.Unlock()
	parties := l.way.Load().divide(posts, size, l.rt.Wall().UnixNano(), quick)
	answered := sync.OnceFunc(func() { l.noteAnswered(from, leaves) })
	_ = sched.Each(l.rt, len(parties), l.cores, func(i int) error {
		j := l.prepare(parties[i])
		l.choosePilot(from, j, leaves)
		send := func() {
			if wait := leaves - l.rt.Now(); wait > 0 {
				_ = sched.Sleep(context.Background(), l.rt, wait)
			}
			j.send(&Trip{OnTick: from.ticks, Step: step, Travel: travelFor(from, every), Thrifty: thrifty}, answered)
		}
		if from.ticks || len(parties) > 1 {
			l.rt.Go(send)
		} else {
			send()
		}
		return nil
	})
	if from.ticks {
		l.noteBuilt(from, l.rt.Now()-began)
	}
}

// kin is what the posts of a party have in common.
type kin struct {
	late, far bool
	// period is when a large late post begins. Joined at random, a backfill's requests would make rows that span each other's times.
	period int64
}

// divide returns parties of up to so many points, or of one post.
//
// Joined posts of one device make a row that spans the times of other gateways' rows, and those cost twice as much to store.
// That is worth it only where it saves many messages.
func (w *Way) divide(posts []*Post, size int, wall int64, quick bool) (parties [][]*Post) {
	type filling struct{ party, points int }
	open, isFar := map[kin]*filling{}, w.farTest()
	for _, p := range posts {
		k := kin{late: p.First < wall-int64(recentTime), far: isFar(p.First, p.Last)}
		backfills := k.late && p.Points > smallPoints
		if backfills {
			k.period = p.First / int64(kinTime)
		}
		to, keepsRows := open[k], p.Points >= amplePoints || quick && backfills
		if to == nil || to.points+p.Points >= size || keepsRows && slices.ContainsFunc(parties[to.party], p.sharesDevice) {
			to = &filling{party: len(parties)}
			open[k], parties = to, append(parties, nil)
		}
		to.points, parties[to.party] = to.points+p.Points, append(parties[to.party], p)
	}
	return parties
}

func (p *Post) sharesDevice(other *Post) bool { return p.Device != 0 && p.Device == other.Device }

// farTest returns a function that reports whether a span of time is not all near the present.
func (w *Way) farTest() func(first, last int64) bool {
	from, to := w.NearPresent()
	return func(first, last int64) bool { return first < from || last > to }
}

func (l *Line) sendAlone(p *Post) {
	p.alone = true
	l.rt.Go(func() { l.prepare([]*Post{p}).send(new(Trip), func() {}) })
}

// send takes the loads to the cluster and answers their posts. It calls answered whenever parts land.
func (j *journey) send(trip *Trip, answered func()) {
	l := j.line
	trip.Arrived, trip.Standing, trip.IsJoined = l.rt.Now(), j.standing, j.isJoined
	posts, points := []*Post(nil), 0
	for _, ld := range j.loads {
		j.firsts, trip.Parts, posts = append(j.firsts, len(trip.Parts)), append(trip.Parts, ld.parts...), append(posts, ld.posts...)
		trip.Requests += len(ld.posts)
	}
	for _, p := range posts {
		trip.Arrived, points = min(trip.Arrived, p.Arrived), max(points, p.Stored)
		if p.Since != nil { // it travels alone
			trip.since = p.Since
			trip.by = state.ResultsWriter
		}
	}
	ctx, cancel := l.rt.WithTimeout(context.Background(), timeFor(points))
	ctx = route.WhenLeaderless(ctx, func() { l.stall(posts) })
	j.end, trip.Landed = cancel, func(landings []Landing) {
		answered()
		j.land(ctx, landings)
	}
	if j.open.Store(int64(len(trip.Parts))); len(trip.Parts) == 0 {
		answered()
		j.count(0)
		return
	}
	j.landed = make([]atomic.Bool, len(trip.Parts))
	if bug := j.way.safely(func() { j.way.Send(ctx, trip) }); bug != nil {
		for part := range trip.Parts {
			trip.land(part, batch.Outcome{}, bug)
		}
	}
}

// prepare parses some posts, and answers or sends on those that cannot be in the journey.
func (l *Line) prepare(posts []*Post) *journey {
	j := &journey{line: l, way: l.way.Load()}
	if j.homes = j.way.Homes(); j.homes.Count == 0 {
		for _, p := range posts {
			l.settle(j.way, []failure{{p, ErrNotJoined}})
		}
		return j
	}
	ld := &load{posts: posts, builder: posts[0].Builder}
	if ld.builder == nil {
		ld.builder, ld.borrowed = l.Borrow(), true
	}
	ended, apart := ld.build(j.way, j.homes)
	if j.loads = append(j.loads, ld); len(ended) > 0 {
		l.settle(j.way, ended)
	}
	for _, p := range apart {
		if p.slow {
			l.changeLane(p)
		} else {
			l.sendAlone(p)
		}
	}
	return j
}

// count notes that so many parts or shares have landed, and ends the journey after the last.
func (j *journey) count(landed int) {
	if j.open.Add(int64(-landed)) > 0 {
		return
	}
	j.end()
	for _, ld := range j.loads {
		if ld.borrowed {
			j.line.Return(ld.builder)
		}
	}
}

// loadOf returns the load that has a part of the Trip.
func (j *journey) loadOf(part int) int {
	after, _ := slices.BinarySearch(j.firsts, part+1)
	return after - 1
}

func (j *journey) standing(part int) Standing {
	i := j.loadOf(part)
	return j.loads[i].standing(part-j.firsts[i], j.line.rt.Now())
}

func (j *journey) isJoined(part int) bool {
	i := j.loadOf(part)
	ld := j.loads[i]
	ld.mu.Lock()
	defer ld.mu.Unlock()
	return len(ld.ridersOf(part-j.firsts[i])) > 1
}

func (j *journey) land(ctx context.Context, landings []Landing) {
	if landings = slices.DeleteFunc(landings, func(at Landing) bool { return j.landed[at.Part].Swap(true) }); len(landings) == 0 {
		return
	}
	var ended []failure
	for rest := landings; len(rest) > 0; {
		i, n := j.loadOf(rest[0].Part), 0
		ld := j.loads[i]
		for ; n < len(rest) && rest[n].Part < j.firsts[i]+len(ld.parts); n++ {
			rest[n].Part, rest[n].Err = rest[n].Part-j.firsts[i], mayBeStored(rest[n].Err)
		}
		posts, apart := ld.land(rest[:n], ctx.Err() == nil)
		if ended, rest = append(ended, posts...), rest[n:]; len(apart) > 0 {
			j.open.Add(int64(len(apart)))
			j.line.rt.Go(func() { j.sendApart(ctx, ld, apart) })
		}
	}
	j.count(len(landings))
	j.line.settle(j.way, ended)
}

// mayBeStored words the failure of a part. Whatever the cause, some of a write may be stored, and only a 503 says so.
func mayBeStored(err error) error {
	if err == nil {
		return nil
	}
	code := cluster.Unavailable
	if cluster.Is(err, cluster.Overloaded) {
		code = cluster.Overloaded
	}
	return cluster.Errorf(code, "some points may not be stored, so send the request again: %v", err).Because(reasonOf(err))
}

// sendApart sends the shares of joined parts that have failed, each as a part of its own, since one post may be the cause.
//
// Unless its leader has said otherwise, the joined part may have been stored all the same. A share then passes no delete that
// may name it and have begun after its post came, and fails if it meets replays, which may be its own points.
func (j *journey) sendApart(ctx context.Context, ld *load, shares []share) {
	rt, b := j.line.rt, new(batch.Builder)
	// rebuild leaves a share's post in b.
	rebuild := func(s share) batch.Part {
		b.Reset()
		_ = ld.posts[s.post].Source.Fill(b, new(batch.Report)) // it has succeeded before
		parts := b.SplitBy(j.homes)
		return parts[slices.IndexFunc(parts, func(p batch.Part) bool { return p.Group == ld.parts[s.part].Group })]
	}
	trip := &Trip{Arrived: rt.Now()}
	for _, s := range shares {
		trip.Parts, trip.Arrived = append(trip.Parts, rebuild(s)), min(trip.Arrived, ld.posts[s.post].Arrived)
	}
	trip.Standing = func(part int) Standing {
		p, now := ld.posts[shares[part].post], rt.Now()
		repeats := !shares[part].unstored && !p.kept // nobody hears of a kept post's end
		return Standing{Left: repeats || p.mayHaveGivenUp(now), Age: now - p.Arrived, Repeats: repeats, Withdrawn: p.withdrawn()}
	}
	trip.Landed = func(landings []Landing) {
		var ended []failure
		ld.mu.Lock()
		for _, at := range landings {
			s, err := shares[at.Part], mayBeStored(at.Err)
			if at.Outcome.Replays > 0 && !s.unstored {
				err = errUntraced
			} else if at.Outcome.Replays+at.Outcome.Refused() > 0 {
				part := rebuild(s)
				b.Share(part, &at.Outcome, []uint32{uint32(b.Points())}, func(_ int, r *batch.Report) { ld.credit(s.post, r) })
			}
			ended = ld.close(ended, s.post, err)
		}
		ld.mu.Unlock()
		j.count(len(landings))
		j.line.settle(j.way, ended)
	}
	j.way.Send(ctx, trip)
}
