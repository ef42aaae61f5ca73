package influxql

import (
	"context"
	"math"
	"slices"

	ql "github.com/influxdata/influxql"

	"github.com/shardline/shardline/internal/query/plan"
)

// maxColumns bounds a table once * and patterns are expanded.
const maxColumns = 1024

// schema is the fields and tag keys of a statement's sources. It lets the parser's library expand wildcards.
type schema struct {
	fields map[string]ql.DataType
	tags   map[string]struct{}
}

func (s schema) FieldDimensions(*ql.Measurement) (map[string]ql.DataType, map[string]struct{}, error) {
	return s.fields, s.tags, nil
}

func (s schema) MapType(_ *ql.Measurement, name string) ql.DataType {
	if _, isTag := s.tags[name]; isTag && s.fields[name] == ql.Unknown || s.fields[name] == ql.Tag {
		return ql.Tag
	}
	if s.fields[name] == ql.String {
		return ql.String
	}
	return ql.Float
}

// lookingBack adds the window that a statement's transformations read before its range, or after it if it descends.
func (sel selection) lookingBack(st *ql.SelectStatement, every int64) selection {
	looks := false
	ql.WalkFunc(st.Fields, func(n ql.Node) {
		if call, ok := n.(*ql.Call); ok && plan.Transforms[call.Name].LooksBack {
			looks = true
		}
	})
	switch {
	case !looks || sel.Start >= sel.End:
	case st.TimeAscending():
		sel.Start = max(sel.Start, math.MinInt64+every) - every
	default:
		sel.End = min(sel.End, math.MaxInt64-every) + every
	}
	return sel
}

func groupsByAll(st *ql.SelectStatement) bool {
	return slices.ContainsFunc(st.Dimensions, func(d *ql.Dimension) bool {
		_, isWildcard := d.Expr.(*ql.Wildcard)
		return isWildcard
	})
}

// expand returns the statement with its wildcards and patterns spelt out, and each name typed as a field or a tag.
// As in InfluxDB, the tags do not depend on WHERE, and the fields are those of the weeks that the range touches.
func (s *session) expand(ctx context.Context, st *ql.SelectStatement, sel selection) (*ql.SelectStatement, error) {
	known := schema{fields: map[string]ql.DataType{}, tags: map[string]struct{}{}}
	st.RewriteTimeFields()
	st.RewriteDistinct()
	if sel.from != nil {
		known = sel.from.schema()
	} else if st.HasWildcard() || isRaw(st) && len(st.Fields) > 1 {
		stored, err := s.Schema(ctx, sel.WholeWeeks(), groupsByAll(st))
		if err != nil {
			return nil, err
		}
		for _, label := range stored.Unfixed {
			st.Dimensions = append(st.Dimensions, &ql.Dimension{Expr: &ql.VarRef{Val: label}})
		}
		known.tags = stored.Tags
		for name, field := range stored.Fields {
			known.fields[name] = ql.String
			if field.Numbers {
				known.fields[name] = ql.Float
			}
		}
	}
	if err := checkExpansion(st, known); err != nil {
		return nil, err
	}
	st, err := st.RewriteFields(known)
	switch {
	case err != nil:
		return nil, refuse("%v", err)
	case len(st.Fields) > maxColumns:
		return nil, refuse("SELECT expands to %d columns, and the limit is %d", len(st.Fields), maxColumns)
	}
	return st, nil
}
