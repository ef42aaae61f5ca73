package load

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/shardline/shardline/check/history"
	"github.com/shardline/shardline/internal/format/compact"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/sampling/reference"
)

// viewer holds the last compact answer to a question whose range slides.
type viewer struct {
	basis  chart.Basis
	lines  []chart.Line
	series []history.Series // of each line
}

// follow refreshes a chart several times, each through any node, and reads the raw points of each snapshot.
func (l *Load) follow(ctx context.Context, b *board) {
	names, q := b.naming, b.question()
	names.viewer = new(viewer)
	q.Arrow, q.Refresh, q.Method = false, true, []string{"lttb-time", "m4"}[rand.IntN(2)]
	b.mu.Lock()
	width := max(b.ticks, 200) * b.tick / int64(q.Points)
	b.mu.Unlock()
	q.Start = b.base - 2*width
	grid := l.client.drawsGrid()
	for range 8 {
		q.End = q.Start + width*int64(q.Points)
		op := &history.Op{Question: q}
		if grid {
			op.Question = q.OnGrid()
		}
		header := http.Header{"Content-Type": {"application/json"}, "Accept": {compact.ContentType}}
		l.client.send(l.client.pick(), names, op, "/api/v1/chart", header, names.readBody(op))
		if op.Status == http.StatusOK {
			l.ask(l.client.pick(), b, &history.Op{Question: b.whole(), At: op.Snapshot})
		}
		q.Start += width * rand.Int64N(2)
		if q.Method != "m4" || grid {
			q.Start += rand.Int64N(width + 1)
		}
		if !sleep(ctx, rand.N(400*time.Millisecond)) {
			return
		}
	}
}

// held says what the viewer holds.
func (v *viewer) held() []byte {
	var e compact.HeldEncoder
	data := e.AppendHeader(nil, &v.basis, len(v.lines))
	for _, l := range v.lines {
		held := chart.HeldLine{Key: l.Key, RawPoints: l.RawPoints == int64(len(l.T)), Marks: compact.AppendMarks(nil, l.T)}
		data = e.AppendLine(data, &held)
	}
	return data
}

// decodeCompact records the lines that the viewer has once it has applied an answer.
func (n naming) decodeCompact(op *history.Op, body []byte) error {
	v := n.viewer
	answer, err := compact.Parse(body, len(v.lines))
	if err != nil {
		return err
	}
	next, origin := viewer{basis: answer.Basis}, compact.Origin(answer.Start)
	for _, in := range answer.Lines {
		line, s := chart.Line{Key: in.Key, RawPoints: in.RawPoints}, n.find(object{in.Name, in.Labels})
		line.T, line.V = in.Points.AppendTo(nil, nil, origin)
		if in.Of >= 0 {
			line.Key, line.Patch, s = v.lines[in.Of].Key, &chart.Patch{Until: in.Until}, v.series[in.Of]
			line.Patch.T, line.Patch.V = in.Tail.AppendTo(nil, nil, in.Until)
			line = reference.Patched(v.lines[in.Of], line)
			op.Patched++
		}
		next.lines, next.series = append(next.lines, line), append(next.series, s)
		op.Lines = append(op.Lines, history.Line{S: s, Raw: line.RawPoints, T: line.T, V: line.V})
	}
	// The body depends on what was held, so two answers are compared by what they lead to.
	*v, op.Snapshot, op.Digest = next, answer.Snapshot, digestOf(fmt.Append(nil, op.Lines))
	return checkRange(op, chart.Grid{Start: answer.Start, End: answer.End, Step: answer.Step})
}
