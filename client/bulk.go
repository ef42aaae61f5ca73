package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/shardline/shardline/internal/api/arrowio"
	"github.com/shardline/shardline/internal/model/series"
)

// Defaults of BulkOptions.
const (
	DefaultBatchPoints = 2_000_000
	DefaultInFlight    = 4
)

// MaxBatchColumns is the most series, or pieces of them, that a BulkWriter's Add puts in one request.
const MaxBatchColumns = 20_000

// listedRefusals is how many refusals a node lists.
const listedRefusals = 100

// Points is some points of one series, in any order.
type Points struct {
	Series
	T []int64 // Unix nanoseconds
	V []float64
	// Integer says that the values were written as integers, which InfluxQL divides as such. They must be whole.
	Integer bool
	// Text, in place of V, makes them points of the field's text.
	Text []string
}

// WriteBulk stores points in one request, as Arrow, and returns once they are durable. Its errors are Write's.
func (c *Client) WriteBulk(ctx context.Context, batch []Points) (WriteResult, error) {
	b := newBulk(pointCount(batch), headerOf(batch))
	if err := b.addAll(batch); err != nil {
		return WriteResult{}, err
	}
	if err := b.out.Close(); err != nil {
		return WriteResult{}, err
	}
	return c.postBulk(ctx, b)
}

func (c *Client) postBulk(ctx context.Context, b *bulk) (WriteResult, error) {
	path := "/api/v1/bulk"
	if number := batonOf(ctx); number != "" {
		path += "?baton=" + url.QueryEscape(number)
	}
	return c.write(ctx, &call{path: path, contentType: arrowio.ContentType, body: b.body.Bytes()})
}

func pointCount(batch []Points) (n int) {
	for _, p := range batch {
		n += len(p.T)
	}
	return n
}

func headerOf(batch []Points) (h arrowio.Header) {
	for _, p := range batch {
		h.Types, h.Text = h.Types || p.Integer || p.Type == Stale, h.Text || p.Text != nil
	}
	return h
}

// bulk is the body of one request.
type bulk struct {
	header          arrowio.Header
	body            *bytes.Buffer
	out             *arrowio.Writer
	points, columns int
	spans           map[series.Series]span
}

type span struct{ first, last int64 }

func newBulk(expectedPoints int, h arrowio.Header) *bulk {
	const pointBytes = 17 // with room for framing
	body := bytes.NewBuffer(make([]byte, 0, expectedPoints*pointBytes))
	return &bulk{header: h, body: body, out: arrowio.NewWriter(body, h), spans: map[series.Series]span{}}
}

