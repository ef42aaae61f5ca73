package load

import (
	"encoding/json"
	"net/http"

	"github.com/shardline/shardline/check/history"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sim/derived"
)

// askDerived asks something about formulas, held values or bins at a snapshot, and judges the answer by the raw points that
// a selector has there.
func (l *Load) askDerived(selector, snapshot string, raw []chart.Line) {
	q, ok := derived.New(newRand(), selector, raw)
	if !ok || !l.client.Grid.Load() {
		return
	}
	path, request := q.HTTP(snapshot)
	body, err := json.Marshal(request)
	must(err)
	op := &history.Op{Question: history.Question{Kind: history.Derived, Method: string(q.Kind)}, At: snapshot}
	judge := sheetDecoder(func(op *history.Op, _ reply, body []byte) error {
		got, err := decodeDerived(q.Kind, body)
		if err != nil {
			return err
		}
		if err := q.Judge(got, raw); err != nil {
			op.Disagrees = err.Error()
		}
		return nil
	})
	l.client.send(l.client.pick(), judge, op, path, http.Header{"Content-Type": {"application/json"}}, body)
}

func decodeDerived(kind derived.Kind, body []byte) (derived.Answer, error) {
	if kind != derived.Export {
		return derived.Decode(body)
	}
	lines, err := exportedLines(body)
	got := derived.Answer{}
	for _, l := range lines {
		got.AddPoints(l.Series, l.T, l.V)
	}
	return got, err
}

// rawLines returns those of an answer that has a whole board.
func (n naming) rawLines(whole *history.Op) (raw []chart.Line) {
	for _, l := range whole.Lines {
		o := n.object(l.S)
		raw = append(raw, chart.Line{Series: series.Series{Name: o.Name, Device: series.NewDevice(o.Labels)}, T: l.T, V: l.V})
	}
	return raw
}
