package syntax

import "github.com/shardline/shardline/internal/sql/value"

func (p *parser) atQueryWord(index int) bool {
	word := p.tokenAt(index).spelling()
	return word == "select" || word == "with" || word == "table" || word == "values" && p.tokenAt(index+1).spelling() == "("
}

// atQuery reports whether a parenthesis opens a query. ((SELECT 1) UNION ...) does, and ((SELECT 1) + 1) does not.
func (p *parser) atQuery(index int) bool {
	const continuations words = " ) union intersect except order limit offset fetch for "
	for last := index + maxDepth; p.tokenAt(index).spelling() == "(" && index < last; index++ {
		if p.atQueryWord(index + 1) {
			return true
		}
		if !continuations.has(p.tokenAt(p.tokenAt(index+1).closedBy + 1).spelling()) {
			return false
		}
	}
	return false
}

func (p *parser) query() *Select {
	defer p.restore(p.deepen())
	var with []Named
	if p.accept("with") {
		if p.is("recursive") {
			p.refuse("WITH RECURSIVE")
		}
		with = list(p, p.namedQuery)
	}
	q := p.setOperations(" union except ", func() *Select { return p.setOperations(" intersect ", p.simpleQuery) })

	// Clauses after a query in parentheses are that query's own.
	once := func(clause string, present bool) {
		if present {
			p.fail(value.SyntaxError, "multiple %s clauses not allowed", clause)
		}
	}
	if with != nil {
		once("WITH", q.With != nil)
		q.With = with
	}
	if p.accept("order", "by") {
		once("ORDER BY", q.Order != nil)
		q.Order = list(p, p.sortKey)
	}
	for {
		switch {
		case p.is("limit"), p.is("fetch"):
			once("LIMIT", q.Limit != nil)
			q.Limit = p.limit()
		case p.accept("offset"):
			once("OFFSET", q.Offset != nil)
			q.Offset = p.expr()
			if _, isCall := q.Offset.(*Call); p.acceptOne(" row rows ") != "" && isCall {
				p.refuse("ROWS after an offset that is computed")
			}
		default:
			return q
		}
	}
}

func (p *parser) limit() Expr {
	if p.accept("limit", "all") {
		return &Literal{Kind: Null}
	}
	if p.accept("limit") {
		return p.expr()
	}
	if p.next(); p.acceptOne(" first next ") == "" {
		p.unexpected()
	}
	var count Expr = &Literal{Kind: Number, Text: "1"}
	if p.acceptOne(" row rows ") == "" {
		if count = p.primary(); p.acceptOne(" row rows ") == "" {
			p.unexpected()
		}
	}
	p.expect("only")
	return count
}

func (p *parser) namedQuery() Named {
	n := Named{Alias: p.aliasWithColumns()}
	p.expect("as")
	if n.Materialized = p.accept("materialized"); !n.Materialized {
		p.accept("not", "materialized")
	}
	n.Query = inParentheses(p, p.query)
	return n
}

func (p *parser) setOperations(kinds words, operand func() *Select) *Select {
	defer p.restore(p.depth)
	q := operand()
	for kind := p.acceptOne(kinds); kind != ""; kind = p.acceptOne(kinds) {
		p.deepen()
		all := p.acceptOne(" all distinct ") == "all"
		q = &Select{Body: &SetOp{kind, all, q, operand()}}
	}
	return q
}

func (p *parser) simpleQuery() *Select {
	switch {
	case p.is("("):
		return inParentheses(p, p.query)
	case p.accept("values"):
		return &Select{Body: &Values{list(p, func() []Expr { return inParentheses(p, p.exprs) })}}
	case p.accept("table"):
		return &Select{Body: everythingOf(p.tableName())}
	}
	p.refuseOtherStatement()
	p.expect("select")
	return &Select{Body: p.block()}
}

func everythingOf(t *Table) *Block { return &Block{Targets: []Target{{Expr: &Column{}}}, From: t} }

func (p *parser) block() *Block {
	defer p.restore(p.depth)
	b := &Block{}
	if p.accept("distinct", "on") {
		b.DistinctOn = inParentheses(p, p.exprs)
	} else {
		b.Distinct = p.acceptOne(" all distinct ") == "distinct"
	}
	if b.Distinct || b.DistinctOn != nil || !p.endsTarget(p.at) {
		b.Targets = list(p, p.target)
	}
	if p.accept("from") {
		for b.From = p.joins(); p.accept(","); {
			p.deepen()
			b.From = &Join{Kind: "inner", Left: b.From, Right: p.joins()}
		}
	}
	if p.accept("where") {
		b.Where = p.expr()
	}
	if p.accept("group", "by") {
		b.GroupBy = list(p, p.groupKey)
	}
	if p.accept("having") {
		b.Having = p.expr()
	}
	if p.accept("window") {
		b.Windows = list(p, func() NamedWindow {
			name := p.name()
			p.expect("as")
			return NamedWindow{name, inParentheses(p, p.window)}
		})
	}
	return b
}

