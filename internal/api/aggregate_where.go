package api

import (
	"slices"

	"github.com/shardline/shardline/internal/api/influxql"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
)

// whereJSON is the fields of a request for aggregates that choose points by the other fields of their device and time.
type whereJSON struct {
	Where  string   `json:"where"`
	Fields []string `json:"fields"`
}

// parseWhere turns the request's selectors of devices into those of the fields and the condition's inputs.
func (in *whereJSON) parseWhere(req *chart.AggregateRequest, typ string) (err error) {
	switch {
	case in.Where == "" && in.Fields == nil:
		return nil
	case in.Where == "" || len(in.Fields) == 0:
		return badField("where", "it goes with fields, which lists the names to aggregate")
	case len(req.Exact)+len(req.Derived) > 0 || req.Previous || req.Bins.Of != "":
		return badField("where", "it takes only selectors, and neither interpolate nor bins; a formula has a where of its own")
	case typ == "all":
		return badField("type", "with where, the fields are either numbers or text")
	}
	var formulas influxql.Formulas
	if req.Where, err = formulas.Compile(in.Where); err != nil {
		return badField("where", "%v", err)
	}
	req.Kinds, req.Inputs = series.OnlyNumbers, formulas.Inputs
	for _, name := range in.Fields {
		if err := orBadRequest(series.CheckName([]byte(name)), "fields"); err != nil {
			return err
		}
		if typ == "text" {
			name, req.Kinds = name+series.TextMark, series.NumbersAndText
		}
		req.Fields = append(req.Fields, name)
	}
	names := slices.Clone(in.Fields)
	for _, input := range req.Inputs {
		if names = append(names, input.Field); input.Text.Op != "" {
			req.Kinds = series.NumbersAndText
		}
	}
	slices.Sort(names)
	return selectFields(req.Selectors, slices.Compact(names))
}

func selectFields(devices, names []string) error {
	for i, text := range devices {
		parsed, err := selector.Parse(text)
		if err == nil && parsed.HasName() {
			return badField("series", "with where, selectors choose devices and name no series, such as {site=\"north\"}")
		}
		if err == nil {
			devices[i], err = selector.Fields(text, names)
		}
		if err == nil {
			_, err = selector.Parse(devices[i])
		}
		if err != nil {
			return badField("fields", "%v", err)
		}
	}
	return nil
}
