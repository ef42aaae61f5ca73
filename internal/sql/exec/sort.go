package exec

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// order compares rows by some of their columns.
type order []orderKey

type orderKey struct {
	column     int
	compare    func(a, b value.Value) int
	sign, null int // the sign of the comparison, and where a null comes
	of         value.Type
}

func orderKeyOf(column int, key tree.SortKey) orderKey {
	return orderKey{column, value.Comparer(key.Expr.Type()), 1 - 2*count(key.Desc), 1 - 2*count(key.NullsFirst), key.Expr.Type()}
}

func (o order) compare(x, y row) int {
	for i := range o {
		k := &o[i]
		a, b := x[k.column], y[k.column]
		var c int
		if a.IsNull() || b.IsNull() {
			c = k.null * (count(a.IsNull()) - count(b.IsNull()))
		} else {
			c = k.sign * k.compare(a, b)
		}
		if c != 0 {
			return c
		}
	}
	return 0
}

// ordered returns the rows of n, with a further column for each key that is not one already, and their order.
func (r *run) ordered(n tree.Node, keys []tree.SortKey) (source, order) {
	columns := columnsOf(n.Types())
	width := len(columns)
	var o order
	for _, key := range keys {
		if c, ok := key.Expr.(*tree.Column); ok {
			o = append(o, orderKeyOf(c.Index, key))
		} else {
			o, columns = append(o, orderKeyOf(len(columns), key)), append(columns, key.Expr)
		}
	}
	if len(columns) == width {
		return r.node(n), o
	}
	return r.project(n, columns), o
}

// rank returns a number that never falls as rows come later in the order of this key.
func (k *orderKey) rank(in row) uint64 {
	var rank uint64
	switch v := in[k.column]; {
	case v.IsNull():
		return math.MaxUint64 * uint64(count(k.null > 0))
	case k.of == value.Int4 || k.of == value.Int8 || k.of == value.Timestamptz || k.of == value.Timestamp || k.of == value.Date:
		rank = uint64(v.Int()) ^ 1<<63
	case k.of == value.Float8 && math.IsNaN(v.Float()):
		rank = math.MaxUint64
	case k.of == value.Float8:
		bits := math.Float64bits(v.Float() + 0) // which makes 0 of -0
		rank = bits ^ (uint64(int64(bits)>>63) | 1<<63)
	case k.of == value.Text:
		var head [8]byte
		copy(head[:], v.Text())
		rank = binary.BigEndian.Uint64(head[:])
	}
	if k.sign < 0 {
		return ^rank
	}
	return rank
}

// ranked lets most comparisons be made without a look at the rows, which lie all over memory.
type ranked struct {
	rank uint64
	row  int
}

// sortRows keeps equal rows in their order.
func (r *run) sortRows(rows []row, o order) error {
	if len(o) == 0 {
		return nil
	}
	held := r.newAccount()
	defer held.close()
	if err := held.take(len(rows) * rowBytes); err != nil {
		return err
	}
	all := make([]ranked, len(rows))
	for i := range all {
		all[i].row = i
	}
	if err := r.sortRanked(all, rows, o); err != nil {
		return err
	}
	before := slices.Clone(rows)
	for i, x := range all {
		rows[i] = before[x.row]
	}
	return nil
}

// sortRanked sorts by the ranks of the first key, and then each run of one rank: by the other keys if it has one value, and else by all.
func (r *run) sortRanked(all []ranked, rows []row, o order) (err error) {
	sortBy := func(part []ranked, compare func(x, y ranked) int) {
		slices.SortFunc(part, func(x, y ranked) int {
			if err == nil {
				err = r.stopped()
			}
			if err != nil {
				return 0
			}
			if c := compare(x, y); c != 0 {
				return c
			}
			return x.row - y.row
		})
	}
	for i := range all {
		all[i].rank = o[0].rank(rows[all[i].row])
	}
	sortBy(all, func(x, y ranked) int { return count(x.rank > y.rank) - count(x.rank < y.rank) })
	for len(all) > 0 && err == nil {
		end, oneValue := 1, true
		for ; end < len(all) && all[end].rank == all[0].rank; end++ {
			oneValue = oneValue && o[:1].compare(rows[all[0].row], rows[all[end].row]) == 0
		}
		if !oneValue {
			sortBy(all[:end], func(x, y ranked) int { return o.compare(rows[x.row], rows[y.row]) })
		} else if end > 1 && len(o) > 1 {
			err = r.sortRanked(all[:end], rows, o[1:])
		}
		all = all[end:]
	}
	return err
}

// sort keeps only the first *needed rows, unless that is nil.
func (r *run) sort(n *tree.Sort, needed *int64) source {
	input, o := r.ordered(n.Input, n.Keys)
	width := len(n.Types())
	return func(emit sink) error {
		kept := &store{account: r.newAccount()}
		defer func() { kept.close() }()
		var worst row // of the needed rows so far, once there are enough
		err := input(func(batch []row) error {
			for _, in := range batch {
				if worst != nil && o.compare(in, worst) >= 0 {
					continue
				}
				if err := kept.add(in); err != nil {
					return err
				}
			}
			if needed == nil || int64(len(kept.rows))/2 < *needed {
				return nil
			}
			if err := r.sortRows(kept.rows, o); err != nil {
				return err
			}
			best := kept.rows[:*needed]
			kept.close()
			kept, worst = &store{account: kept.account}, slices.Clone(best[len(best)-1])
			return kept.addAll(best)
		})
		if err != nil {
			return err
		}
		return r.emitSorted(kept.rows, o, width, emit)
	}
}

// firstOfEach is DISTINCT ON over a sort. It keeps only the first row so far of each key, and sorts those.
func (r *run) firstOfEach(n *tree.Sort, on []tree.Expr) source {
	input, o := r.ordered(n.Input, n.Keys)
	keyer, width := r.keyer(on), len(n.Types())
	return func(emit sink) error {
		kept, positions := &store{account: r.newAccount()}, map[string]int{}
		defer kept.close()
		err := eachRow(input, func(in row) error {
			key, err := keyer.keyOf(in)
			if err != nil {
				return err
			}
			i, known := positions[string(key)]
			if !known {
				positions[string(key)] = len(kept.rows)
				return cmp.Or(kept.take(entryBytes+len(key)), kept.add(in))
			}
			if o.compare(in, kept.rows[i]) < 0 {
				err = kept.take(bytesOf(in) - bytesOf(kept.rows[i]))
				copy(kept.rows[i], in)
			}
			return err
		})
		if err != nil {
			return err
		}
		return r.emitSorted(kept.rows, o, width, emit)
	}
}

// emitSorted emits the first columns of some rows, in order.
func (r *run) emitSorted(rows []row, o order, width int, emit sink) error {
	if err := r.sortRows(rows, o); err != nil {
		return err
	}
	for i, in := range rows {
		rows[i] = in[:width]
	}
	return r.emitAll(rows, emit)
}
