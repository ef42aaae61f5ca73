package exec

import (
	"github.com/shardline/shardline/internal/sql/tree"
)

// index finds kept rows by a key. A row whose key has a null is never found.
type index struct {
	first map[string]int // a position, from 1
	next  []int          // the position, from 1, of the next row with the same key
}

func newIndex(rows []row, keyer *keyer, held *account) (*index, error) {
	x := &index{map[string]int{}, make([]int, len(rows))}
	for i := len(rows) - 1; i >= 0; i-- {
		key, err := keyer.keyOf(rows[i])
		if err == nil {
			err = held.run.stopped()
		}
		if err != nil {
			return nil, err
		}
		if hasNull(keyer.values) {
			continue
		}
		x.next[i] = x.first[string(key)]
		x.first[string(key)] = i + 1
		if err := held.take(8 + (entryBytes+len(key))*count(x.next[i] == 0)); err != nil {
			return nil, err
		}
	}
	return x, nil
}

// lookedUp speeds up a filter that runs many times on the same rows, and compares them with values of an enclosing query.
// It returns the rows that pass those comparisons, and the other conditions; or nil and all conditions.
func (r *run) lookedUp(n *tree.Filter) (source, []tree.Expr) {
	if !r.repeated || len(tree.FreeSlots(n.Input)) > 0 {
		return nil, n.Where
	}
	isFixed := func(e tree.Expr) bool { return !tree.Has[*tree.Outer](e) && !tree.Has[*tree.Subquery](e) }
	var fixed, keys, sought, rest []tree.Expr
	for _, e := range n.Where {
		key, other, isEquality := equality(e)
		if isEquality && !isFixed(key) {
			key, other = other, key
		}
		switch {
		case isFixed(e):
			fixed = append(fixed, e)
		case isEquality && isFixed(key) && !tree.Has[*tree.Column](other):
			keys, sought = append(keys, key), append(sought, other)
		default:
			rest = append(rest, e)
		}
	}
	kept, rowKeyer, soughtKeyer := r.once(&tree.Filter{Input: n.Input, Where: fixed}), r.keyer(keys), r.keyer(sought)
	var x *index
	var batch []row
	return func(emit sink) error {
		rows, err := kept()
		if err == nil && x == nil {
			x, err = newIndex(rows, rowKeyer, r.lasting)
		}
		if err != nil || len(rows) == 0 {
			return err
		}
		key, err := soughtKeyer.keyOf(nil)
		for at := x.first[string(key)]; at > 0 && err == nil; {
			for batch = batch[:0]; at > 0 && len(batch) < batchRows; at = x.next[at-1] {
				batch = append(batch, rows[at-1])
			}
			if err = r.stopped(); err == nil {
				err = emit(batch)
			}
		}
		return err
	}, rest
}

// side is one input of a join.
type side struct {
	rows         source
	keyer        *keyer
	first, width int // its place in a joined row
	keepsAll     bool
}

// pairing makes the rows of a join.
type pairing struct {
	*run
	on  []evaluator
	out *output
}

// try emits two rows as one, if they pass the conditions.
func (p *pairing) try(s *side, in row, other *side, partner row) (bool, error) {
	made := p.out.next()
	copy(made[s.first:], in)
	copy(made[other.first:], partner)
	ok, err := passes(p.on, made)
	if ok {
		err = p.out.keep()
	}
	if err == nil {
		err = p.stopped()
	}
	return ok, err
}

// alone emits a row that has no partner, if its side keeps all.
func (p *pairing) alone(s *side, in row) error {
	if !s.keepsAll {
		return nil
	}
	made := p.out.next()
	clear(made)
	copy(made[s.first:], in)
	return p.out.keep()
}

