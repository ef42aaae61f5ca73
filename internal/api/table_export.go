package api

import (
	"io"
	"math"
	"net/http"
	"slices"

	"github.com/shardline/shardline/internal/api/flat"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
)

// exportLayout finds the labels of an export, which its table needs before its first row. That fixes the scope's snapshot.
func (o *tableOptions) exportLayout(w *response, r *http.Request, querier Querier, scope *chart.Scope) (*flat.Layout, error) {
	lookup, all := *scope, scope.Exact
	lookup.Exact, lookup.Derived, lookup.After, lookup.Reduce = nil, nil, nil, chart.Reduction{DropName: true, Others: chart.BlankOthers}
	for _, d := range scope.Derived {
		lookup.Selectors, lookup.Start, lookup.Kinds = append(slices.Clip(lookup.Selectors), d.Devices), math.MinInt64, series.NumbersAndText
		lookup.End, lookup.Spared = math.MaxInt64, true
	}
	if len(lookup.Selectors) > 0 {
		found, err := querier.List(r.Context(), &lookup, maxListed)
		if err != nil {
			return nil, withUnreachable(err, scope)
		}
		defer found.Release()
		if scope.Snapshot, all = found.Snapshot, slices.Concat(all, found.Series); len(found.Series) == maxListed {
			return nil, badField("series", "they have too many sets of labels for one table")
		}
	}
	layout := &flat.Layout{Columns: []flat.Column{{Name: "time", Kind: flat.Time}, {Name: "value"}}}
	scope.Types = true
	return layout, o.setLabels(w, layout, all)
}

// flatRows writes an export as a table with the columns of one in Parquet.
type flatRows struct {
	flat.Writer
	columns int
}

func (o *tableOptions) newExportRows(out io.Writer, layout *flat.Layout, integers, text bool) flatRows {
	if integers || text {
		layout.Columns = append(layout.Columns, flat.Column{Name: "type", Kind: flat.Text})
	}
	if text {
		layout.Columns = append(layout.Columns, flat.Column{Name: "text", Kind: flat.Text})
	}
	return flatRows{o.NewWriter(out, layout), len(layout.Columns)}
}

func (f flatRows) WriteTyped(s series.Series, as series.Type, t []int64, v []float64) error {
	return f.write(s, as.String(), t, v, nil)
}

func (f flatRows) WriteText(s series.Series, t []int64, all []string) error {
	return f.write(s, "text", t, nil, all)
}

func (f flatRows) write(s series.Series, typ string, t []int64, v []float64, texts []string) error {
	cells := []flat.Cells{{Integers: t}, {Floats: v}, flat.Repeated(typ), {Texts: texts}}
	return f.Write(&flat.Block{Series: s, Rows: len(t), Cells: cells[:f.columns]})
}
