package syntax

import (
	"math"
	"strconv"
	"strings"

	"github.com/shardline/shardline/internal/sql/value"
)

func (p *parser) primary() Expr {
	t := p.peek()
	switch {
	case t.kind == numberToken:
		return &Literal{Number, p.next().text, t.position}
	case t.kind == stringToken:
		return &Literal{String, p.next().text, t.position}
	case t.kind == paramToken:
		n, err := strconv.Atoi(t.text)
		if err != nil || n < 1 || n > math.MaxUint16 {
			p.fail(value.UndefinedParameter, "there is no parameter $%.20s", t.text)
		}
		p.next()
		return p.parts(&Param{n})
	case p.atQuery(p.at):
		return p.parts(&Subquery{Query: inParentheses(p, p.query)})
	case p.is("("):
		exprs := inParentheses(p, p.exprs)
		if len(exprs) > 1 {
			return form(Row, exprs...)
		}
		return p.parts(exprs[0])
	}
	if e := p.keywordForm(); e != nil {
		return e
	}
	if e := p.typedLiteral(); e != nil {
		return e
	}
	if p.tokenAt(p.at+1).spelling() == "(" {
		if t.kind == wordToken && (reserved.has(t.text) || notForFunctions.has(t.text)) {
			p.unexpected()
		}
		return p.call(&Call{Name: p.label(), Position: t.position})
	}
	return p.dottedName()
}

func (p *parser) dottedName() Expr {
	c := &Column{Position: p.peek().position}
	for c.Name = p.name(); c.Name != "" && p.accept("."); {
		if c.Schema != "" {
			p.refuse("a name with a database")
		}
		if c.Schema, c.Table, c.Name = c.Table, c.Name, ""; !p.accept("*") {
			c.Name = p.label()
		}
	}
	switch {
	case c.Name == "":
		return c
	case p.is("(") && c.Schema == "":
		return p.call(&Call{Schema: c.Table, Name: c.Name, Position: c.Position})
	case p.is("("), p.peek().kind == stringToken && c.Table != "":
		p.refuse("this qualified name")
	}
	return p.parts(c)
}

// parts reads subscripts and fields.
func (p *parser) parts(e Expr) Expr {
	defer p.restore(p.depth)
	for ; ; p.deepen() {
		switch {
		case p.is(".", "*"), p.is("[", ":"):
			p.refuse("a slice, or all the fields of a value,")
		case p.accept("."):
			e = &Field{e, p.label()}
		case p.accept("["):
			if e = form(Subscript, e, p.expr()); p.is(":") {
				p.refuse("a slice")
			}
			p.expect("]")
		default:
			return e
		}
	}
}

// call reads the arguments, and what may follow those of an aggregate.
func (p *parser) call(c *Call) Expr {
	p.expect("(")
	if c.Star = p.accept("*"); !c.Star && !p.is(")") {
		c.Distinct = p.acceptOne(" all distinct ") == "distinct"
		if c.Args = p.exprs(); p.accept("order", "by") {
			c.Order = list(p, p.sortKey)
		}
	}
	p.expect(")")
	if c.WithinGroup = c.Order == nil && !c.Distinct && p.accept("within", "group"); c.WithinGroup {
		p.expect("(", "order", "by")
		c.Order = list(p, p.sortKey)
		p.expect(")")
	}
	if p.accept("filter") {
		p.expect("(", "where")
		c.Filter = p.expr()
		p.expect(")")
	}
	if p.accept("over") {
		if p.is("(") {
			c.Over = inParentheses(p, p.window)
		} else {
			c.Over = &Window{Base: p.name(), Bare: true}
		}
	}
	return c
}

// keywordForm returns nil unless a construct with its own keyword comes next.
func (p *parser) keywordForm() Expr {
	position := p.peek().position
	switch word := p.acceptOne(" null true false case cast array current_date current_timestamp localtimestamp" +
		" current_user current_role session_user user current_catalog current_schema "); word {
	case "":
	case "null":
		return &Literal{Null, word, position}
	case "true", "false":
		return &Literal{Boolean, word, position}
	case "case":
		return p.caseExpr()
	case "cast":
		return inParentheses(p, func() Expr {
			arg := p.expr()
			p.expect("as")
			return p.castOf(arg)
		})
	case "array":
		return p.array()
	case "current_date", "current_timestamp", "localtimestamp":
		if p.is("(") {
			p.refuse("a precision")
		}
		return form(FormKind(word))
	default:
		if word == "current_schema" {
			p.accept("(", ")")
		}
		return &Call{Name: word, Position: position}
	}
	if p.tokenAt(p.at+1).spelling() != "(" {
		return nil
	}
	switch word := p.acceptOne(" exists coalesce nullif greatest least extract position substring trim "); word {
	case "":
		return nil
	case "exists":
		return &Subquery{word, inParentheses(p, p.query)}
	case "coalesce", "nullif", "greatest", "least":
		args := inParentheses(p, p.exprs)
		if word == "nullif" && len(args) != 2 {
			p.fail(value.SyntaxError, "NULLIF takes two arguments")
		}
		return form(FormKind(word), args...)
	default:
		c := &Call{Name: word, Position: position}
		c.Args = inParentheses(p, func() []Expr { return p.wordyArguments(c) })
		return c
	}
}