func (r *run) join(n *tree.Join) source {
	width := len(n.Left.Types())
	left := &side{rows: r.node(n.Left), width: width, keepsAll: n.Kind == tree.LeftJoin || n.Kind == tree.FullJoin}
	right := &side{first: width, width: len(n.Right.Types()), keepsAll: n.Kind == tree.RightJoin || n.Kind == tree.FullJoin}
	p := &pairing{run: r, out: r.newOutput(n.Types())}
	if len(n.Lateral) > 0 {
		right.rows, p.on = r.compiledAs(true, n.Right), r.exprs(n.On)
		bind := r.binder(n.Lateral)
		return func(emit sink) error { return p.out.fill(emit, func() error { return p.lateral(left, right, bind) }) }
	}
	leftKeys, rightKeys, rest := joinKeys(n.On, width)
	right.rows, left.keyer, right.keyer, p.on = r.node(n.Right), r.keyer(leftKeys), r.keyer(rightKeys), r.exprs(rest)
	return func(emit sink) error { return p.out.fill(emit, func() error { return p.hashed(left, right) }) }
}

// joinKeys finds the conditions that equate an expression of the left row, which has so many columns, with one of the right.
func joinKeys(on []tree.Expr, width int) (left, right, rest []tree.Expr) {
	sideOf := func(e tree.Expr) int {
		columns := tree.ColumnsOf(e)
		if len(columns) == 0 {
			return 0
		}
		return count(columns[0] >= width) - count(columns[len(columns)-1] < width)
	}
	for _, e := range on {
		x, y, ok := equality(e)
		if !ok || sideOf(x)*sideOf(y) >= 0 {
			rest = append(rest, e)
			continue
		}
		if sideOf(x) > 0 {
			x, y = y, x
		}
		left, right = append(left, x), append(right, tree.Shift(y, -width))
	}
	return left, right, rest
}

func (p *pairing) lateral(left, right *side, bind func(row) error) error {
	return eachRow(left.rows, func(in row) error {
		if err := bind(in); err != nil {
			return err
		}
		paired := false
		err := eachRow(right.rows, func(partner row) error {
			ok, err := p.try(left, in, right, partner)
			paired = paired || ok
			return err
		})
		if err != nil || paired {
			return err
		}
		return p.alone(left, in)
	})
}

// headStartBytes is how much of the right side is read first. If that is all of it, the rows come in the order of the left,
// as they mostly do in PostgreSQL, and as some clients' queries of catalogues expect.
const headStartBytes = 256 << 10

// hashed keeps the smaller side, and streams the other. Nothing says which is smaller, so it reads both evenly until one ends.
func (p *pairing) hashed(left, right *side) error {
	type reading struct {
		*side
		*puller
		kept store
	}
	small := &reading{right, pull(right.rows), store{account: p.newAccount()}}
	large := &reading{left, pull(left.rows), store{account: p.newAccount()}}
	for _, s := range []*reading{small, large} {
		defer s.kept.close()
		defer s.stop()
	}
	for {
		if small.kept.bytes > large.kept.bytes && (small.side != right || small.kept.bytes > headStartBytes) {
			small, large = large, small
		}
		batch, err := small.next()
		if err == nil {
			err = small.kept.addAll(batch)
		}
		if err != nil {
			return err
		}
		if len(batch) == 0 {
			break
		}
	}
	return p.probe(small.side, &small.kept, large.side, func(emit sink) (err error) {
		for batch := large.kept.rows; err == nil; {
			if err = emit(batch); err != nil {
				break
			}
			large.kept.close()
			large.kept.rows = nil
			if batch, err = large.next(); len(batch) == 0 {
				break
			}
		}
		return err
	})
}

func (p *pairing) probe(small *side, kept *store, large *side, streamed source) error {
	if len(kept.rows) == 0 && !large.keepsAll {
		return nil
	}
	x, err := newIndex(kept.rows, small.keyer, kept.account)
	if err != nil {
		return err
	}
	wasPaired := make([]bool, len(kept.rows))
	err = eachRow(streamed, func(in row) error {
		key, err := large.keyer.keyOf(in)
		paired := false
		for at := x.first[string(key)]; at > 0 && err == nil; at = x.next[at-1] {
			var ok bool
			if ok, err = p.try(large, in, small, kept.rows[at-1]); ok {
				paired, wasPaired[at-1] = true, true
			}
		}
		if err != nil || paired {
			return err
		}
		return p.alone(large, in)
	})
	for i := 0; i < len(kept.rows) && err == nil; i++ {
		if !wasPaired[i] {
			err = p.alone(small, kept.rows[i])
		}
	}
	return err
}
