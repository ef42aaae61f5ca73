package exec

import (
	"cmp"
	"slices"

	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// Codes for the arguments of ntile and nth_value.
const (
	invalidNtile    value.Code = "22014"
	invalidNthValue value.Code = "22016"
)

// partition has the sorted rows that one window function sees.
type partition struct {
	rows []row
	// Rows that are equal in the order are peers. groupOf has each row's group of peers, and starts the first row of each, and then the end.
	groupOf, starts []int
}

func (r *run) window(n *tree.Window) source {
	var keys []tree.SortKey
	for _, e := range n.Partition {
		keys = append(keys, tree.SortKey{Expr: e})
	}
	input, o := r.ordered(n.Input, append(keys, n.Order...))
	byPartition, byOrder := o[:len(n.Partition)], o[len(n.Partition):]
	width, out := len(n.Input.Types()), &output{run: r, width: len(n.Types())}
	calls := make([]*windowCall, len(n.Calls))
	for i, c := range n.Calls {
		out.computes(width+i, c.Func.Result)
		calls[i] = &windowCall{run: r, aggregator: r.aggregator(c.AggregateCall), eachArg: r.exprs(c.Args), frame: r.frame(c, byOrder), held: r.newAccount()}
	}
	emitPartition := func(p *partition) (err error) {
		for _, c := range calls {
			c.partition, c.state = p, nil
			c.frame.start(p)
			defer c.held.close()
		}
		for i, in := range p.rows {
			made := out.next()
			copy(made, in[:width])
			for k, c := range calls {
				if made[width+k], err = c.at(i); err != nil {
					return err
				}
			}
			if err = out.keep(); err != nil {
				return err
			}
		}
		return nil
	}
	return func(emit sink) error {
		kept := &store{account: r.newAccount()}
		defer kept.close()
		for _, c := range calls {
			if err := c.frame.computeOffsets(); err != nil {
				return err
			}
		}
		if err := input(kept.addAll); err != nil {
			return err
		}
		if err := r.sortRows(kept.rows, o); err != nil {
			return err
		}
		return out.fill(emit, func() (err error) {
			p := &partition{}
			for rest := kept.rows; len(rest) > 0 && err == nil; rest = rest[len(p.rows):] {
				p.takeFirst(rest, byPartition, byOrder)
				err = emitPartition(p)
			}
			return err
		})
	}
}

// takeFirst makes p the first partition of some rows.
func (p *partition) takeFirst(rows []row, byPartition, byOrder order) {
	if end := slices.IndexFunc(rows, func(in row) bool { return byPartition.compare(rows[0], in) != 0 }); end >= 0 {
		rows = rows[:end]
	}
	p.rows, p.groupOf, p.starts = rows, p.groupOf[:0], p.starts[:0]
	for i := range rows {
		if i == 0 || byOrder.compare(rows[i-1], rows[i]) != 0 {
			p.starts = append(p.starts, i)
		}
		p.groupOf = append(p.groupOf, len(p.starts)-1)
	}
	p.starts = append(p.starts, len(rows))
}

// windowCall computes one call for the rows of a partition, in turn.
type windowCall struct {
	*run
	*aggregator
	eachArg []evaluator
	frame   *frame

	*partition
	held *account
	// An aggregate's state has the rows from first to before end, and the result last.
	state      tree.State
	first, end int
	last       value.Value
}

func (c *windowCall) at(i int) (value.Value, error) {
	group, n := c.groupOf[i], len(c.rows)
	switch c.Func.Name {
	case "row_number":
		return value.NewInt(int64(i + 1)), nil
	case "rank":
		return value.NewInt(int64(c.starts[group] + 1)), nil
	case "dense_rank":
		return value.NewInt(int64(group + 1)), nil
	case "percent_rank":
		return value.NewFloat(float64(c.starts[group]) / float64(max(1, n-1))), nil
	case "cume_dist":
		return value.NewFloat(float64(c.starts[group+1]) / float64(n)), nil
	case "ntile":
		return c.tile(i)
	case "lag":
		return c.neighbour(i, -1)
	case "lead":
		return c.neighbour(i, 1)
	}
	first, end, err := c.frame.around(i)
	if err != nil {
		return value.Null, err
	}
	if c.Func.Kind == tree.Aggregating {
		return c.aggregateOf(first, end)
	}
	at := first
	switch c.Func.Name {
	case "last_value":
		at = end - 1
	case "nth_value":
		nth, err := c.eachArg[1](c.rows[i])
		if err != nil || nth.IsNull() {
			return value.Null, err
		}
		if nth.Int() <= 0 {
			return value.Null, value.Errorf(invalidNthValue, "argument of nth_value must be greater than zero")
		}
		at += int(nth.Int()) - 1
	}
	if at < first || at >= end {
		return value.Null, nil
	}
	return c.eachArg[0](c.rows[at])
}

func (c *windowCall) tile(i int) (value.Value, error) {
	if tree.Has[*tree.Column](c.Args[0]) {
		return value.Null, value.Unsupported("ntile of a number that depends on the row")
	}
	tiles, err := c.eachArg[0](nil)
	if err != nil || tiles.IsNull() {
		return value.Null, err
	}
	if tiles.Int() <= 0 {
		return value.Null, value.Errorf(invalidNtile, "argument of ntile must be greater than zero")
	}
	size, larger := len(c.rows)/int(tiles.Int()), len(c.rows)%int(tiles.Int())
	if inLarger := larger * (size + 1); i >= inLarger {
		return value.NewInt(int64(larger + (i-inLarger)/size + 1)), nil
	}
	return value.NewInt(int64(i/(size+1) + 1)), nil
}

// neighbour is lag or lead.
func (c *windowCall) neighbour(i, direction int) (_ value.Value, err error) {
	distance := value.NewInt(1)
	if len(c.eachArg) > 1 {
		if distance, err = c.eachArg[1](c.rows[i]); err != nil || distance.IsNull() {
			return value.Null, err
		}
	}
	switch at := i + direction*int(distance.Int()); {
	case at >= 0 && at < len(c.rows):
		return c.eachArg[0](c.rows[at])
	case len(c.eachArg) > 2:
		return c.eachArg[2](c.rows[i])
	}
	return value.Null, nil
}

// aggregateOf moves the state to another frame. It begins again if rows must leave a state that cannot take them back.
func (c *windowCall) aggregateOf(first, end int) (_ value.Value, err error) {
	if c.state != nil && first == c.first && end == c.end {
		return c.last, nil
	}
	for state, ok := c.state.(tree.Reversible); ok && c.first < first && first < c.end; c.first++ {
		if counts, err := c.takes(c.rows[c.first]); err != nil {
			return value.Null, err
		} else if counts && !state.Remove(c.args) {
			break
		}
	}
	if c.state == nil || first != c.first || end < c.end {
		c.held.close()
		if c.state, err = c.newState(c.aggregator, c.held); err != nil {
			return value.Null, err
		}
		c.first, c.end = first, first
	}
	for ; c.end < end; c.end++ {
		if err := cmp.Or(c.add(c.state, c.rows[c.end], c.held), c.stopped()); err != nil {
			return value.Null, err
		}
	}
	if c.last, err = c.state.Result(c.settings); err != nil {
		return value.Null, err
	}
	return c.last, c.stopped()
}
