package bind

import (
	"slices"

	"github.com/shardline/shardline/internal/sql/function"
	"github.com/shardline/shardline/internal/sql/syntax"
	"github.com/shardline/shardline/internal/sql/tree"
	"github.com/shardline/shardline/internal/sql/value"
)

// coerce converts e to a type. A literal is read as that type, and a parameter gets it.
func (b *binder) coerce(e tree.Expr, to value.Type, c function.Context) tree.Expr {
	from := e.Type()
	if from == to {
		return e
	}
	if p, ok := e.(*tree.Param); ok && from == value.Unknown {
		if known := b.params[p.Number-1]; !isUnknown(known) && known != to {
			fail("42P08", "inconsistent types deduced for parameter $%d", p.Number)
		}
		b.params[p.Number-1] = to
		return &tree.Param{Number: p.Number, Of: to}
	}
	if literal, ok := e.(*tree.Const); ok && from == value.Unknown {
		if literal.Value.IsNull() {
			return &tree.Const{Of: to}
		}
		v, err := function.Input(to, literal.Value.Text(), b.settings)
		if check(err); to.IsLong() && to != value.Text { // some constructs repeat an operand, which is read anew each time
			check(b.settings.Take(v.Bytes()))
		}
		return &tree.Const{Value: v, Of: to}
	}
	f, further := function.Cast(from, to, c), b.catalog.Functions(tree.Cast)
	if i := slices.IndexFunc(further, func(f *tree.Function) bool { return f.Params[0] == from && f.Result == to }); i >= 0 {
		f = further[i]
	}
	if f == nil {
		fail(value.FeatureNotSupported, "cannot cast type %s to %s, or that cast is not supported", from, to)
	}
	return &tree.Call{Func: f, Args: []tree.Expr{e}}
}

// typed takes a literal or a parameter whose type nothing tells for text.
func (b *binder) typed(e tree.Expr) tree.Expr {
	if e.Type() == value.Unknown {
		return b.coerce(e, value.Text, function.Implicit)
	}
	return e
}

// assign converts the operand of a construct that takes one type.
func (b *binder) assign(e tree.Expr, to value.Type, construct string) tree.Expr {
	if !function.Casts(e.Type(), to, function.Assignment) {
		fail(value.DatatypeMismatch, "argument of %s must be type %s, not type %s", construct, to, e.Type())
	}
	return b.coerce(e, to, function.Assignment)
}

func (b *binder) condition(e syntax.Expr, s *scope, construct string) tree.Expr {
	return b.assign(b.expr(e, s), value.Bool, construct)
}

// unify converts the operands of a construct to their common type.
func (b *binder) unify(construct string, exprs []tree.Expr) []tree.Expr {
	common, err := function.CommonType(construct, tree.TypesOf(exprs))
	check(err)
	return b.coerceAll(exprs, common, function.Implicit)
}

func (b *binder) coerceAll(exprs []tree.Expr, to value.Type, c function.Context) []tree.Expr {
	converted := make([]tree.Expr, len(exprs))
	for i, e := range exprs {
		converted[i] = b.coerce(e, to, c)
	}
	return converted
}

func (b *binder) cast(c *syntax.Cast, s *scope) tree.Expr {
	to, known := value.TypeNamed(c.Type)
	if known && c.IsArray {
		to = to.Array()
	}
	if !known || to == 0 || to == value.Bpchar || to.Elem() == value.Bpchar || to == value.Unknown || to.Category() == value.Pseudo {
		refuse("the type %s", c.Type)
	}
	var e tree.Expr
	if array, ok := c.Arg.(*syntax.Form); ok && array.Kind == syntax.Array && to.Elem().Array() == to {
		e = function.Array(to.Elem(), b.coerceAll(b.exprs(array.Args, s), to.Elem(), function.Explicit))
	} else {
		e = b.coerce(b.expr(c.Arg, s), to, function.Explicit)
	}
	if c.Modifiers == nil {
		return e
	}
	f, err := function.Modifier(to, c.Modifiers)
	check(err)
	fitted := &tree.Call{Func: f, Args: []tree.Expr{e}}
	for _, n := range c.Modifiers {
		fitted.Args = append(fitted.Args, &tree.Const{Value: value.NewInt(n), Of: value.Int4})
	}
	return fitted
}
