package exec

import "github.com/shardline/shardline/internal/sql/tree"

// selected emits the rows for which keep is true.
func selected(input source, emit sink, keep func(row) (bool, error)) error {
	return input(func(batch []row) error {
		kept := batch[:0]
		for _, in := range batch {
			if ok, err := keep(in); err != nil {
				return err
			} else if ok {
				kept = append(kept, in)
			}
		}
		return emit(kept)
	})
}

// tally counts rows by their keys.
type tally struct {
	*account
	counts map[string]int
}

func (r *run) newTally() tally { return tally{r.newAccount(), map[string]int{}} }

// add reports whether the key is new.
func (t tally) add(key []byte, repeats bool) (bool, error) {
	if _, known := t.counts[string(key)]; known {
		if repeats {
			t.counts[string(key)]++
		}
		return false, nil
	}
	t.counts[string(key)] = 1
	return true, t.take(entryBytes + len(key))
}

func (r *run) distinct(input source, on []tree.Expr) source {
	keyer := r.keyer(on)
	return func(emit sink) error {
		seen := r.newTally()
		defer seen.close()
		return selected(input, emit, func(in row) (bool, error) {
			key, err := keyer.keyOf(in)
			if err != nil {
				return false, err
			}
			return seen.add(key, false)
		})
	}
}

func (r *run) setOp(n *tree.SetOp) source {
	left, right, columns := r.node(n.Left), r.node(n.Right), columnsOf(n.Types())
	if n.Kind == tree.Union {
		both := func(emit sink) error {
			if err := left(emit); err != nil {
				return err
			}
			return right(emit)
		}
		if n.All {
			return both
		}
		return r.distinct(both, columns)
	}
	if !n.All {
		left = r.distinct(left, columns)
	}
	keyer := r.keyer(columns)
	return func(emit sink) error {
		others := r.newTally()
		defer others.close()
		err := eachRow(right, func(in row) error {
			key, err := keyer.keyOf(in)
			if err == nil {
				_, err = others.add(key, true)
			}
			return err
		})
		if err != nil {
			return err
		}
		return selected(left, emit, func(in row) (bool, error) {
			key, err := keyer.keyOf(in)
			paired := others.counts[string(key)] > 0
			if paired {
				others.counts[string(key)]--
			}
			return paired == (n.Kind == tree.Intersect), err
		})
	}
}
