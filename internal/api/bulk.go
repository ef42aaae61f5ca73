package api

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/api/arrowio"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/gateway/write"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

const (
	// bulkPartPoints is the most points that go to a group at once.
	bulkPartPoints = 2 << 20
	bulkInFlight   = 4
	// bulkAtomicPoints is the length of stream up to which each device's points still go in one part.
	bulkAtomicPoints = 100_000
	// bulkStint is how long a stream is read before it lets those go first that wait for the cores.
	bulkStint = 10 * time.Millisecond
	// attendEvery is how many rows and points are read between looks at the clock.
	attendEvery = 64
	// sealLook is how long a part waits before it asks a full head again.
	sealLook = 500 * time.Millisecond
)

const pastLastTime = "the time is past the last that can be stored"

// loader stores an Arrow stream of any length in bounded memory.
//
// It gathers points for each group apart, so that parts are large enough to go straight into files whatever
// the number of groups. A group has one part in flight at a time, so that the earlier of two points wins.
type loader struct {
	server   *server
	ctx      context.Context
	sender   write.Sender
	in       *input
	lease    *lease
	database series.Database
	scope    series.Scope
	allowed  func() error

	homes    cluster.Homes
	waiting  []*load // by group; nil if it has no points
	flying   []bool  // by group
	inFlight int
	landed   chan *load

	readerBytes, waitingBytes, flyingBytes int64

	last lastDevice

	turnAt     time.Time
	unattended int // rows and points since it last looked at the clock
	points     int // read so far; a point's line is its number
	report     batch.Report
	err        error        // of the first part that failed
	unstored   []batch.Part // those that failed
}

// lastDevice is what the last row's labels stood for.
type lastDevice struct {
	known          bool
	given, labeled series.Device
	group          cluster.GroupID
}

// load is points for one group.
type load struct {
	builder batch.Builder
	group   cluster.GroupID
	report  batch.Report
	err     error
}

var loads pool[load]

func (s *server) writeBulk(_ context.Context, w *response, r *http.Request, p *post) error {
	params, database, err := writeParams(r)
	if err == nil {
		err = s.checkBaton(r.Context(), params, p)
	}
	if err != nil {
		return err
	}
	if s.Groups() == 0 {
		return errNotJoined
	}
	p.Patient = true
	in, err := s.open(w, r, noLimit)
	if err != nil {
		return err
	}
	defer in.close()
	in.bePatient()
	defer s.streams.enter(&in.lease)()
	ctx, cancel := whileAwaited(r)
	defer cancel()
	homes := s.homes()
	l := &loader{
		server: s, ctx: ctx, in: in, sender: p.Sender, lease: &in.lease, database: database, scope: w.caller.Writable,
		allowed: s.Guard.whileValid(r, w.caller, writer, true),
		homes:   homes, waiting: make([]*load, homes.Count), flying: make([]bool, homes.Count), landed: make(chan *load),
	}
	err = l.read()
	short := err == nil && l.points <= bulkAtomicPoints // so each group has one part, and their order does not matter
	if err == nil && l.points <= write.JoinedPoints && p.Since == nil {
		err = l.storeWhole()
	} else if err == nil {
		l.sendAll()
	}
	for l.inFlight > 0 {
		l.land()
	}
	err = cmp.Or(l.err, err)
	if err != nil {
		if short && !p.Withdraws {
			l.keepIfLeft(p)
		}
		return orBadRequest(err, "body")
	}
	return answerWrite(w, &l.report)
}

// attend ends the work for a sender that has left, and now and then waits for a turn. A few bytes of a stream can
// be much work, and points that are refused wait for nothing else.
func (l *loader) attend() error {
	if time.Since(l.turnAt) < bulkStint {
		return nil
	}
	l.server.Turns.Parse(l.sender.Client, !l.turnAt.IsZero(), func() {})
	l.turnAt = time.Now()
	if l.ctx.Err() != nil {
		return errSenderLeft
	}
	return l.allowed()
}

// Read serves the Arrow reader, which may go through many batches for one row.
func (l *loader) Read(p []byte) (int, error) {
	if err := l.attend(); err != nil {
		return 0, err
	}
	return l.in.Read(p)
}

