package client

import (
	"context"
	"fmt"
	"slices"
	"sort"

	"github.com/shardline/shardline/internal/format/compact"
	"github.com/shardline/shardline/internal/model/chart"
)

// Refresh makes a chart, in place, what Chart would return for the request. The cluster sends only what has changed
// if the chart came from Chart or Refresh with the same Points and Gaps, its range was no later, and it is on the Grid with the
// same Step. Off the grid the range must have been as long, by LTTBTime or by M4 with Align.
// A zero Chart will do to begin with. After an error the chart is as it was.
//
// The caller must not have changed the chart's lines. With Discard, they get times but no labels, values or gaps.
func (c *Client) Refresh(ctx context.Context, held *Chart, req *ChartRequest) error {
	body := req.body()
	if held.timesOnly == req.Discard {
		body.Held = held.describe()
	}
	call, err := body.call(chartPath, compact.ContentType)
	if err != nil {
		return err
	}
	r, err := c.do(ctx, call)
	if err != nil {
		return err
	}
	defer r.release()
	known := len(held.keys)
	if body.Held == nil {
		known = 0
	}
	answer, err := compact.Parse(r.body.Bytes(), known)
	if err != nil {
		return fmt.Errorf("decode the chart from %s: %w", r.node.url, err)
	}
	held.Cost, held.timesOnly = r.cost(), req.Discard
	held.Cost.RequestBytes = int64(len(call.body))
	held.apply(answer, func(points int) columns { // with room to slide in
		capacity := points + points/8 + 8
		if req.Discard {
			return columns{t: make([]int64, 0, capacity)}
		}
		return columns{make([]int64, 0, capacity), make([]float64, 0, capacity)}
	})
	return nil
}

// describe says what the chart holds, or returns nil if that is of no use.
func (c *Chart) describe() []byte {
	if len(c.keys) == 0 || len(c.keys) != len(c.Lines) || c.basis.Method == chart.LTTB {
		return nil
	}
	var e compact.HeldEncoder
	data := e.AppendHeader(make([]byte, 0, 128+24*len(c.Lines)), &c.basis, len(c.Lines))
	var held chart.HeldLine
	for i := range c.Lines {
		l := &c.Lines[i]
		held.Key, held.RawPoints, held.Marks = c.keys[i], l.RawPoints == int64(len(l.T)), compact.AppendMarks(held.Marks[:0], l.T)
		data = e.AppendLine(data, &held)
	}
	return data
}

// apply makes the chart that of an answer. allocate returns empty columns for a whole line.
func (c *Chart) apply(answer *compact.Answer, allocate func(points int) columns) {
	lines, keys := make([]Line, len(answer.Lines)), make([]uint64, len(answer.Lines))
	origin := compact.Origin(answer.Start)
	var scratch columns
	decode := func(p compact.Points, origin int64) columns {
		scratch.t, scratch.v = p.AppendTo(scratch.t[:0], scratch.v[:0], origin)
		if c.timesOnly {
			return columns{t: scratch.t}
		}
		return scratch
	}
	for i := range answer.Lines {
		in, l := &answer.Lines[i], &lines[i]
		switch {
		case in.Of >= 0:
			*l, keys[i] = c.Lines[in.Of], c.keys[in.Of]
			l.splice(decode(in.Points, origin), in.Until)
			tail := decode(in.Tail, in.Until)
			l.T, l.V = append(l.T, tail.t...), append(l.V, tail.v...)
		case c.timesOnly:
			l.Name, keys[i] = in.Name, in.Key // the collector would have to walk the labels of all a generator's boards
			l.T = append(allocate(in.Points.Len()).t, decode(in.Points, origin).t...)
		default:
			l.Series, keys[i] = Series{Name: in.Name, Labels: in.Labels}, in.Key
			into := allocate(in.Points.Len())
			l.T, l.V = in.Points.AppendTo(into.t, into.v, origin)
		}
		l.RawPoints, l.Before, l.After = in.RawPoints, (*Point)(in.Before), (*Point)(in.After)
		for edges, k := decode(in.Gaps, origin), 0; k < len(edges.v); k += 2 {
			l.Gaps = append(l.Gaps, Gap{T: [2]int64(edges.t[k:]), V: [2]float64(edges.v[k:])})
		}
	}
	c.Snapshot, c.Start, c.End, c.Lines = answer.Snapshot, answer.Start, answer.End, lines
	c.Step, c.basis, c.keys = answer.Step, answer.Basis, keys
}

// splice puts front in place of the line's points up to its last, and drops those after until.
func (l *Line) splice(front columns, until int64) {
	upTo := func(t int64) int { return sort.Search(len(l.T), func(i int) bool { return l.T[i] > t }) }
	from := upTo(front.t[len(front.t)-1])
	to := max(from, upTo(until))
	l.T = replaceFirst(l.T[:to], from, front.t)
	if front.v != nil {
		l.V = replaceFirst(l.V[:to], from, front.v)
	}
	l.Gaps = slices.DeleteFunc(l.Gaps, func(g Gap) bool { return g.T[0] < front.t[0] || g.T[1] > until })
	if len(l.Gaps) == 0 {
		l.Gaps = nil
	}
}

// replaceFirst replaces the first n items. It moves the others only if it must.
func replaceFirst[T any](s []T, n int, with []T) []T {
	skip := max(0, n-len(with))
	return slices.Replace(s[skip:], 0, n-skip, with...)
}
