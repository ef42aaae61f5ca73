package load

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/shardline/shardline/check/history"
	"github.com/shardline/shardline/check/long"
	"github.com/shardline/shardline/client"
)

const (
	longSpan = int64(72 * time.Hour)
	// longWrite keeps a request under the size at which it would appear in pieces.
	longWrite = int64(30_000 * time.Second)
	// The device is silent from silenceFrom to silenceTo after its first point. A retention rule's cut-off lies
	// there, so it takes the same points whenever it is applied.
	silenceFrom, silenceTo = int64(9 * time.Hour), int64(13 * time.Hour)
	// lateEffect is how long an unanswered request is given to take effect, before anything that it could undo.
	lateEffect = 15 * time.Second
)

// longDevice is the device of package long. Only tend changes it.
type longDevice struct {
	*long.Timeline
	client   *Client
	selector string
	start    int64

	end        int64 // of the live points
	changes    int
	unanswered time.Time
	backedUp   long.State
}

func (l *Load) newLongDevice() *longDevice {
	start := time.Now().Truncate(time.Second).UnixNano() - 2*longSpan
	return &longDevice{
		Timeline: long.NewTimeline(long.Empty(map[string]string{"_measurement": "long", "run": l.run})),
		client:   l.client, selector: fmt.Sprintf("{_measurement=\"long\",run=%q}", l.run), start: start, end: start + longSpan,
	}
}

// tend loads the device, and then adds live points. Now and then it changes older ones, each way in turn, seldom
// enough for their files to get tiers again.
func (d *longDevice) tend(ctx context.Context) {
	d.fill(ctx, d.start, d.end)
	steps := []func(context.Context){d.backUp, d.deleteSome, d.expire, d.writeLate, d.deleteSome, d.restore, d.deleteSome, d.renew}
	for step := 0; ctx.Err() == nil; step++ {
		for until := time.Now().Add(time.Second + rand.N(8*time.Second)); time.Now().Before(until) && sleep(ctx, 300*time.Millisecond); {
			from := d.end
			d.end += int64(1+rand.IntN(90)) * int64(time.Second)
			d.fill(ctx, from, d.end)
		}
		if d.client.Earlier.Load() {
			d.writeLate(ctx)
		} else if sleep(ctx, time.Until(d.unanswered.Add(lateEffect))) {
			steps[step%len(steps)](ctx)
		}
	}
}

// change repeats a request until it is answered. If ctx ends first, the change stays in doubt.
func (d *longDevice) change(ctx context.Context, next long.State, atomic bool, try func() bool) {
	if ctx.Err() != nil {
		return
	}
	end := d.Change(next, atomic)
	for !try() {
		d.unanswered = time.Now()
		if !sleep(ctx, 200*time.Millisecond) {
			return
		}
	}
	end()
}

// fill writes every second of a range, around the silence.
func (d *longDevice) fill(ctx context.Context, start, end int64) {
	for ; start < end && ctx.Err() == nil; start += longWrite {
		points := d.Current().Invent(newRand(), start, min(end, start+longWrite))
		points, _ = points.Without(long.Fields, d.start+silenceFrom, d.start+silenceTo)
		if len(points.Stored()) > 0 {
			d.write(ctx, points)
		}
	}
}

func (d *longDevice) write(ctx context.Context, points long.State) {
	next, conflicts := d.Current().With(points)
	d.change(ctx, next, true, func() bool {
		op := &history.Op{Question: history.Question{Kind: history.LongChange, Method: "writes"}}
		defer d.client.Record.Op(op)
		d.client.use(op, func(ctx context.Context, c *client.Client) error {
			_, err := c.WriteBulk(ctx, points.Stored())
			return err
		})
		answered := op.Status == 200 || op.Acknowledged()
		if answered && op.RefusedCount != conflicts {
			op.Disagrees = fmt.Sprintf("%d points were refused, want %d: %s", op.RefusedCount, conflicts, op.Error)
		}
		return answered
	})
}

// someRange returns from a second to a day.
func (d *longDevice) someRange() (start, end int64) {
	start = d.start - int64(time.Hour) + rand.Int64N(d.end-d.start)
	return start, start + int64(time.Second) + rand.Int64N(int64(24*time.Hour))>>rand.IntN(12)
}