func (l *loader) read() error {
	rows, err := arrowio.NewBoundedReader(l, func(bytes int64) error {
		l.readerBytes += bytes
		return l.makeRoom(0)
	})
	if err != nil {
		return err
	}
	rows.TakesMarkers = l.server.takesMarkers(l.ctx)
	for err == nil {
		var row *chart.Line
		row, err = rows.Next()
		switch {
		case errors.Is(err, io.EOF):
			return l.in.finish()
		case errors.Is(err, arrowio.ErrBadSeries):
			err = l.refuseRow(row, err)
		case err == nil:
			err = l.addRow(row, rows.Type, batch.NonFinite)
		case errors.Is(err, arrowio.ErrInexact):
			err = l.addRow(row, rows.Type, batch.InexactInteger)
		}
		if err != nil {
			break
		}
		if l.unattended += 1 + len(row.T); l.unattended >= attendEvery {
			l.unattended, err = 0, l.attend()
		}
	}
	return err
}

// refuse counts the next n points, and lists them as one.
func (l *loader) refuse(n int, refusal func() batch.Refusal) {
	l.report.Refused += n
	l.server.metrics.refused.Add(float64(n))
	if len(l.report.First) < batch.ListedRefusals && n > 0 {
		l.report.First = append(l.report.First, refusal())
	}
	l.points += n
}

func (l *loader) refuseRow(row *chart.Line, why error) error {
	l.refuse(len(row.T), func() batch.Refusal {
		return batch.Refusal{Line: l.points + 1, Reason: batch.BadSeries, Message: why.Error()}
	})
	return nil
}

// addRow refuses the values that are not finite, with the given reason.
func (l *loader) addRow(row *chart.Line, as series.Type, reason batch.Reason) error {
	s := row.Series
	if !l.last.known || l.last.given != s.Device {
		labeled, err := l.database.Label(s.Device)
		if err != nil {
			return l.refuseRow(row, err)
		}
		l.last = lastDevice{true, s.Device, labeled, l.homes.Of(labeled)}
	}
	s.Device = l.last.labeled
	if l.scope != nil && !l.scope([]byte(s.Device)).Allows([]byte(s.Name)) {
		l.refuse(len(row.T), func() batch.Refusal {
			return batch.Refusal{Line: l.points + 1, Reason: batch.Forbidden, Series: s.String()}
		})
		return nil
	}
	group := l.last.group
	if row.Text != nil {
		return l.addText(group, s, row.T, row.Text)
	}
	for t, v := row.T, row.V; len(t) > 0; {
		n := storablePrefix(t, v[:min(len(v), 64<<10)])
		if n == 0 {
			n = 1
			l.refuse(n, func() batch.Refusal {
				refusal := batch.Refusal{Line: l.points + 1, Reason: reason, Series: s.String(), T: new(t[0])}
				if t[0] > batch.MaxTime {
					refusal.Reason, refusal.Message = batch.Syntax, pastLastTime
				}
				return refusal
			})
		} else if err := l.add(group, n, 0, func(b *batch.Builder) { b.AddTyped(s, as, t[:n], v[:n], l.points+1) }); err != nil {
			return err
		}
		t, v = t[n:], v[n:]
	}
	return nil
}

func storablePrefix(times []int64, values []float64) int {
	const exponent = 0x7ff << 52
	for i, v := range values {
		if math.Float64bits(v)&exponent == exponent || times[i] > batch.MaxTime {
			return i
		}
	}
	return len(values)
}

// add has fill add some points, with so many bytes of strings.
func (l *loader) add(group cluster.GroupID, points int, textBytes int64, fill func(*batch.Builder)) error {
	if next := l.waiting[group]; next != nil && (next.builder.Points()+points > bulkPartPoints ||
		textBytes > 0 && l.points > bulkAtomicPoints && next.builder.Bytes() > bulkPartPoints*batch.BytesPerPoint) {
		l.send(next)
	}
	if err := l.makeRoom(batch.BytesPerPoint*int64(points) + 3*textBytes); err != nil {
		return err
	}
	if l.waiting[group] == nil {
		l.waiting[group] = loads.get()
		l.waiting[group].group = group
	}
	b := &l.waiting[group].builder
	l.waitingBytes -= b.Bytes()
	fill(b)
	l.waitingBytes += b.Bytes()
	l.points += points
	return nil
}

