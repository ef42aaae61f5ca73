package loader

import (
	"cmp"
	"context"
	"io"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/api/arrowio"
	"github.com/shardline/shardline/internal/model/series"
)

const (
	// A request ends with a device, unless it has reached one of these. It always ends with a series.
	mostSeries, mostNameBytes, mostPoints = 10_000, 2 << 20, 1 << 30
	// rowBytes is about the most that one row of a request has.
	rowBytes = 1 << 20
)

// Replacing is the phase in which the points are sent.
const Replacing = "replacing"

// Replacement is what the user has stated about one.
type Replacement struct {
	Confirmed  bool // otherwise the old points are only counted
	AcrossGaps bool // stored points may go from a gap of the file
	CutTimes   bool // a series' last time stands for its whole microsecond
}

// Replace gathers the points that load gives the job, and puts each series in place of the stored points from its first time
// to its last. It sends nothing if the file has a value that cannot be stored, since the old point would go with none in its place.
// Nor does it, unless told to, if stored points lie in a gap of the file or in the rest of its last microsecond. progress may be nil.
func (j *Job) Replace(ctx context.Context, how Replacement, load func() error, progress func(phase string, done, total int64)) error {
	bodies, err := newScratchFile()
	if err != nil {
		return err
	}
	defer bodies.close()
	requests, err := j.gather(ctx, load, bodies, how.CutTimes)
	if err != nil || j.Client == nil {
		return err
	}
	for _, r := range requests {
		for i := 0; i < len(r.gaps) && !how.AcrossGaps; i++ {
			if err := j.checkGaps(ctx, r.gaps[i]); err != nil {
				return err
			}
		}
		if !how.CutTimes {
			if err := j.checkTails(ctx, r.tails); err != nil {
				return err
			}
		}
	}
	var sent int64
	for _, r := range requests {
		asked := &client.Replacement{Points: r.ends, DryRun: true}
		if how.Confirmed {
			asked, j.Report.Sent = &client.Replacement{Arrow: r.body}, true
		}
		if how.CutTimes && r.tails != nil { // the request has one series
			asked.Start, asked.End = client.At(time.Unix(0, r.ends[0].T[0])), client.At(time.Unix(0, r.tails[0].T[1]+1))
		}
		done, err := j.Client.Replace(ctx, asked)
		if err != nil {
			return err
		}
		j.Report.OldSeries, j.Report.OldPoints = j.Report.OldSeries+done.OldSeries, j.Report.OldPoints+done.OldPoints
		j.Report.OldSpared += done.OldSpared
		if j.Report.TooOld, sent = j.Report.TooOld+done.TooOld, sent+r.body.Size(); progress != nil {
			progress(Replacing, sent, bodies.size)
		}
	}
	return nil
}

// gather returns no requests if some of the file is refused. With singly, each has one series, and so can have its own range.
func (j *Job) gather(ctx context.Context, load func() error, bodies *scratchFile, singly bool) (requests []*request, _ error) {
	file, err := newScratchFile()
	if err != nil {
		return nil, err
	}
	defer file.close()
	j.spool = &spool{file, map[series.Series]*spooled{}}
	if err := cmp.Or(load(), file.out.Flush()); err != nil {
		return nil, err
	}
	names := slices.SortedFunc(maps.Keys(j.spool.series), func(a, b series.Series) int {
		return cmp.Or(cmp.Compare(a.Device, b.Device), cmp.Compare(a.Name, b.Name))
	})
	for j.Report.Points = 0; len(names) > 0; {
		r, offset := &request{out: arrowio.NewWriter(bodies, arrowio.Header{Types: true, Text: true})}, bodies.size
		for full := false; !full; {
			name := names[0]
			if err := cmp.Or(r.add(j, name), ctx.Err()); err != nil {
				return nil, err
			}
			names = names[1:]
			full = singly || len(names) == 0 || len(r.ends) == mostSeries || r.nameBytes >= mostNameBytes || r.points >= mostPoints ||
				names[0].Device != name.Device && (r.points >= cmp.Or(j.RequestSize, 4*client.DefaultBatchPoints) || len(r.ends) >= mostSeries/2)
		}
		if err := r.out.Close(); err != nil {
			return nil, err
		}
		r.body, requests, j.Report.Points = bodies.since(offset), append(requests, r), j.Report.Points+r.points
	}
	if j.Report.Refused > 0 {
		return nil, nil
	}
	return requests, bodies.out.Flush()
}

// request is some whole series.
type request struct {
	out               *arrowio.Writer
	body              *io.SectionReader
	ends              []client.Points // the first and last time of each series, which are all that a count needs
	gaps              [3][]gap        // each series' first, second and third, since a count takes one span of each
	tails             []client.Points // the rest of the last microsecond, of each series whose times may have been cut
	points, nameBytes int
}

// add writes a spooled series. A time that comes again is left out, and refused if it has another value.
func (r *request) add(j *Job, name series.Series) error {
	var (
		row        client.Points
		last       spooledPoint
		first      *int64
		seen       steps
		anyNanos   bool
		of, size   = client.Series{Name: series.Field(name.Name), Labels: maps.Collect(series.Labels(name.Device))}, 0
		isText, as = series.IsText(name.Name), series.Integer
	)
	if j.spool.series[name].hasFloat {
		as = series.Float
	}
	flush := func() (err error) {
		if isText {
			err = r.out.WriteText(name, row.T, row.Text)
		} else {
			err = r.out.WriteTyped(name, as, row.T, row.V)
		}
		r.points, size, row = r.points+len(row.T), 0, client.Points{T: row.T[:0], V: row.V[:0], Text: row.Text[:0]}
		return err
	}
	err := j.spool.each(name, func(p *spooledPoint) error {
		switch {
		case first == nil:
			first = new(p.t)
		case p.t == last.t:
			j.Report.repeated(name, &last, p)
			return nil
		default:
			seen.add(&last, p)
		}
		anyNanos = anyNanos || p.t%microsecond != 0
		if last, row.T = *p, append(row.T, p.t); isText {
			row.Text = append(row.Text, p.text)
		} else {
			row.V = append(row.V, math.Float64frombits(p.bits))
		}
		if size += spooledBytes + len(p.text); size >= rowBytes {
			return flush()
		}
		return nil
	})
	if err != nil {
		return err
	}
	if isText {
		of.Type = client.Text
	}
	for i, g := range seen.gaps(of) {
		r.gaps[i] = append(r.gaps[i], g)
	}
	if !anyNanos && last.t < math.MaxInt64-microsecond {
		r.tails = append(r.tails, spanOf(of, last.t+1, last.t+microsecond-1))
	}
	r.ends, r.nameBytes = append(r.ends, spanOf(of, *first, last.t)), r.nameBytes+len(name.Name)+len(name.Device)
	return flush()
}

// spanOf returns the least points that have a count go from one time to another.
func spanOf(of client.Series, first, last int64) client.Points {
	ends := client.Points{Series: of, T: slices.Compact([]int64{first, last})}
	if of.Type == client.Text {
		ends.Text = make([]string, len(ends.T))
	} else {
		ends.V = make([]float64, len(ends.T))
	}
	return ends
}

// repeated refuses the later line of two points at one time, unless they agree.
func (r *Report) repeated(name series.Series, a, b *spooledPoint) {
	if a.bits != b.bits || a.text != b.text {
		r.Conflicts++
		r.refuse(max(a.line, b.line), 1, "conflict: %s %d has another value for %s at %s", r.Unit, min(a.line, b.line), name, formatTime(a.t))
	}
}
