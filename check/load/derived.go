package load

import (
	"cmp"
	"encoding/json"
	"errors"
	"net/http"

	"github.com/shardline/shardline/check/history"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/sim/derived"
)

// askDerived asks something about formulas, held values or bins at a snapshot, and judges the answer by the raw points that
// a selector has there. If its series are aging, it first asks which values have outlasted their points.
func (l *Load) askDerived(selector, snapshot string, raw []chart.Line, aging bool) {
	q, ok := derived.New(newRand(), selector, raw)
	if !ok || !l.client.Grid.Load() || !q.GoesBy(snapshot) {
		return
	}
	var wrong error
	if aging {
		wrong = q.LearnSpared(raw, history.Horizon, l.relaxing(q), func(probe *derived.Question) (states derived.Answer, err error) {
			err = errors.New("no states came")
			l.sendDerived(probe, snapshot, func(got derived.Answer) error {
				states, err = got, nil
				return nil
			})
			return states, err
		})
		if wrong != nil && !errors.Is(wrong, derived.ErrWrongSpared) {
			return
		}
	}
	l.sendDerived(q, snapshot, func(got derived.Answer) error { return cmp.Or(wrong, q.Judge(got, raw)) })
}

// relaxing allows for a suspended rule. Old points go back in time, so those that are then stored lie before the spared value, and
// the latest of them ends where the expired ones begin.
func (l *Load) relaxing(q *derived.Question) derived.Relaxing {
	if !l.client.Overridden.Load() {
		return derived.Relaxing{}
	}
	return derived.Relaxing{MayEnd: func(s series.Series, _, end int64) bool { return len(q.Spared[s]) > 0 && end < q.Spared[s][0].T }}
}

// sendDerived records a request, with what judge says of its answer if one comes.
func (l *Load) sendDerived(q *derived.Question, snapshot string, judge func(derived.Answer) error) {
	path, request := q.HTTP(snapshot)
	body, err := json.Marshal(request)
	must(err)
	op := &history.Op{Question: history.Question{Kind: history.Derived, Method: string(q.Kind)}, At: snapshot}
	accept := sheetDecoder(func(op *history.Op, _ reply, body []byte) error {
		got, err := decodeDerived(q.Kind, body)
		if err != nil {
			return err
		}
		if err := judge(got); err != nil {
			op.Disagrees = err.Error()
		}
		return nil
	})
	l.client.send(l.client.pick(), accept, op, path, http.Header{"Content-Type": {"application/json"}}, body)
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
