package bind

import (
	"cmp"

	"github.com/shardline/shardline/internal/sql/syntax"
)

// columnName is what PostgreSQL calls a target that has no alias.
func (b *binder) columnName(e syntax.Expr) string {
	name, _ := b.nameIn(e)
	return cmp.Or(name, "?column?")
}

// nameIn finds a name in an expression. One that is not firm gives way to that of a cast or CASE around it.
func (b *binder) nameIn(e syntax.Expr) (name string, firm bool) {
	switch e := e.(type) {
	case *syntax.Column:
		return e.Name, true
	case *syntax.Field:
		return e.Name, true
	case *syntax.Call:
		if !e.IsOperator {
			return e.Name, true
		}
	case *syntax.Cast:
		return b.nameOr(e.Arg, e.Type)
	case *syntax.Case:
		return b.nameOr(e.Else, "case")
	case *syntax.Subquery:
		return cmp.Or(e.Keyword, b.subqueryNames[e.Query]), true
	case *syntax.Form:
		switch e.Kind {
		case syntax.Subscript, syntax.CollateInC:
			return b.nameIn(e.Args[0])
		case syntax.Coalesce, syntax.NullIf, syntax.Greatest, syntax.Least, syntax.Array, syntax.CurrentDate, syntax.CurrentTime, syntax.LocalTime:
			return string(e.Kind), true
		}
	}
	return "", false
}

func (b *binder) nameOr(e syntax.Expr, otherwise string) (name string, firm bool) {
	if name, firm = b.nameIn(e); firm {
		return name, true
	}
	return otherwise, false
}