func (b *bulk) addAll(batch []Points) error {
	for _, p := range batch {
		if p.Text != nil {
			p.Type = Text
		}
		if len(p.T) != len(p.V)+len(p.Text) {
			return fmt.Errorf("%s has %d times and %d values", p.Series, len(p.T), len(p.V)+len(p.Text))
		} else if p.Type == Text && len(p.V) > 0 {
			return fmt.Errorf("%s is of text, and has numbers", p.Series)
		}
		if len(p.T) == 0 {
			continue
		}
		key, covered := p.canonical(), span{slices.Min(p.T), slices.Max(p.T)}
		if old, ok := b.spans[key]; ok {
			covered = span{min(old.first, covered.first), max(old.last, covered.last)}
		}
		b.spans[key] = covered
		b.points, b.columns = b.points+len(p.T), b.columns+1
		var err error
		switch {
		case p.Text != nil:
			err = b.out.WriteText(key, p.T, p.Text)
		case p.Integer:
			err = b.out.WriteTyped(key, series.Integer, p.T, p.V)
		default:
			err = b.out.WritePoints(key, p.T, p.V)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (b *bulk) overlaps(other *bulk) bool {
	for key, mine := range b.spans {
		if theirs, ok := other.spans[key]; ok && mine.first <= theirs.last && theirs.first <= mine.last {
			return true
		}
	}
	return false
}

// BulkOptions tunes a BulkWriter. Its zero value gives the defaults.
type BulkOptions struct {
	BatchPoints int // in each request that Add makes
	InFlight    int // requests at a time
}

// BulkWriter streams any number of points in bounded memory. It is for one goroutine.
//
// Requests run side by side unless they might hold the same timestamp of a series. So the point
// given first wins a conflict, as it would within one request. A request that is too large for a node is sent again in parts.
type BulkWriter struct {
	client  *Client
	ctx     context.Context
	opts    BulkOptions
	filling *bulk

	mostBytes atomic.Int64 // of a request, once a node has found one too large

	mu       sync.Mutex
	finished sync.Cond
	inFlight []*bulk
	sum      outcome
	err      error
}

// NewBulkWriter returns a BulkWriter. Only its Close says whether everything was stored.
func (c *Client) NewBulkWriter(ctx context.Context, opts BulkOptions) *BulkWriter {
	opts.BatchPoints = cmp.Or(max(opts.BatchPoints, 0), DefaultBatchPoints)
	opts.InFlight = cmp.Or(max(opts.InFlight, 0), DefaultInFlight)
	w := &BulkWriter{client: c, ctx: ctx, opts: opts}
	w.finished.L = &w.mu
	return w
}

// Add copies points into the next request. It returns an error once any request has failed;
// refused points are not failures until Close.
func (w *BulkWriter) Add(s Series, t []int64, v []float64) error {
	if len(t) != len(v) {
		return fmt.Errorf("%s has %d times and %d values", s, len(t), len(v))
	}
	for len(t) > 0 {
		if w.filling == nil {
			w.filling = newBulk(w.opts.BatchPoints, arrowio.Header{})
		}
		n := min(len(t), w.opts.BatchPoints-w.filling.points)
		if err := w.filling.addAll([]Points{{Series: s, T: t[:n], V: v[:n]}}); err != nil {
			return err
		}
		t, v = t[n:], v[n:]
		if w.filling.points == w.opts.BatchPoints || w.filling.columns == MaxBatchColumns {
			if err := w.flush(); err != nil {
				return err
			}
		}
	}
	return nil
}

// Send copies a batch into a request of its own. If the cluster answers it, answered is called with the points
// that were refused, or nil. Those calls come from other goroutines, one at a time.
func (w *BulkWriter) Send(batch []Points, answered func(WriteResult, *Error)) error {
	b := newBulk(pointCount(batch), headerOf(batch))
	if err := errors.Join(w.flush(), b.addAll(batch)); err != nil {
		return err
	}
	return w.start(b, answered)
}

func (w *BulkWriter) flush() error {
	b := w.filling
	w.filling = nil
	if b == nil {
		return nil
	}
	return w.start(b, nil)
}

func (w *BulkWriter) start(b *bulk, answered func(WriteResult, *Error)) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	for w.err == nil && (len(w.inFlight) == w.opts.InFlight || slices.ContainsFunc(w.inFlight, b.overlaps)) {
		w.finished.Wait()
	}
	if w.err != nil {
		return w.err
	}
	w.inFlight = append(w.inFlight, b)
	go func() {
		result, err := w.store(b)
		w.finish(b, result, err, answered)
	}()
	return nil
}

func (w *BulkWriter) finish(b *bulk, result WriteResult, err error, answered func(WriteResult, *Error)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	defer w.finished.Broadcast()
	w.inFlight = slices.DeleteFunc(w.inFlight, func(other *bulk) bool { return other == b })
	if err != nil && !errors.Is(err, RefusedPoints) {
		w.err = cmp.Or(w.err, err)
		return
	}
	if refused := w.sum.add(result, err, 0); answered != nil {
		answered(result, refused)
	}
}

// outcome adds up the answers to several requests.
type outcome struct {
	replays int
	refused *Error
}

// add takes the answer to a request whose points count from an offset, and returns its refusal or nil.
func (o *outcome) add(result WriteResult, err error, offset int) *Error {
	o.replays += result.Replays
	refused, ok := errors.AsType[*Error](err)
	if !ok {
		return nil
	}
	all := cmp.Or(o.refused, &Error{Status: refused.Status, Code: RefusedPoints})
	for _, r := range refused.Refused[:min(len(refused.Refused), listedRefusals-len(all.Refused))] {
		r.Line += offset
		all.Refused = append(all.Refused, r)
	}
	all.RefusedCount += refused.RefusedCount
	o.refused, all.Message = all, fmt.Sprintf("%d points were refused, and all the others are stored", all.RefusedCount)
	return refused
}

func (o *outcome) result() (WriteResult, error) {
	if o.refused != nil {
		return WriteResult{Replays: o.replays}, o.refused
	}
	return WriteResult{Replays: o.replays}, nil
}

// Close sends what is left and waits for every request. Its errors are Write's.
func (w *BulkWriter) Close() (WriteResult, error) {
	_ = w.flush() // its error is w.err
	w.mu.Lock()
	defer w.mu.Unlock()
	for len(w.inFlight) > 0 {
		w.finished.Wait()
	}
	result, err := w.sum.result()
	return result, cmp.Or(w.err, err)
}
