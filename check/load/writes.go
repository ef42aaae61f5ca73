package load

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/shardline/shardline/check/history"
	"github.com/shardline/shardline/internal/api/arrowio"
)

// backfillTicks makes a write large enough to skip the log.
const backfillTicks = 17_000

// request is a batch, ready to be sent any number of times.
type request struct {
	*history.Batch
	board *board
	kind  history.Kind
	body  []byte
}

// prepare makes a batch of some points, and of rivals for the contested ones.
func (l *Load) prepare(b *board, kind history.Kind, points, contested []history.Point) request {
	r := l.encode(b, kind, points, contested)
	if !r.Old {
		b.remember(&b.made, r.Batch)
	}
	return r
}

// encode is prepare, but no other batch will contest these points.
func (l *Load) encode(b *board, kind history.Kind, points, contested []history.Point) request {
	batch := &history.Batch{ID: int(l.lastBatch.Add(1)), Board: b.id}
	batch.Points = append(points, rival(contested, batch.ID)...)
	batch.Old = history.Aging(b.id) && batch.Points[0].T < history.Horizon
	r := request{Batch: batch, board: b, kind: kind}
	if kind == history.Bulk {
		slices.SortStableFunc(batch.Points, func(x, y history.Point) int { return cmp.Compare(x.S, y.S) })
	}
	numberLines(batch.Points, kind)
	switch kind {
	case history.Bulk:
		r.body = b.arrow(batch.Points)
	case history.Remote:
		r.body = b.remoteWrite(batch.Points)
	default:
		r.body = b.lineProtocol(batch.Points)
	}
	l.client.Record.Batch(batch)
	return r
}

func (l *Load) attempt(r request) bool {
	op := &history.Op{Question: history.Question{Kind: r.kind, Board: r.Board}, Batch: r.ID}
	path, header := "/api/v2/write", http.Header{}
	if r.kind == history.Bulk {
		path = "/api/v1/bulk"
		header.Set("Content-Type", arrowio.ContentType)
	}
	if r.kind == history.Remote {
		path, op.Kind, op.Method = "/api/v1/write", history.Write, string(history.Remote)
		header.Set("Content-Type", "application/x-protobuf")
		header.Set("Content-Encoding", "snappy")
	}
	var escorts []request
	if l.client.Wide && r.kind == history.Write {
		escorts = l.escorts()
	}
	l.client.send(l.client.pick(), r.board.naming, op, path, header, withEscorts(r.body, escorts))
	l.recordEscorts(escorts, op)
	return op.Acknowledged()
}

// deliver sends a batch until it is acknowledged, but gives up on some, so that their fate stays unknown.
// After some it reads at once, when a write that was acknowledged too early would be missed.
func (l *Load) deliver(ctx context.Context, r request) {
	for !l.attempt(r) {
		if rand.IntN(3) == 0 || !sleep(ctx, 100*time.Millisecond) {
			return
		}
	}
	if rand.IntN(6) == 0 {
		l.ask(l.client.pick(), r.board, &history.Op{Question: r.board.whole()})
	}
	r.board.remember(&r.board.acknowledged, r.Batch)
}

// race delivers requests at the same moment.
func (l *Load) race(ctx context.Context, requests ...request) {
	var racers sync.WaitGroup
	for _, r := range requests {
		racers.Go(func() { l.deliver(ctx, r) })
	}
	racers.Wait()
}

func (l *Load) writeTo(ctx context.Context, b *board) {
	device, kind := rand.IntN(history.Devices), history.Write
	if rand.IntN(10) == 0 {
		kind = history.Bulk
	}
	fresh := func(device int) []history.Point {
		return b.readings(device, b.times(1+rand.IntN(3), rand.IntN(3) == 0))
	}
	switch points := fresh(device); rand.IntN(16) {
	case 0, 1: // writers that race for the same cells
		shared := fresh(device)
		l.race(ctx, l.prepare(b, kind, points, shared), l.prepare(b, kind, fresh(device), shared), l.prepare(b, kind, nil, shared[:1]))
	case 2: // one request, sent twice at once
		r := l.prepare(b, kind, points, nil)
		l.race(ctx, r, r)
	case 3, 4: // other values for cells that are in flight, in the head or sealed
		l.deliver(ctx, l.prepare(b, kind, points, b.sample(&b.made)))
	case 5: // replays among new points
		l.deliver(ctx, l.prepare(b, kind, append(points, b.sample(&b.acknowledged)...), nil))
	case 6: // a request that repeats and contradicts itself
		l.deliver(ctx, l.prepare(b, kind, append(points, points[0]), points[1:2]))
	case 7, 8: // several devices, shuffled
		points = slices.Concat(points, fresh(rand.IntN(history.Devices)), fresh(rand.IntN(history.Devices)))
		rand.Shuffle(len(points), func(i, j int) { points[i], points[j] = points[j], points[i] })
		l.deliver(ctx, l.prepare(b, kind, points, nil))
	case 9:
		if history.Aging(b.id) {
			points[0].T = history.Horizon - 1 - (points[0].T - b.base)
			l.attempt(l.prepare(b, kind, points[:1], nil))
			return
		}
		fallthrough
	default:
		l.deliver(ctx, l.prepare(b, kind, points, nil))
	}
}

// backfill loads a board with large writes: one in time order, then two that race to thread points between
// those, with small writes and reads going on.
func (l *Load) backfill(ctx context.Context) {
	b, device := l.addBoard(10*time.Millisecond, &l.few), rand.IntN(history.Devices)
	large := func(late bool, contested []history.Point) request {
		kind := []history.Kind{history.Write, history.Bulk}[rand.IntN(2)]
		return l.prepare(b, kind, b.readings(device, b.times(backfillTicks, late)), contested)
	}
	during := func(requests ...request) {
		var tasks sync.WaitGroup
		tasks.Go(func() { l.race(ctx, requests...) })
		tasks.Go(func() { sleep(ctx, rand.N(60*time.Millisecond)); l.look(ctx, b) })
		tasks.Go(func() {
			sleep(ctx, rand.N(60*time.Millisecond))
			l.deliver(ctx, l.prepare(b, history.Write, b.readings(device, b.times(2, true)), b.sample(&b.made)))
		})
		tasks.Wait()
	}
	first := large(false, nil)
	during(first, first)
	shared := append(b.readings(device, b.times(80, true)), b.sample(&b.made)...)
	during(large(true, shared), large(rand.IntN(2) == 0, shared))
	l.look(ctx, b)
}
