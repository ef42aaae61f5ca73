package api

import (
	"slices"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/series"
)

var kindsByType = map[string]series.Kinds{"number": series.OnlyNumbers, "text": series.OnlyText, "all": series.NumbersAndText}

// marksByType has what the type of one series adds to its name.
var marksByType = map[string]string{"text": series.TextMark, "stale": series.StaleMark}

// setKinds reads a request's type, which says whether it means the numbers of its fields or their text.
func setKinds(scope *chart.Scope, stated string, usual series.Kinds) error {
	kinds, known := kindsByType[stated]
	switch {
	case stated == "":
		kinds = usual
	case !known:
		return badField("type", "%.32q is not one of number, text and all", stated)
	case kinds == series.OnlyText:
		for i, s := range scope.Exact {
			scope.Exact[i] = s.Text()
		}
	}
	scope.Kinds = kinds
	return nil
}

// typeHasText reports whether a request's type asks for text. Its table then has columns for text even if the answer has none.
func (in *scopeJSON) typeHasText() bool { return in.Type == "text" || in.Type == "all" }

// namesText reports whether a request asks for text in so many words.
func (in *scopeJSON) namesText(scope *chart.Scope) bool {
	return in.typeHasText() || slices.ContainsFunc(scope.Exact, func(s series.Series) bool { return series.IsText(s.Name) })
}

// textRows is the chart.TextSink of an export.
type textRows struct {
	text, integers bool
	rowWriter
}

func (r *textRows) Expect(text, integers bool) { r.text, r.integers = text, integers }

func (r *textRows) Emit(s series.Series, t []int64, all []string) error {
	return r.WriteText(s, t, all)
}

// rowWriter encodes an export.
type rowWriter interface {
	WriteTyped(s series.Series, as series.Type, t []int64, v []float64) error
	WriteText(s series.Series, t []int64, all []string) error
	Close() error
}