// makeRoom leases what the loader holds, and more. If memory is short it first stores what it has gathered.
func (l *loader) makeRoom(more int64) error {
	maySend := l.points > bulkAtomicPoints
	if maySend && l.waitingBytes > l.server.MemoryBytes/4 {
		l.send(l.largest())
	}
	for l.err == nil {
		need := l.readerBytes + l.waitingBytes + l.flyingBytes + more
		switch {
		case need <= l.lease.held || l.lease.tryGrow(need+1<<20):
			return nil
		case l.inFlight > 0:
			l.land()
		case maySend && l.waitingBytes > 0:
			l.send(l.largest())
		default:
			return l.server.streams.await(l.ctx, l.lease, need)
		}
	}
	return l.err
}

func (l *loader) largest() *load {
	size := func(x *load) int64 {
		if x == nil {
			return 0
		}
		return x.builder.Bytes()
	}
	return slices.MaxFunc(l.waiting, func(a, b *load) int { return cmp.Compare(size(a), size(b)) })
}

func (l *loader) sendAll() {
	for _, next := range l.waiting {
		if next != nil {
			l.send(next)
		}
	}
}

// send starts storing a load. The limit on loads in flight is by size, as small ones mostly wait for the log.
func (l *loader) send(next *load) {
	for l.flying[next.group] || l.flyingBytes >= bulkInFlight*bulkPartPoints*batch.BytesPerPoint {
		l.land()
	}
	if l.err != nil {
		return
	}
	bytes := next.builder.Bytes()
	l.waiting[next.group], l.flying[next.group] = nil, true
	l.waitingBytes, l.flyingBytes, l.inFlight = l.waitingBytes-bytes, l.flyingBytes+bytes, l.inFlight+1
	go func() {
		defer func() { l.landed <- next }()
		defer l.server.contain(&next.err)
		next.err = l.store(write.Post{Builder: &next.builder, Points: next.builder.Points()}, &next.report)
	}()
}

// store has a post wait in line, and then for any seal that must make room. It adds what became of its points to a report.
func (l *loader) store(model write.Post, report *batch.Report) error {
	model.Sender = l.sender
	for {
		p := new(model)
		err := l.server.Line.Write(p)
		if err == nil {
			report.Merge(&p.Report)
		}
		if !write.AwaitsSeal(err) || sched.Sleep(l.ctx, l.server.Runtime, sealLook) != nil {
			return err
		}
	}
}

// storeWhole stores a short stream as one post, which can be joined with others.
func (l *loader) storeWhole() error {
	p := write.Post{Source: l, First: math.MaxInt64, Last: math.MinInt64}
	for _, next := range l.waiting {
		if next != nil {
			b := &next.builder
			p.Points, p.First, p.Last = p.Points+b.Points(), min(p.First, b.Earliest(0)), max(p.Last, b.Latest(0))
		}
	}
	if err := l.store(p, &l.report); err != nil {
		return err
	}
	for _, done := range l.waiting {
		if done != nil {
			done.builder.Reset()
			loads.Put(done)
		}
	}
	return nil
}

// Fill implements write.Source.
func (l *loader) Fill(b *batch.Builder, _ *batch.Report) error {
	for _, next := range l.waiting {
		if next != nil {
			b.AddAll(&next.builder)
		}
	}
	return nil
}

// keepIfLeft gives the line the parts that have failed, and those that were not sent for that reason, if their sender has left.
func (l *loader) keepIfLeft(p *post) {
	rt := l.server.Runtime
	if _ = sched.Sleep(l.ctx, rt, p.Arrived+2*write.CloseGrace-rt.Now()); !p.Departed() {
		return
	}
	for _, next := range l.waiting {
		if next != nil {
			l.unstored = append(l.unstored, next.builder.SplitBy(l.homes)...)
		}
	}
	p.inLine = true
	l.server.Line.Keep(p.Sender, l.unstored)
}

// land waits for a load in flight.
func (l *loader) land() {
	done := <-l.landed
	l.flying[done.group], l.flyingBytes, l.inFlight = false, l.flyingBytes-done.builder.Bytes(), l.inFlight-1
	l.lease.keep(l.readerBytes + l.waitingBytes + l.flyingBytes)
	l.server.streams.settle(l.lease)
	l.err = cmp.Or(l.err, done.err)
	l.report.Merge(&done.report)
	if done.err != nil && l.points <= bulkAtomicPoints {
		l.unstored = append(l.unstored, done.builder.SplitBy(l.homes)...)
	}
	done.builder.Reset()
	done.report = batch.Report{}
	loads.Put(done)
}
