// Package load drives a cluster over plain HTTP and records what happens. It judges nothing.
package load

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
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
	tasks     sync.WaitGroup
	long      *longDevice // or nil

	mu     sync.Mutex
	boards []*board
	sheets []*edited
	light  []*board // those that are cheap to read whole; the last is live
}

// Run sends about rate writes a second, and reads beside them, until ctx ends. It waits for its requests.
func Run(ctx context.Context, client *Client, rate int) *Load {
	l := &Load{client: client, run: fmt.Sprintf("%08x", rand.Uint32())}
	l.nextBoard(ctx)
	gap := time.Second / time.Duration(rate)
	l.every(ctx, boardLife, 1, l.nextBoard)
	l.every(ctx, gap, 200, l.someWrite)
	l.every(ctx, 4*gap, 100, func(ctx context.Context) { l.look(ctx, l.someBoard()) })
	l.every(ctx, 80*gap, 20, l.ifCurrent(func(ctx context.Context) { l.follow(ctx, l.someBoard()) }))
	l.every(ctx, 20*gap, 50, func(ctx context.Context) { l.sideDoors(ctx, l.someBoard()) })
	l.every(ctx, 800*gap, 1, l.backfill)
	l.every(ctx, 10*gap, 4, l.ifCurrent(l.editSheet))
	l.every(ctx, 40*gap, 4, (&logbook{Load: l}).act)
	l.every(ctx, 2*time.Second, 1, l.seal)
	if client.Command != nil {
		l.long = l.newLongDevice()
		l.tasks.Go(func() { l.long.tend(ctx) })
		l.every(ctx, 500*time.Millisecond, 40, l.long.look)
		l.every(ctx, 5*time.Second, 2, l.ifCurrent(l.long.follow))
	}
	l.tasks.Wait()
	return l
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

func (l *Load) addBoard(tick time.Duration) *board {
	l.mu.Lock()
	defer l.mu.Unlock()
	b := newBoard(l.run, len(l.boards), tick)
	l.boards = append(l.boards, b)
	return b
}

func (l *Load) nextBoard(context.Context) {
	b := l.addBoard(500 * time.Millisecond)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.light = append(l.light, b)
}

func (l *Load) someBoard() *board {
	l.mu.Lock()
	defer l.mu.Unlock()
	if rand.IntN(5) == 0 {
		return l.light[rand.IntN(len(l.light))]
	}
	return l.light[len(l.light)-1]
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
	for _, s := range l.sheets {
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
