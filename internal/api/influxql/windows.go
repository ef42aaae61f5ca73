package influxql

import (
	"time"
	_ "time/tzdata" // the parser must know every zone, whatever its machine has

	ql "github.com/influxdata/influxql"

	"github.com/shardline/shardline/internal/model/zones"
	"github.com/shardline/shardline/internal/query/plan"
)

// takeInterval removes time() from a statement's GROUP BY.
func takeInterval(st *ql.SelectStatement, now time.Time) (in plan.Interval, err error) {
	var rest ql.Dimensions
	for _, d := range st.Dimensions {
		call, ok := ql.Reduce(d.Expr, &ql.NowValuer{Now: now, Location: st.Location}).(*ql.Call)
		if !ok || call.Name != "time" {
			rest = append(rest, d)
			continue
		}
		if in.Every != 0 || len(call.Args) < 1 || len(call.Args) > 2 {
			return in, refuse("GROUP BY takes one time(), with a duration and optionally an offset")
		}
		every, ok := call.Args[0].(*ql.DurationLiteral)
		if !ok || every.Val <= 0 {
			return in, refuse("GROUP BY time() needs a positive duration, such as 10m")
		}
		in.Every = every.Val
		if len(call.Args) == 1 {
			continue
		}
		switch offset := call.Args[1].(type) {
		case *ql.DurationLiteral:
			in.Offset = offset.Val % in.Every
		case *ql.TimeLiteral:
			in.Offset = offset.Val.Sub(offset.Val.Truncate(in.Every))
		default:
			return in, refuse("the offset of GROUP BY time() must be a duration or now()")
		}
	}
	st.Dimensions = rest
	return in, nil
}

// useOwnZones replaces the zones of a statement and its subqueries, which the parser has taken from this node's machine.
func useOwnZones(st *ql.SelectStatement) (err error) {
	if st.Location != nil {
		name := st.Location.String()
		if st.Location, err = zones.Parse(name); err != nil {
			return refuse("tz(%.64q) differs from node to node: name a zone such as Europe/Vienna", name)
		}
	}
	for _, source := range st.Sources {
		if sub, ok := source.(*ql.SubQuery); ok && err == nil {
			err = useOwnZones(sub.Statement)
		}
	}
	return err
}
