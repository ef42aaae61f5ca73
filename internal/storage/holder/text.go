package holder

import (
	"cmp"
	"context"
	"errors"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/spell"
)

const (
	// textStepPoints have at most 16 MiB of strings.
	textStepPoints = 4 << 10
	// So many bytes of strings count as a point towards the size of a file that is older than slice.Version5.
	stringBytesPerPoint = 8
)

// AddText is Add, or AddApart, for a series of text.
func (w *Writer) AddText(ctx context.Context, span cluster.Span, apart bool, series uint32, t []int64, all []string) error {
	for from := 0; from < len(t) && ctx.Err() == nil; from += textStepPoints {
		d, err := w.draftFor(ctx, shelf{span, apart}, series)
		if err != nil {
			return err
		}
		to, before := min(from+textStepPoints, len(t)), d.build().Size()
		d.builder.AddText(series, t[from:to], all[from:to])
		d.count(series, t[from:to])
		if d.texts = append(d.texts, series); w.job.Format < slice.Version5 {
			d.points += (d.builder.Size() - before) / stringBytesPerPoint
		}
	}
	return ctx.Err()
}

// recodeText writes the points of m.part.
func (m *merger) recodeText(ctx context.Context, series uint32) (err error) {
	var all []string
	for i := 0; i < m.part.Len(); i += textStepPoints {
		m.t, m.v = m.part.AppendPoints(m.t[:0], m.v[:0], i, min(i+textStepPoints, m.part.Len()))
		if err := m.part.Err(); err != nil {
			return err
		}
		if all, err = slice.AppendStrings(all[:0], m.runs, m.t, func(run int, t int64) bool { return m.holes[run].Cover(t, t) }); err != nil {
			return err
		}
		if err := m.out.AddText(ctx, m.Into(), false, series, m.t, all); err != nil {
			return err
		}
	}
	return m.part.Err()
}

// Strings adds to a book the wanted strings that each probe's run has from its first time to its second. A third
// narrows that to one point: the last there among so many of the run's first.
func (s *Store) Strings(ctx context.Context, book *spell.Book, wanted *manifest.Wanted, files []cluster.FileRef, probes []manifest.Probe) error {
	p := &probing[stringsReply, *stringsReply]{net: s.cfg.Net, method: stringsMethod, probes: probes, wanted: wanted}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var refusal error
	p.take = func(reply *stringsReply, _ []int, _, _ int) {
		if refusal == nil {
			book.AddAll(reply.Strings)
			refusal = cmp.Or(reply.refusal(), wanted.Check(book))
		}
		if reply.Strings = nil; refusal != nil { // they are of all its files
			stop()
		}
	}
	err := p.run(ctx, s, files)
	return cmp.Or(refusal, err)
}

func (r *stringsReply) refusal() error {
	switch {
	case r.NoRoom:
		return manifest.ErrNoRoom
	case r.Slow:
		return manifest.ErrSlowPattern
	}
	return nil
}

func (s *Store) serveStrings(ctx context.Context, req *findRequest) (*stringsReply, error) {
	var book spell.Book
	c := req.Wanted.Collector(&book, s.cfg.Runtime.Now, ctx.Err)
	err := s.eachRun(ctx, req, func(i int, run *slice.Run) error {
		first, last, err := spanOf(run, req.Probes[i].Times)
		if err != nil {
			return err
		}
		err = run.EachText(first, last, req.Wanted.Times, c.Admit, func(_ int64, code float64, s string) { c.Add(code, s) })
		return cmp.Or(err, c.Err, ctx.Err())
	})
	switch reply := (&stringsReply{NoRoom: errors.Is(err, manifest.ErrNoRoom), Slow: errors.Is(err, manifest.ErrSlowPattern)}); {
	case reply.refusal() != nil:
		return reply, nil
	case errors.Is(err, manifest.ErrTooManyStrings): // a caller of any release sees that from the strings
		err = nil
	}
	return &stringsReply{Strings: book.All()}, err
}

// spanOf reads the times of a probe for strings.
func spanOf(run *slice.Run, times []int64) (first, last int64, _ error) {
	if first, last = times[0], times[1]; len(times) == 2 || first == last {
		return first, last, nil
	}
	end := run.Len()
	if _, newest := run.Span(); last < newest {
		var err error
		if end, err = run.Rank(last + 1); err != nil {
			return 0, 0, err
		}
	}
	end = max(1, int(min(int64(end), times[2])))
	t, _, err := run.AppendPoints(nil, nil, end-1, end)
	if err != nil {
		return 0, 0, err
	}
	return max(first, t[0]), min(last, t[0]), nil
}
