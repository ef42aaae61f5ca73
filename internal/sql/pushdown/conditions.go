package pushdown

import (
	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// test is a condition with its NOTs moved inwards. That keeps the rows for which it is true, also where a side is NULL.
type test struct {
	op    string // tree.And, tree.Or, tree.IsNull, tree.IsNotNull, in, notIn, a comparison, or LIKE's operator
	parts []*test
	left  tree.Expr
	right []tree.Expr // one, or the constants of a list
}

const in, notIn, like, notLike = "in", "not in", "~~", "!~~"

var (
	opposites = bothWays(map[string]string{
		tree.And: tree.Or, tree.IsNull: tree.IsNotNull, in: notIn, like: notLike, "=": "<>", "<": ">=", ">": "<=",
	})
	mirrored = bothWays(map[string]string{"=": "=", "<>": "<>", "<": ">", "<=": ">="})
)

func bothWays(pairs map[string]string) map[string]string {
	both := map[string]string{}
	for a, b := range pairs {
		both[a], both[b] = b, a
	}
	return both
}

// testOf returns nil for a condition of any other form, or with a NULL in place of a constant.
func testOf(e tree.Expr, negated bool) *test {
	t := new(test)
	switch e := e.(type) {
	case *tree.Quantified:
		t = testOfList(e)
	case *tree.Call:
		switch t.op = e.Func.Name; {
		case t.op == tree.Not:
			return testOf(e.Args[0], !negated)
		case opposites[t.op] == "":
			return nil
		case t.op == tree.And || t.op == tree.Or:
			for _, arg := range e.Args {
				if t.parts = append(t.parts, testOf(arg, negated)); t.parts[len(t.parts)-1] == nil {
					return nil
				}
			}
		default:
			t.left, t.right = e.Args[0], e.Args[1:]
		}
	default:
		return nil
	}
	if t == nil || t.hasNull() {
		return nil
	}
	if _, ok := t.left.(*tree.Const); ok && mirrored[t.op] != "" {
		t.op, t.left, t.right = mirrored[t.op], t.right[0], []tree.Expr{t.left}
	}
	if negated {
		t.op = opposites[t.op]
	}
	return t
}

func testOfList(q *tree.Quantified) *test {
	list, ok := q.Array.(*tree.Const)
	if !ok || list.Value.IsNull() || len(list.Value.Array()) == 0 {
		return nil
	}
	t := &test{left: q.Left}
	switch {
	case q.Op.Name == "=" && !q.All:
		t.op = in
	case q.Op.Name == "<>" && q.All:
		t.op = notIn
	default:
		return nil
	}
	for _, v := range list.Value.Array() {
		t.right = append(t.right, &tree.Const{Value: v, Of: list.Of.Elem()})
	}
	return t
}

func (t *test) hasNull() bool {
	for _, e := range append([]tree.Expr{t.left}, t.right...) {
		if c, ok := e.(*tree.Const); ok && c.Value.IsNull() {
			return true
		}
	}
	return false
}

// constant returns the value of an expression that is a constant of one of some types, and not NULL.
func constant(e tree.Expr, types ...value.Type) (value.Value, bool) {
	if c, ok := e.(*tree.Const); ok && !c.Value.IsNull() {
		for _, of := range types {
			if c.Of == of {
				return c.Value, true
			}
		}
	}
	return value.Null, false
}
