package load

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/klauspost/compress/snappy"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/shardline/shardline/check/history"
)

// sideDoors uses the ways in and out that are not a dashboard's: remote write, InfluxQL, look-ups and gaps.
func (l *Load) sideDoors(ctx context.Context, b *board) {
	switch rand.IntN(3) {
	case 0:
		l.writeRemotely(ctx, b)
	case 1:
		if q := b.whole(); q.Kind == history.Chart { // the board is small
			l.selectAll(b)
		}
	default:
		if !l.client.Earlier.Load() { // it also listed series whose points only lay around the range
			l.lookUp(b)
		}
	}
}

// writeRemotely races two requests for one cell.
func (l *Load) writeRemotely(ctx context.Context, b *board) {
	device := rand.IntN(history.Devices)
	fresh := func() []history.Point { return b.readings(device, b.milliseconds(1+rand.IntN(2))) }
	shared := fresh()[:1]
	l.race(ctx, l.prepare(b, history.Remote, fresh(), shared), l.prepare(b, history.Remote, fresh(), shared))
}

// milliseconds returns n times that no batch has, and that remote write can spell.
func (b *board) milliseconds(n int) (times []int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for span := b.ticks * b.tick; len(times) < n; span += 1e6 {
		if t := (b.base+rand.Int64N(span))/1e6*1e6 + 1e6; !b.used[t] {
			b.used[t], times = true, append(times, t)
		}
	}
	return times
}

// remoteWrite encodes version 1.0, with a time series for each point.
func (n naming) remoteWrite(points []history.Point) []byte {
	field := func(number protowire.Number, parts ...[]byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), slices.Concat(parts...))
	}
	label := func(name, value string) []byte { return field(1, field(1, []byte(name)), field(2, []byte(value))) }
	var body []byte
	for _, p := range points {
		o := n.object(p.S)
		sample := protowire.AppendFixed64(protowire.AppendTag(nil, 1, protowire.Fixed64Type), math.Float64bits(p.V))
		sample = protowire.AppendVarint(protowire.AppendTag(sample, 2, protowire.VarintType), uint64(p.T/1e6))
		body = append(body, field(1, label("__name__", o.Name), label("_measurement", n.measurement), label("board", n.board),
			label("device", o.Labels["device"]), field(2, sample))...)
	}
	return snappy.Encode(nil, body)
}

// selectAll reads a whole board, with a statement for each field. They must share one fresh snapshot.
func (l *Load) selectAll(b *board) {
	var statements []string
	for field := range b.fields() {
		statements = append(statements, fmt.Sprintf(`SELECT lttb(f%d, 10000) AS f%[1]d FROM %q WHERE board = '%s' GROUP BY device fill(none)`,
			field, b.measurement, b.board))
	}
	op := &history.Op{Question: history.Question{Kind: history.InfluxQL, Board: b.id, Start: math.MinInt64, End: math.MaxInt64}}
	params := url.Values{"db": {"_none"}, "epoch": {"ns"}, "q": {strings.Join(statements, ";")}}
	l.client.send(l.client.pick(), b.naming, op, "/query?"+params.Encode(), nil, nil)
}

// decodeInfluxQL makes up a snapshot, as the answer names none.
func (n naming) decodeInfluxQL(op *history.Op, body []byte) error {
	var answer struct {
		Code, Error string // only an error from before the statements has a code of its own
		Results     []struct {
			Error  string
			Series []struct {
				Tags    map[string]string
				Columns [2]string
				Values  [][2]json.Number
			}
		}
	}
	if err := json.Unmarshal(body, &answer); err != nil {
		return fmt.Errorf("%w in %.200q", err, body)
	}
	if op.Status != http.StatusOK {
		if op.Code, op.Error = answer.Code, answer.Error; op.Code == "" {
			op.Code, op.Error, _ = strings.Cut(answer.Error, ": ")
		}
		return nil
	}
	op.Snapshot = fmt.Sprint("of InfluxQL ", op.ID)
	for _, result := range answer.Results {
		if result.Error != "" {
			return errors.New(result.Error)
		}
		for _, s := range result.Series {
			labels := map[string]string{"_measurement": n.measurement, "board": n.board, "device": s.Tags["device"]}
			line := history.Line{S: n.find(object{s.Columns[1], labels}), Raw: int64(len(s.Values))}
			for _, row := range s.Values {
				t, badTime := row[0].Int64()
				v, badValue := row[1].Float64()
				if err := errors.Join(badTime, badValue); err != nil {
					return err
				}
				line.T, line.V = append(line.T, t), append(line.V, v)
			}
			op.Lines = append(op.Lines, line)
		}
	}
	return checkLines(op)
}

// lookUp lists the series of a short range on a fresh snapshot, and then reads that snapshot whole and with gaps.
func (l *Load) lookUp(b *board) {
	q := b.question()
	if q.Start > math.MinInt64 {
		q.End = q.Start + 1 + rand.Int64N(q.End-q.Start)
	}
	first := &history.Op{Question: history.Question{Kind: history.Lookup, Board: b.id, Start: q.Start, End: q.End}}
	params := url.Values{"match": {b.selector()}, "start": {strconv.FormatInt(q.Start, 10)}, "end": {strconv.FormatInt(q.End, 10)}}
	l.client.send(l.client.pick(), b.naming, first, "/api/v1/series?"+params.Encode(), nil, nil)
	if first.Status != http.StatusOK {
		return
	}
	l.ask(l.client.pick(), b, &history.Op{Question: b.whole(), At: first.Snapshot})
	q = b.question()
	q.Arrow, q.Gaps = false, time.Duration(b.tick/2+rand.Int64N(8*b.tick))
	l.ask(l.client.pick(), b, &history.Op{Question: q, At: first.Snapshot})
}

func (n naming) decodeLookup(op *history.Op, body []byte) error {
	var answer struct {
		Snapshot string
		Series   []object
	}
	err := json.Unmarshal(body, &answer)
	op.Snapshot = answer.Snapshot
	for _, s := range answer.Series {
		op.Lines = append(op.Lines, history.Line{S: n.find(s)})
	}
	return err
}