func (p *parser) endsTarget(index int) bool {
	t := p.tokenAt(index)
	return t.kind == endToken || (" ; , )" + clauseWords).has(t.spelling())
}

func (p *parser) target() Target {
	defer func(before bool) { p.inSelectList = before }(p.inSelectList)
	p.inSelectList = true
	if p.is("*") {
		return Target{Expr: &Column{Position: p.next().position}}
	}
	t := Target{Expr: p.expr()}
	if next := p.peek(); p.accept("as") || next.isName() && !needingAs.has(next.spelling()) {
		t.Alias = p.label()
	}
	return t
}

func (p *parser) groupKey() Expr {
	if p.is("rollup", "(") || p.is("cube", "(") || p.is("(", ")") {
		p.refuse("a grouping set")
	}
	return p.expr()
}

func (p *parser) sortKey() SortKey {
	k := SortKey{Expr: p.expr()}
	k.Desc = p.acceptOne(" asc desc ") == "desc"
	k.NullsFirst = p.accept("nulls", "first") || !p.accept("nulls", "last") && k.Desc
	return k
}

const joinWords words = " join cross natural inner left right full "

func (p *parser) joins() From {
	defer p.restore(p.deepen())
	from := p.fromItem()
	for joinWords.has(p.peek().spelling()) {
		p.deepen()
		j := &Join{Kind: "inner", Left: from}
		cross := p.accept("cross")
		if j.Natural = !cross && p.accept("natural"); !cross && !p.accept("inner") {
			if kind := p.acceptOne(" left right full "); kind != "" {
				j.Kind = kind
				p.accept("outer")
			}
		}
		p.expect("join")
		if from = j; cross || j.Natural {
			j.Right = p.fromItem()
			continue
		}
		if j.Right = p.joins(); p.accept("using") {
			j.Using = inParentheses(p, p.names)
		} else {
			p.expect("on")
			j.On = p.expr()
		}
	}
	return from
}

func (p *parser) fromItem() From {
	lateral := p.accept("lateral")
	switch {
	case p.atQuery(p.at):
		d := &Derived{Query: inParentheses(p, p.query), Lateral: lateral}
		if d.Alias = p.alias(); d.Alias.Name == "" {
			p.fail(value.SyntaxError, "subquery in FROM must have an alias")
		}
		return d
	case p.is("rows", "from"):
		p.refuse("ROWS FROM")
	case p.tokenAt(p.at+1).spelling() == "(" && !p.is("("), p.tokenAt(p.at+1).spelling() == "." && p.tokenAt(p.at+3).spelling() == "(":
		call, ok := p.primary().(*Call)
		if !ok || call.Over != nil || call.Filter != nil {
			p.refuse("this expression in FROM")
		}
		return &TableFunction{Call: call, Ordinality: p.accept("with", "ordinality"), Alias: p.alias()}
	case lateral:
		p.unexpected()
	case p.is("("):
		j, ok := inParentheses(p, p.joins).(*Join)
		if !ok {
			p.fail(value.SyntaxError, "syntax error: only a join or a query may stand in parentheses here")
		}
		if p.alias().Name != "" {
			p.refuse("an alias for a join")
		}
		return j
	}
	t := p.tableName()
	t.Alias = p.alias()
	return t
}

func (p *parser) tableName() *Table {
	t := &Table{Position: p.peek().position}
	if t.Name = p.name(); p.accept(".") {
		t.Schema, t.Name = t.Name, p.label()
	}
	if p.is(".") || p.is("*") {
		p.refuse("a table's name with a database or a star")
	}
	return t
}

func (p *parser) alias() Alias {
	if p.accept("as") || p.peek().isName() {
		return p.aliasWithColumns()
	}
	return Alias{}
}

func (p *parser) aliasWithColumns() Alias {
	a := Alias{Name: p.name()}
	if p.is("(") {
		a.Columns = inParentheses(p, p.names)
	}
	return a
}

const frameUnits words = " rows range groups "

func (p *parser) window() *Window {
	w := &Window{}
	if t := p.peek(); t.isName() && t.spelling() != "partition" && !frameUnits.has(t.spelling()) {
		w.Base = p.name()
	}
	if p.accept("partition", "by") {
		w.Partition = p.exprs()
	}
	if p.accept("order", "by") {
		w.Order = list(p, p.sortKey)
	}
	unit := p.acceptOne(frameUnits)
	if unit == "" {
		return w
	}
	w.Frame = &Frame{Unit: unit}
	between := p.accept("between")
	if w.Frame.Start = p.bound(); between {
		p.expect("and")
		w.Frame.End = p.bound()
	}
	return w
}

func (p *parser) bound() (b Bound) {
	if p.accept("current", "row") {
		return b
	}
	if b.Unbounded = p.accept("unbounded"); !b.Unbounded {
		b.Offset = p.expr()
	}
	if b.Preceding = p.accept("preceding"); !b.Preceding {
		p.expect("following")
	}
	return b
}
