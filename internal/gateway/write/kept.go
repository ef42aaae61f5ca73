package write

import (
	"cmp"
	"errors"
	"log/slog"
	"time"

	"github.com/shardline/shardline/internal/format/batch"
)

const (
	// keptClient is the name under which all kept posts share one client's turns.
	keptClient = "senders-that-left"
	// keptPause follows a try that has failed.
	keptPause = 500 * time.Millisecond
	// dropsLoggedEvery is the time that one line of the log sums dropped writes for.
	dropsLoggedEvery = 10 * time.Second
)

var (
	errTooManyKept = errors.New("too many such writes are waiting")
	errTooLarge    = errors.New("it is too large to keep")
	errStopping    = errors.New("the node is stopping")
)

// KeptStats count the writes that failed after their senders had left.
type KeptStats struct {
	Kept, KeptBytes int64 // now
	// A write that a delete divides counts once for each device.
	Stored, Deleted, Dropped int64
}

// keeper has a Line do for a sender that has left what a 503 asks of one that stays: its write joins the line again until it is stored.
//
// Only memory bounds that. When it is full the oldest write of the larger kind goes, so a group that stays down cannot keep the
// others' writes out. Every write that is lost is counted and logged, since nobody else can be told.
type keeper struct {
	most int64
	log  *slog.Logger

	quick, slow      retries // see Post.slow
	stopping, closed bool
	stats            KeptStats

	aside                retries
	asideBytes, stepping int64            // of all posts of that kind, and of those that are about to be
	bySum                map[uint64]*Post // the resting ones

	familiar, unfamiliar tokenQueue

	unlogged int64 // lost since the last line
	example  []any // of those; nil if the next may be logged at once
	loggedAt time.Duration
}

// retries is the kept posts of one kind. A store that hangs must take neither the turns nor the memory of those that need none.
type retries struct {
	resting []*Post // in the order of their next tries
	bytes   int64   // of those
	trying  int64   // the work of the others
}

func (k *keeper) kindOf(p *Post) *retries {
	if p.keptSlow {
		return &k.slow
	}
	if p.aside {
		return &k.aside
	}
	return &k.quick
}

func (k *keeper) take(r *retries) *Post {
	p := takeFirst(&r.resting)
	if r.bytes -= p.Bytes; k.bySum[p.sum] == p {
		delete(k.bySum, p.sum)
	}
	return p
}

// answerFailure tells a post's sender, or keeps the post if that has left.
func (l *Line) answerFailure(p *Post, err error) {
	if p.kept {
		l.retry(p, err)
		return
	}
	if p.steppingBytes > 0 {
		l.mu.Lock()
		l.keeper.stepping -= p.steppingBytes
		l.mu.Unlock()
	}
	if !p.Patient && p.Departed() {
		l.keepReadable(p)
	}
	l.failing.Add(-p.Bytes)
	l.mu.Lock()
	l.posts--
	l.mu.Unlock()
	p.Answer(err)
}

// keepReadable keeps a post's points, and counts those that its parser refuses.
func (l *Line) keepReadable(p *Post) {
	way, b := l.way.Load(), cmp.Or(p.Builder, new(batch.Builder))
	if _, unusable := p.fill(way, b); unusable != nil {
		l.Drop(p.Client, unusable)
		return
	}
	if way.Count != nil {
		way.Count(&Post{Report: batch.Report{Refused: p.Report.Refused, Skipped: p.Report.Skipped}})
	}
	l.Keep(p.Sender, b.Split(1))
}

// Keep takes a write whose sender has left, and of which any part may be stored already.
func (l *Line) Keep(from Sender, parts Parts) {
	if len(parts) == 0 {
		return
	}
	// It keeps its time of arrival, by which leaders judge it against deletes, and nothing that holds on to its request.
	p := parts.Post(Sender{Client: keptClient + "/" + from.Client, Arrived: from.Arrived, Left: func() bool { return true }})
	if p.Bytes, p.kept, p.Unchecked = p.Bytes+postBytes, true, from.Unchecked; p.Unchecked != nil {
		p.Bytes += p.Unchecked.Bytes
	}
	p.slow, p.sum = l.way.Load().looksSlow(p), parts.sum()
	l.mu.Lock()
	defer l.mu.Unlock()
	k, now := &l.keeper, l.rt.Now()
	l.keepSweeping()
	switch {
	case k.closed:
		k.lose(&k.stats.Dropped, from.Client, errStopping, now)
	case p.Bytes > k.most:
		k.lose(&k.stats.Dropped, from.Client, errTooLarge, now)
	case k.absorb(p):
	default:
		if p.aside = now-p.Arrived >= asideAfter && !p.slow && p.Unchecked == nil && k.hasRoomAside(p.Bytes); p.aside {
			k.asideBytes += p.Bytes
		}
		l.posts, l.bytes = l.posts+1, l.bytes+p.Bytes
		k.stats.Kept, k.stats.KeptBytes = k.stats.Kept+1, k.stats.KeptBytes+p.Bytes
		if p.Unchecked != nil {
			l.detain(p)
		} else {
			k.rest(p, now)
		}
	}
	for k.stats.KeptBytes-k.asideBytes > k.most {
		l.discard(k.takeFirstToGo(), errTooManyKept, now)
	}
}

// takeFirstToGo returns the post that makes way.
func (k *keeper) takeFirstToGo() *Post {
	larger := &k.quick
	if k.slow.bytes > larger.bytes {
		larger = &k.slow
	}
	switch waiting := k.familiar.posts; {
	case len(k.unfamiliar.posts) > 0:
		return takeFirst(&k.unfamiliar.posts)
	case len(waiting) > 0 && (len(larger.resting) == 0 || waiting[0].Arrived < larger.resting[0].Arrived):
		return takeFirst(&k.familiar.posts)
	}
	return k.take(larger)
}