func (d *longDevice) writeLate(ctx context.Context) {
	start, end := d.someRange()
	d.fill(ctx, start, min(end, d.end))
}

func (d *longDevice) deleteSome(ctx context.Context) {
	start, end := d.someRange()
	d.delete(ctx, long.Fields[rand.IntN(len(long.Fields)):], start, end)
}

// renew deletes some series or all, and loads them again with other values.
func (d *longDevice) renew(ctx context.Context) {
	d.delete(ctx, long.Fields[rand.IntN(2):], math.MinInt64, math.MaxInt64)
	sleep(ctx, rand.N(5*time.Second))
	d.fill(ctx, d.start, d.end)
}

func (d *longDevice) delete(ctx context.Context, names []string, start, end int64) {
	next, want := d.Current().Without(names, start, end)
	d.changes++
	deletion := client.Deletion{Start: client.Nanos(start), End: client.Nanos(end), ID: fmt.Sprint(d.selector, d.changes)}
	for _, name := range names {
		deletion.Selectors = append(deletion.Selectors, name+d.selector)
	}
	d.change(ctx, next, true, func() bool {
		op := &history.Op{Question: history.Question{Kind: history.LongChange, Method: "deletes", Start: start, End: end}}
		defer d.client.Record.Op(op)
		var got client.Deleted
		d.client.use(op, func(ctx context.Context, c *client.Client) (err error) {
			got, err = c.Delete(ctx, deletion)
			return err
		})
		if op.Status == 200 && got != want {
			op.Disagrees = fmt.Sprintf("it took %+v, want %+v", got, want)
		}
		return op.Status == 200
	})
}

// command returns a try that runs an operator's command.
func (d *longDevice) command(ctx context.Context, what string, args ...string) func() bool {
	return func() bool {
		c := d.client
		c.writing.RLock()
		defer c.writing.RUnlock()
		op := &history.Op{ID: int(c.lastOp.Add(1)), Node: c.pick().id, Call: c.Record.Now(), Status: 200}
		op.Kind, op.Method = history.LongChange, what
		err := c.Command(ctx, append(args, "--url", c.all()[op.Node].url)...)
		op.Return = c.Record.Now()
		if err != nil {
			op.Status, op.Error = 0, err.Error()
		}
		if !errors.Is(ctx.Err(), context.Canceled) {
			c.Record.Op(op)
		}
		return err == nil
	}
}

// expire sets a rule that takes the points before the silence, drops it, and writes some of their times again.
func (d *longDevice) expire(ctx context.Context) {
	keep := time.Since(time.Unix(0, d.start+silenceFrom)).Truncate(time.Second) - time.Hour
	next, _ := d.Current().Without(long.Fields, math.MinInt64, d.start+silenceTo)
	rule := []string{"admin", "retention", "--match", d.selector, "--yes"}
	d.change(ctx, next, true, d.command(ctx, "retention rules", append(rule, "--keep", keep.String())...))
	sleep(ctx, max(rand.N(3*time.Second), time.Until(d.unanswered.Add(lateEffect))))
	d.change(ctx, next, true, d.command(ctx, "retention rules", append(rule, "--keep", "forever")...))
	d.fill(ctx, d.start+rand.Int64N(silenceFrom), d.start+silenceFrom)
}

func (d *longDevice) backUp(ctx context.Context) {
	d.backedUp = d.Current()
	d.change(ctx, d.backedUp, true, d.command(ctx, "backups", "backup", "--to", d.client.Backups))
	d.change(ctx, d.backedUp, true, d.command(ctx, "prunes", "backup", "prune", "--to", d.client.Backups, "--keep", "1", "--yes"))
}

// restore brings back what has been deleted or has expired since the backup.
func (d *longDevice) restore(ctx context.Context) {
	if d.backedUp != nil {
		next, _ := d.Current().With(d.backedUp)
		d.change(ctx, next, false, d.command(ctx, "restores", "restore", "--from", d.client.Backups, "--match", d.selector))
	}
}
