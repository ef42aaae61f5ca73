// Package load drives a cluster over plain HTTP and records what happens. It judges nothing.
package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/shardline/shardline/check/history"
)

// boardLife is how long a board gets live points. Afterwards it gets late ones now and then.
const boardLife = 4 * time.Second

// Load is one run's traffic.
type Load struct {
	client    *Client
	run       string
	lastBatch atomic.Int64
	guests    atomic.Int64
	tasks     sync.WaitGroup
	long      *longDevice // or nil
	ruling    *ruling     // likewise

	mu        sync.Mutex
	boards    []*board
	few, many family
}

// family is the boards and sheets whose devices have two fields, or those with so many that nodes keep their points as rows.
type family struct {
	many   bool
	life   time.Duration // of a board
	sheets []*edited
	light  []*board // those that are cheap to read whole; the last is live
}

// Run sends about rate writes a second, and reads beside them, until ctx ends. It waits for its requests.
func Run(ctx context.Context, client *Client, rate int) *Load {
	l := &Load{client: client, run: fmt.Sprintf("%08x", rand.Uint32()), few: family{life: boardLife}, many: family{many: true, life: 3 * boardLife}}
	gap := time.Second / time.Duration(rate)
	l.drive(ctx, &l.few, gap, 10*gap)
	if client.RowRate > 0 {
		rowGap := time.Second / time.Duration(client.RowRate)
		l.drive(ctx, &l.many, rowGap, 10*rowGap/3)
	}
	l.every(ctx, 800*gap, 1, l.backfill)
	l.every(ctx, 40*gap, 4, (&logbook{Load: l}).act)
	l.every(ctx, 2*time.Second, 1, l.seal)
	l.every(ctx, time.Second, 12, l.hostGuest)
	if client.Rules {
		l.startRules(ctx)
	}
	if client.Command != nil {
		l.long = l.newLongDevice()
		l.tasks.Go(func() { l.long.tend(ctx) })
		l.every(ctx, 500*time.Millisecond, 40, l.long.look)
		l.every(ctx, 5*time.Second, 2, l.ifCurrent(l.long.follow))
	}
	l.tasks.Wait()
	return l
}

// drive starts a family's writes and reads.
func (l *Load) drive(ctx context.Context, of *family, gap, editGap time.Duration) {
	l.nextBoard(of)
	l.every(ctx, of.life, 1, func(context.Context) { l.nextBoard(of) })
	l.every(ctx, gap, 200, func(ctx context.Context) { l.writeTo(ctx, l.someBoard(of)) })
	l.every(ctx, 4*gap, 100, func(ctx context.Context) { l.look(ctx, l.someBoard(of)) })
	l.every(ctx, 80*gap, 20, l.ifCurrent(func(ctx context.Context) { l.follow(ctx, l.someBoard(of)) }))
	l.every(ctx, 20*gap, 50, func(ctx context.Context) { l.sideDoors(ctx, l.someBoard(of)) })
	l.every(ctx, editGap, 4, l.ifCurrent(func(ctx context.Context) { l.editSheet(ctx, of) }))
}

// ifCurrent leaves out a task that an earlier release does not offer.
func (l *Load) ifCurrent(task func(context.Context)) func(context.Context) {
	return func(ctx context.Context) {
		if !l.client.Earlier.Load() {
			task(ctx)
		}
	}
}

// every starts a task at random intervals of the given mean, unless limit of them are running.
func (l *Load) every(ctx context.Context, mean time.Duration, limit int, task func(context.Context)) {
	running := make(chan struct{}, limit)
	l.tasks.Go(func() {
		for sleep(ctx, mean/2+rand.N(mean)) {
			if l.client.modest.Load() && rand.IntN(5) > 0 {
				continue
			}
			select {
			case running <- struct{}{}:
				l.tasks.Go(func() { task(ctx); <-running })
			default:
			}
		}
	})
}

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

func (l *Load) addBoard(tick time.Duration, of *family) *board {
	l.mu.Lock()
	defer l.mu.Unlock()
	b := newBoard(l.run, len(l.boards), tick)
	b.many = of.many
	l.boards = append(l.boards, b)
	return b
}

func (l *Load) nextBoard(of *family) {
	b := l.addBoard(500*time.Millisecond, of)
	l.mu.Lock()
	defer l.mu.Unlock()
	of.light = append(of.light, b)
}

func (l *Load) someBoard(of *family) *board {
	l.mu.Lock()
	defer l.mu.Unlock()
	if rand.IntN(5) == 0 {
		return of.light[rand.IntN(len(of.light))]
	}
	return of.light[len(of.light)-1]
}

func (l *Load) seal(context.Context) {
	l.client.send(l.client.pick(), naming{}, &history.Op{Question: history.Question{Kind: history.Seal}}, "/api/v1/admin/seal", nil, nil)
}

// Finish waits until the nodes are ready, then reads every board whole. It tries until ctx ends, and a
// board that it could not read fails the check.
func (l *Load) Finish(ctx context.Context) error {
	for _, n := range l.client.all() {
		for !n.retired.Load() && l.client.Readiness(ctx, n.id) != http.StatusOK {
			if !sleep(ctx, 100*time.Millisecond) {
				return fmt.Errorf("node %d did not become ready", n.id)
			}
		}
	}
	for l.long != nil && !l.long.readWhole() {
		if !sleep(ctx, 200*time.Millisecond) {
			return errors.New("the long series could not be read")
		}
	}
	for _, s := range slices.Concat(l.few.sheets, l.many.sheets) {
		for !l.lookAtSheet(ctx, s, 0) {
			if !sleep(ctx, 200*time.Millisecond) {
				return fmt.Errorf("sheet %s could not be read", s.Name)
			}
		}
	}
	for _, b := range l.boards {
		for !l.ask(l.client.pick(), b, &history.Op{Question: b.whole(), Final: true}).Whole() {
			if !sleep(ctx, 200*time.Millisecond) {
				return fmt.Errorf("board %d could not be read", b.id)
			}
		}
	}
	return nil
}
