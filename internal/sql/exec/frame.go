package exec

import (
	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

const invalidFrameOffset value.Code = "22013"

// frame finds the rows that a call sees from each row of a partition, in turn.
type frame struct {
	*run
	*partition
	unit   tree.FrameUnit
	order  order
	bounds [2]bound
}

// bound is the start or the end of a frame. Each is the position of the first row that is not before it.
type bound struct {
	tree.FrameBound
	isEnd  int // 1 for the end, which has the rows that lie on it before it
	eval   evaluator
	offset value.Value
	at     int // where the last search in RANGE mode ended
	args   [5]value.Value
}

func (r *run) frame(c tree.WindowCall, o order) *frame {
	f := &frame{run: r, unit: c.Unit, order: o, bounds: [2]bound{{FrameBound: c.Start}, {FrameBound: c.End, isEnd: 1}}}
	for i := range f.bounds {
		if b := &f.bounds[i]; b.Offset != nil {
			b.eval = r.expr(b.Offset)
		}
	}
	return f
}

func (f *frame) computeOffsets() (err error) {
	for i := range f.bounds {
		b := &f.bounds[i]
		if b.eval == nil {
			continue
		}
		switch b.offset, err = b.eval(nil); {
		case err != nil:
			return err
		case b.offset.IsNull():
			return value.Errorf(value.NullValueNotAllowed, "frame offset must not be null")
		case f.unit != tree.InRange && b.offset.Int() < 0:
			return value.Errorf(invalidFrameOffset, "frame offset must not be negative")
		}
	}
	return nil
}

func (f *frame) start(p *partition) { f.partition, f.bounds[0].at, f.bounds[1].at = p, 0, 0 }

// around returns the first row of the frame of row i, and the one after its last.
func (f *frame) around(i int) (first, end int, err error) {
	if first, err = f.position(&f.bounds[0], i); err == nil {
		end, err = f.position(&f.bounds[1], i)
	}
	return first, max(first, end), err
}

func (f *frame) position(b *bound, i int) (int, error) {
	if b.Unbounded {
		return b.isEnd * len(f.rows), nil
	}
	if b.InRange != nil {
		return f.search(b, i)
	}
	steps := int(min(b.offset.Int(), int64(len(f.rows))))
	if b.Preceding {
		steps = -steps
	}
	if f.unit == tree.InRows {
		return max(0, min(i+steps+b.isEnd, len(f.rows))), nil
	}
	return f.starts[max(0, min(f.groupOf[i]+steps+b.isEnd, len(f.starts)-1))], nil
}

// search places a bound that lies an offset away from the row's key. As in PostgreSQL, it only ever moves forward.
func (f *frame) search(b *bound, i int) (int, error) {
	key := f.order[0]
	descending, isEnd, current := key.sign < 0, b.isEnd == 1, f.rows[i][key.column]
	b.args = [5]value.Value{1: current, 2: b.offset, 3: value.NewBool(b.Preceding != descending), 4: value.NewBool(isEnd != descending)}
	for ; b.at < len(f.rows); b.at++ {
		if b.args[0] = f.rows[b.at][key.column]; b.args[0].IsNull() || current.IsNull() {
			if f.order.compare(f.rows[b.at], f.rows[i]) >= b.isEnd {
				break
			}
			continue
		}
		within, err := b.InRange.Eval(f.settings, b.args[:])
		if err != nil {
			return 0, err
		}
		if within.Bool() != isEnd {
			break
		}
	}
	return b.at, nil
}
