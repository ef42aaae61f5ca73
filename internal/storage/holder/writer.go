package holder

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sampling/sift"
	"github.com/shardline/shardline/internal/storage/space"
)

const (
	saveWidth   = 8
	saveTimeout = 30 * time.Second
	// TimePerByte is what storing a file may take besides: a disk that writes 8 MB a second is still in time.
	TimePerByte = 125 * time.Nanosecond
	// lastCopyGrace is how long the other holders may go on pulling once enough copies are durable.
	// A holder that misses it gets the file when it next compares its disk with the manifest.
	lastCopyGrace = 2 * time.Second
)

// Job says what the files of a Writer are called and where they go.
type Job struct {
	Group     cluster.GroupID
	Index     uint64
	FirstSeq  uint32
	Use       space.Use
	Holders   func(cluster.Span) []cluster.NodeID
	Copies    int  // durable before a file counts as built
	MaxPoints int  // in a file, as a manifest.Weight
	Sift      bool // whether long runs get tiers, which takes several times as long
	Cores     int  // that may build tiers at once, if more than one
	Format    int  // of the slices: slice.Version4, slice.Version5, or else slice.Version
	Own       bool // the files are stored here alone, as each holder makes its own
}

// Writer builds the files of one job and stores them on their holders.
type Writer struct {
	gaveWay time.Duration

	store *Store
	job   Job
	open  map[shelf]*draft
	seq   uint32
	built []manifest.Built
}

// shelf is a sequence of files.
type shelf struct {
	span  cluster.Span
	apart bool
}

// draft is a file in the making. A job may have thousands of a few points each, and a slice.Builder takes
// kilobytes, so the first points wait in t and v.
type draft struct {
	builder *slice.Builder
	t       []int64
	v       []float64
	points  int
	tiers   int      // of the runs that were copied
	texts   []uint32 // the series whose runs are of text, and get no tier
	manifest.Built
}

const waitingPoints = 256

// stepPoints take under a millisecond to add.
const stepPoints = 8 << 10

func (d *draft) add(series uint32, t []int64, v []float64) {
	if d.builder == nil && d.points+len(t) <= waitingPoints {
		d.t, d.v = append(d.t, t...), append(d.v, v...)
	} else {
		d.build().Add(series, t, v)
	}
	d.count(series, t)
}

func (d *draft) count(series uint32, t []int64) {
	if n := len(d.Runs); n == 0 || d.Runs[n-1].Series != series {
		d.Runs = append(buffers.Doubled(d.Runs), manifest.RunInfo{Series: series, First: t[0]})
	}
	run := &d.Runs[len(d.Runs)-1]
	run.Count += uint32(len(t))
	run.Last = t[len(t)-1]
	d.points += len(t)
}

// build returns the builder, with all points so far.
func (d *draft) build() *slice.Builder {
	if d.builder == nil {
		d.builder = &slice.Builder{Format: min(int(d.Ref.Format), slice.Version4), Salt: d.Ref.Salt}
		for _, run := range d.Runs {
			d.builder.Add(run.Series, d.t[:run.Count], d.v[:run.Count])
			d.t, d.v = d.t[run.Count:], d.v[run.Count:]
		}
	}
	return d.builder
}

// finish returns the file's bytes, and completes d.Built.
func (d *draft) finish(ctx context.Context, w *Writer) (data []byte, err error) {
	data = d.build().Finish()
	long := 0
	for _, run := range d.Runs {
		if _, isText := slices.BinarySearch(d.texts, run.Series); run.Count >= sift.MinPoints && !isText {
			long++
		}
	}
	switch {
	case long == d.tiers:
		d.Ref.Stage = cluster.Finished
	case w.job.Sift:
		d.Ref.Stage = cluster.Finished
		data, err = sift.FileOn(stepping{ctx, w}, w.store.cfg.Runtime, w.job.Cores, data)
	default:
		d.Ref.Stage = cluster.LacksTiers
	}
	d.builder, d.t, d.v, d.Runs = nil, nil, nil, manifest.JoinRuns(d.Runs)
	d.Ref.Size, d.Ref.Checksum = int64(len(data)), xxhash.Sum64(data)
	return data, err
}

// NewWriter starts a job's files.
func (s *Store) NewWriter(job Job) *Writer {
	return &Writer{store: s, job: job, seq: job.FirstSeq, open: map[shelf]*draft{}}
}

// Add appends points of one series that lie in one span. Within a span, series never fall from call to
// call, and times rise within a series.
func (w *Writer) Add(ctx context.Context, span cluster.Span, series uint32, t []int64, v []float64) error {
	return w.add(ctx, shelf{span, false}, series, t, v)
}

// AddApart is Add for points that must not share a file with those given to Add.
func (w *Writer) AddApart(ctx context.Context, span cluster.Span, series uint32, t []int64, v []float64) error {
	return w.add(ctx, shelf{span, true}, series, t, v)
}

