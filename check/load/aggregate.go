package load

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"

	"github.com/shardline/shardline/check/history"
	"github.com/shardline/shardline/internal/model/chart"
)

// besideChart returns a question of the kinds that sit beside a chart: its aggregates, or its neighbours.
func (b *board) besideChart() history.Question {
	q := b.question()
	q.Arrow = false
	if rand.IntN(3) == 0 {
		q.Neighbours = true
		return q
	}
	q.Kind, q.Method, q.Points, q.Gaps = history.Aggregate, "", 0, 0
	q.Functions = []chart.Functions{chart.AllFunctions, chart.SetOf(chart.Last), 1 + rand.N(chart.AllFunctions)}[rand.IntN(3)]
	q.Every = rand.Int64N(2) * (1 + rand.Int64N(100*b.tick))
	return q
}

func addAggregation(request map[string]any, q history.Question) {
	var names []string
	for f := range q.Functions.All() {
		names = append(names, f.String())
	}
	request["functions"] = names
	if q.Every > 0 {
		request["every"] = q.Every
	}
}

func (n naming) decodeAggregates(op *history.Op, body []byte) error {
	var named struct {
		Snapshot string
		Series   []object
	}
	var answer struct{ Series []map[string]json.RawMessage }
	err := json.Unmarshal(body, &named)
	if err == nil {
		err = json.Unmarshal(body, &answer)
	}
	op.Snapshot = named.Snapshot
	for i, members := range answer.Series {
		table := new(chart.Table)
		read := func(name string, column any) {
			if failed := json.Unmarshal(members[name], column); failed != nil {
				err = fmt.Errorf("%s: %w", name, failed)
			}
		}
		read("t", &table.T)
		for f := range op.Functions.All() {
			if f == chart.Count {
				read(f.String(), &table.Count)
				continue
			}
			read(f.String(), &table.Values[f])
			if f.Selects() {
				read(f.String()+"_t", &table.Times[f])
			}
		}
		op.Lines = append(op.Lines, history.Line{S: n.find(named.Series[i]), Windows: table})
	}
	return err
}