// wordyArguments reads arguments that keywords divide.
func (p *parser) wordyArguments(c *Call) []Expr {
	switch c.Name {
	case "extract":
		if t := p.peek(); t.kind != stringToken && !timeFields.has(strings.TrimSuffix(t.spelling(), "s")) {
			p.refuse("this field of EXTRACT")
		}
		unit := &Literal{Kind: String, Text: p.next().text}
		p.expect("from")
		return []Expr{unit, p.expr()}
	case "position":
		sought := p.restricted()
		p.expect("in")
		return []Expr{p.restricted(), sought}
	case "trim":
		c.Name = map[string]string{"": "btrim", "both": "btrim", "leading": "ltrim", "trailing": "rtrim"}[p.acceptOne(" both leading trailing ")]
		p.accept("from")
		args := p.exprs()
		if len(args) == 1 && p.accept("from") {
			return append(p.exprs(), args...)
		}
		return args
	}
	args := p.exprs()
	switch {
	case len(args) == 1 && p.accept("from"):
		if args = append(args, p.expr()); p.accept("for") {
			args = append(args, p.expr())
		}
	case len(args) == 1 && p.accept("for"):
		length := p.expr()
		if p.accept("from") {
			return append(args, p.expr(), length)
		}
		return append(args, &Literal{Kind: Number, Text: "1"}, &Cast{Arg: length, Type: "int4"})
	}
	return args
}

func (p *parser) array() Expr {
	if p.is("(") {
		return &Subquery{"array", inParentheses(p, p.query)}
	}
	array := &Form{Kind: Array}
	if p.expect("["); p.is("[") {
		p.refuse("an array of several dimensions")
	} else if !p.is("]") {
		array.Args = p.exprs()
	}
	p.expect("]")
	return array
}

func (p *parser) caseExpr() Expr {
	c := &Case{}
	if !p.is("when") {
		c.Subject = p.expr()
	}
	for p.expect("when"); len(c.When) == 0 || p.accept("when"); {
		c.When = append(c.When, p.expr())
		p.expect("then")
		c.Then = append(c.Then, p.expr())
	}
	if p.accept("else") {
		c.Else = p.expr()
	}
	p.expect("end")
	return c
}

// typeKeywords has SQL's own names for types, the longer first, and their names in pg_type.
var typeKeywords = [][2]string{
	{"double precision", "float8"}, {"character varying", "varchar"}, {"char varying", "varchar"},
	{"int", "int4"}, {"integer", "int4"}, {"smallint", "int2"}, {"bigint", "int8"}, {"real", "float4"}, {"float", "float8"},
	{"decimal", "numeric"}, {"dec", "numeric"}, {"boolean", "bool"}, {"character", "bpchar"}, {"char", "bpchar"},
}

// typeName reads a type without its brackets.
func (p *parser) typeName() *Cast {
	c := &Cast{}
	for _, spelled := range typeKeywords {
		if first, second, two := strings.Cut(spelled[0], " "); two && p.accept(first, second) || !two && p.accept(first) {
			c.Type = spelled[1]
			break
		}
	}
	if c.Type == "" {
		if !p.accept("pg_catalog", ".") && !p.peek().isName() {
			p.unexpected()
		}
		if c.Type = p.label(); p.is(".") {
			p.refuse("a type of another schema")
		}
	}
	if p.is("(", "-") {
		p.refuse("a negative modifier")
	}
	if p.is("(") {
		c.Modifiers = inParentheses(p, func() []int64 { return list(p, p.integer) })
	}
	if (c.Type == "timestamp" || c.Type == "time") && !p.accept("without", "time", "zone") && p.accept("with", "time", "zone") {
		c.Type += "tz"
	}
	return c
}

const (
	intervalFields words = " year month day hour minute second "
	timeFields           = intervalFields + "epoch quarter week dow isodow doy isoyear millisecond microsecond timezone "
)

func (p *parser) castOf(arg Expr) Expr {
	c := p.typeName()
	if c.Type == "interval" && intervalFields.has(p.peek().spelling()) {
		p.refuse("an interval type with fields")
	}
	for c.Arg = arg; p.accept("["); c.IsArray = true {
		if p.peek().kind == numberToken {
			p.integer()
		}
		p.expect("]")
	}
	return c
}

// typedLiteral returns nil unless a type and a string come next, as in date '2026-03-01'.
func (p *parser) typedLiteral() Expr {
	if !p.peek().isName() {
		return nil
	}
	second := p.tokenAt(p.at + 1)
	hasZone := (p.is("timestamp") || p.is("time")) && words(" with without ").has(second.spelling()) && p.tokenAt(p.at+2).spelling() == "time"
	if second.kind != stringToken && !hasZone && !p.is("double", "precision") && !p.is("character", "varying") {
		return nil
	}
	c := p.typeName()
	t := p.peek()
	if t.kind != stringToken {
		p.unexpected()
	}
	literal := &Literal{String, p.next().text, t.position}
	if c.Arg = literal; c.Type != "interval" {
		return c
	}
	if unit := p.acceptOne(intervalFields); unit != "" {
		if _, err := strconv.ParseInt(t.text, 10, 32); err != nil || p.is("to") || p.is("(") {
			p.refuse("an interval with fields, other than a whole number of one unit,")
		}
		literal.Text += " " + unit
	}
	return c
}