func (w *Writer) add(ctx context.Context, to shelf, series uint32, t []int64, v []float64) error {
	d, err := w.draftFor(ctx, to, series)
	for from := 0; from < len(t) && err == nil; from += stepPoints {
		to := min(from+stepPoints, len(t))
		d.add(series, t[from:to], v[from:to])
		err = w.step(ctx)
	}
	return err
}

// step comes between short parts of the work, and fails when ctx has ended. Merges pause here while queries queue.
func (w *Writer) step(ctx context.Context) error {
	if w.job.Use == space.Merge || w.job.Use == space.Purge {
		return w.store.cfg.Turns.Yield(ctx)
	}
	return ctx.Err()
}

// stepping is the context in which tiers are built. That work asks for Err between its steps.
type stepping struct {
	context.Context
	writer *Writer
}

func (s stepping) Err() error { return s.writer.step(s.Context) }

// Copy is Add for all of a series' points, which are a run in the job's format. It keeps the run's tier, and checks nothing.
func (w *Writer) Copy(ctx context.Context, span cluster.Span, series uint32, run *slice.Run) error {
	d, err := w.draftFor(ctx, shelf{span, false}, series)
	if err != nil {
		return err
	}
	if err := d.build().Copy(run, nil); err != nil {
		return err
	}
	first, last := run.Span()
	d.Runs, d.points = append(buffers.Doubled(d.Runs), manifest.RunInfo{Series: series, Count: uint32(run.Len()), First: first, Last: last}), d.points+run.Len()
	if run.IsText() {
		d.texts = append(d.texts, series)
	}
	if run.HasTier() {
		d.tiers++
	}
	return w.step(ctx)
}

// draftFor returns the file that takes a series' next points.
func (w *Writer) draftFor(ctx context.Context, to shelf, series uint32) (*draft, error) {
	w.store.cfg.Turns.GiveWay(&w.gaveWay)
	d := w.open[to]
	if d != nil {
		// Files end between series, unless one series alone is too long.
		continues := d.Runs[len(d.Runs)-1].Series == series
		if weight := w.weigh(d, continues); weight >= w.job.MaxPoints && (!continues || weight >= 2*w.job.MaxPoints) {
			if err := w.flush(ctx, []shelf{to}); err != nil {
				return nil, err
			}
			d = nil
		}
	}
	if d == nil {
		id := cluster.FileID{Group: w.job.Group, Job: w.job.Index, Seq: w.seq}
		w.seq++
		ref := cluster.FileRef{ID: id, Holders: w.job.Holders(to.span), Span: to.span.Stored()}
		if w.job.Format >= slice.Version4 {
			ref.Format = uint8(w.job.Format)
		}
		if w.job.Format >= slice.Version5 {
			ref.Salt = saltOf(id)
		}
		d = &draft{Built: manifest.Built{Ref: ref, Window: to.span.Pivot()}}
		w.open[to] = d
	}
	return d, nil
}

// weigh returns a draft's manifest.Weight. Files of older formats end where the releases that wrote them had them end.
func (w *Writer) weigh(d *draft, continues bool) int {
	if w.job.Format < slice.Version5 || len(d.texts) == 0 {
		return d.points
	}
	if !continues {
		d.builder.EndText()
	}
	return int(manifest.Weight(int64(d.points), int64(len(d.Runs)), int64(d.builder.Size())))
}

// saltOf is never zero. Each holder that makes the file itself gets the same.
func saltOf(id cluster.FileID) uint16 {
	return uint16(1 + xxhash.Sum64String(id.String())%math.MaxUint16)
}

// Close returns all the job's files, once each is durable. After an error, what was stored is garbage
// that the end of the job declares dead.
func (w *Writer) Close(ctx context.Context) ([]manifest.Built, error) {
	err := w.endFiles(ctx)
	return w.built, err
}

// endFiles stores the files that are open, so that later points go into new ones.
func (w *Writer) endFiles(ctx context.Context) error {
	return w.flush(ctx, slices.SortedFunc(maps.Keys(w.open), func(a, b shelf) int {
		return cmp.Or(cluster.CompareSpans(a.span, b.span), cmp.Compare(w.open[a].Ref.ID.Seq, w.open[b].Ref.ID.Seq))
	}))
}

func (w *Writer) flush(ctx context.Context, shelves []shelf) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	err := sched.Each(w.store.cfg.Runtime, len(shelves), saveWidth, func(i int) error {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		d := w.open[shelves[i]]
		data, err := d.finish(ctx, w)
		if err == nil && w.job.Own {
			err = w.store.saveHere(ctx, &d.Ref, data, w.job.Use)
		} else if err == nil {
			err = w.store.save(ctx, d.Ref, data, w.job.Copies, w.job.Use)
		}
		if err != nil {
			cancel()
		}
		return err
	})
	for _, to := range shelves {
		w.built = append(w.built, w.open[to].Built)
		delete(w.open, to)
	}
	return err
}