// discard ends a kept post that is in no list, and is not being tried. It needs l.mu.
func (l *Line) discard(p *Post, why error, now time.Duration) {
	l.posts, l.bytes = l.posts-1, l.bytes-p.Bytes
	l.keeper.kindOf(p).trying += p.work()
	l.keeper.end(p, why, now)
}

// Drop counts a write whose sender has left, and that could not be kept.
func (l *Line) Drop(client string, why error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.keeper.lose(&l.keeper.stats.Dropped, client, why, l.rt.Now())
	l.keepSweeping()
}

// retry is for a kept post that has failed again. A delete spoils only the writes of the devices that it names.
func (l *Line) retry(p *Post, err error) {
	if errors.Is(err, errNoMarkers) {
		l.keepPoints(p)
		return
	}
	var devices []Parts
	if IsOvertaken(err) {
		devices = p.Source.(Parts).byDevice()
	}
	if len(devices) == 1 && awaitsErasure(err) {
		devices = nil
	}
	l.mu.Lock()
	k, now := &l.keeper, l.rt.Now()
	l.keepSweeping()
	switch len(devices) {
	case 0:
		k.kindOf(p).trying -= p.work()
		k.rest(new(*p), now) // its lane may still list it
	case 1:
		l.posts, l.bytes, devices = l.posts-1, l.bytes-p.Bytes, nil
		k.end(p, err, now)
	default:
		l.posts, l.bytes = l.posts-1, l.bytes-p.Bytes
		k.forget(p)
	}
	l.mu.Unlock()
	for _, parts := range devices {
		l.Keep(Sender{Client: senderOfKept(p), Arrived: p.Arrived}, parts)
	}
}

func senderOfKept(p *Post) string { return p.Client[len(keptClient)+1:] }

// byDevice returns a write for each device.
func (parts Parts) byDevice() (writes []Parts) {
	var b batch.Builder
	end := func() {
		if b.Points() > 0 {
			writes = append(writes, b.Split(1))
			b.Reset()
		}
	}
	parts.fill(&b, func(r *batch.Reader) bool {
		if r.NewDevice {
			end()
		}
		return true
	})
	end()
	return writes
}

func (k *keeper) rest(p *Post, now time.Duration) {
	p.since, p.keptSlow = now, p.slow
	r := k.kindOf(p)
	r.resting, r.bytes, k.bySum[p.sum] = append(r.resting, p), r.bytes+p.Bytes, p
}

func takeFirst(posts *[]*Post) *Post {
	p := (*posts)[0]
	(*posts)[0], *posts = nil, (*posts)[1:]
	return p
}

// next returns a post that is to be tried now, or nil. busy says that other senders wait.
func (k *keeper) next(busy bool, now time.Duration) *Post {
	for _, r := range []*retries{&k.quick, &k.slow, &k.aside} {
		if r == &k.aside && busy && !k.stopping && len(r.resting) > 0 && now-r.resting[0].Arrived < asideUntil {
			break
		}
		if len(r.resting) > 0 && now-r.resting[0].since >= keptPause && r.trying <= 2*openingPoints {
			r.trying += r.resting[0].work()
			return k.take(r)
		}
	}
	return nil
}

func (k *keeper) forget(p *Post) {
	if k.kindOf(p).trying -= p.work(); !k.closed {
		k.stats.Kept, k.stats.KeptBytes = k.stats.Kept-1-p.repeats, k.stats.KeptBytes-p.Bytes
		if p.aside {
			k.asideBytes -= p.Bytes
		}
	}
}

// end counts what has become of a post.
func (k *keeper) end(p *Post, err error, now time.Duration) {
	switch k.forget(p); {
	case k.closed: // it has been counted
	case err == nil:
		k.stats.Stored += 1 + p.repeats
	default:
		count := &k.stats.Dropped
		if IsOvertaken(err) {
			count = &k.stats.Deleted
		}
		for range 1 + p.repeats {
			k.lose(count, senderOfKept(p), err, now)
		}
	}
}

// lose logs the first loss at once, and the later ones in sums.
func (k *keeper) lose(count *int64, client string, why error, now time.Duration) {
	first := k.example == nil
	*count, k.unlogged, k.example = *count+1, k.unlogged+1, []any{"client", client, "reason", why}
	if first {
		k.flushLog(now)
	}
}

func (k *keeper) flushLog(now time.Duration) {
	if k.unlogged == 0 {
		k.example = nil
		return
	}
	k.log.Warn("dropped writes whose senders had left", append([]any{"count", k.unlogged}, k.example...)...)
	k.unlogged, k.loggedAt = 0, now
}

// attend logs what is due, and reports whether there will be more to do.
func (k *keeper) attend(now time.Duration) bool {
	if now-k.loggedAt >= dropsLoggedEvery {
		k.flushLog(now)
	}
	return k.example != nil || len(k.quick.resting)+len(k.slow.resting)+len(k.aside.resting) > 0
}

func (k *keeper) close(now time.Duration) {
	if left := k.stats.Kept; left > 0 {
		k.stats.Dropped, k.unlogged, k.example = k.stats.Dropped+left, k.unlogged+left, []any{"reason", errStopping}
	}
	k.closed, k.quick, k.slow, k.stats.Kept, k.stats.KeptBytes = true, retries{}, retries{}, 0, 0
	k.familiar.posts, k.unfamiliar.posts, k.aside, k.asideBytes = nil, nil, retries{}, 0
	clear(k.bySum)
	k.flushLog(now)
}
