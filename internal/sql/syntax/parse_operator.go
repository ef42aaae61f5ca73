package syntax

import "strings"

// level is how tightly an operator binds.
type level uint8

const (
	noOperator level = iota
	orLevel
	andLevel
	notLevel
	isLevel
	comparisonLevel
	likeLevel // also BETWEEN and IN
	otherLevel
	sumLevel
	productLevel
	powerLevel
	zoneLevel
	collateLevel
	signLevel
	castLevel
)

var levels = map[string]level{
	"or": orLevel, "and": andLevel, "is": isLevel, "isnull": isLevel, "notnull": isLevel,
	"<": comparisonLevel, "<=": comparisonLevel, "=": comparisonLevel, "<>": comparisonLevel, ">=": comparisonLevel, ">": comparisonLevel,
	"like": likeLevel, "ilike": likeLevel, "between": likeLevel, "in": likeLevel,
	"+": sumLevel, "-": sumLevel, "*": productLevel, "/": productLevel, "%": productLevel, "^": powerLevel,
	"collate": collateLevel, "::": castLevel,
}

// nextLevel is the level of the infix or postfix operator that comes next.
func (p *parser) nextLevel() level {
	t := p.peek()
	switch known := levels[t.spelling()]; {
	case known != noOperator && t.kind == wordToken && p.inSelectList && !strings.HasSuffix(t.text, "null") && p.endsTarget(p.at+1):
		p.refuse("this keyword as a name without AS")
	case known != noOperator:
		return known
	case t.kind == operatorToken, p.is("operator", "("):
		return otherLevel
	case p.is("not") && levels[p.tokenAt(p.at+1).spelling()] == likeLevel:
		return likeLevel
	case p.is("at", "time", "zone"):
		return zoneLevel
	}
	return noOperator
}

func (p *parser) expr() Expr    { return p.above(noOperator) }
func (p *parser) exprs() []Expr { return list(p, p.expr) }

// above reads an expression whose operators bind more tightly than a level.
func (p *parser) above(least level) Expr {
	defer p.restore(p.deepen())
	left := p.prefixed()
	for l := p.nextLevel(); l > least; l = p.nextLevel() {
		p.deepen()
		left = p.continued(left, l)
	}
	return left
}

// lastOperand reads the right side of an operator that does not associate, such as <.
func (p *parser) lastOperand(l level) Expr {
	e := p.above(l)
	if p.nextLevel() == l {
		p.unexpected()
	}
	return e
}

// restricted reads an operand that a keyword ends, such as BETWEEN's first bound. No operator in it may be a keyword.
func (p *parser) restricted() Expr {
	start := p.at
	e := p.above(likeLevel)
	end := p.at
	for p.at = start; p.at < end; p.at = max(p.at, p.peek().closedBy) + 1 {
		if p.is("not") || p.is("any") || p.is("all") || p.is("some") || p.is("collate") || p.is("at", "time", "zone") {
			p.refuse("this operator, without parentheses around it,")
		}
	}
	if p.at = end; p.nextLevel() == comparisonLevel {
		p.refuse("a comparison here, without parentheses around it,")
	}
	return e
}

func form(kind FormKind, args ...Expr) Expr { return &Form{kind, args} }

func negatedIf(negated bool, e Expr) Expr {
	if negated {
		return form(Not, e)
	}
	return e
}

func operator(name string, position int, args ...Expr) Expr {
	return &Call{Name: name, Args: args, IsOperator: true, Position: position}
}

func (p *parser) prefixed() Expr {
	position := p.peek().position
	switch l := p.nextLevel(); {
	case p.accept("not"):
		return form(Not, p.above(notLevel))
	case l == otherLevel:
		name := p.operatorName()
		return operator(name, position, p.above(otherLevel))
	case l != sumLevel:
		return p.primary()
	}
	sign := p.next().text
	operand := p.above(signLevel)
	if n, ok := operand.(*Literal); ok && n.Kind == Number && sign == "-" { // so -2147483648 is an integer
		return &Literal{Number, strings.TrimPrefix("-"+n.Text, "--"), position}
	}
	return operator(sign, position, operand)
}

func (p *parser) operatorName() string {
	if !p.accept("operator", "(") {
		return p.next().text
	}
	if p.accept("pg_catalog", "."); p.peek().kind != operatorToken {
		p.refuse("an operator of another schema")
	}
	name := p.next().text
	p.expect(")")
	return name
}

// continued applies the operator that comes next, which is of the level l.
func (p *parser) continued(left Expr, l level) Expr {
	position := p.peek().position
	switch l {
	case orLevel, andLevel:
		word := p.peek().text
		all := &Form{FormKind(word), []Expr{left}}
		for p.accept(word) {
			all.Args = append(all.Args, p.above(l))
		}
		return all
	case isLevel:
		return p.test(left)
	case likeLevel:
		return p.likeOrRange(left, position)
	case zoneLevel:
		p.expect("at", "time", "zone")
		return &Call{Name: "timezone", Args: []Expr{p.above(l), left}, Position: position}
	case collateLevel:
		p.next()
		p.accept("pg_catalog", ".")
		if name := p.label(); name != "C" && name != "POSIX" && name != "default" {
			p.refuse("the collation " + name)
		}
		return form(CollateInC, left)
	case castLevel:
		p.next()
		return p.castOf(left)
	}
	name := p.operatorName()
	if q := p.quantified(name, left); q != nil {
		return q
	}
	if l == comparisonLevel {
		return operator(name, position, left, p.lastOperand(l))
	}
	return operator(name, position, left, p.above(l))
}

// quantified returns nil unless ANY or ALL comes next.
func (p *parser) quantified(op string, left Expr) Expr {
	word := p.acceptOne(" any some all ")
	switch {
	case word == "":
		return nil
	case p.atQuery(p.at):
		return &Quantified{op, word == "all", left, inParentheses(p, p.query)}
	}
	return &Quantified{op, word == "all", left, inParentheses(p, p.expr)}
}

func (p *parser) test(left Expr) Expr {
	if word := p.next().text; word != "is" {
		return negatedIf(word == "notnull", form(IsNull, left))
	}
	negated := p.accept("not")
	if p.accept("distinct", "from") {
		return negatedIf(negated, form(IsDistinct, left, p.lastOperand(isLevel)))
	}
	word := p.acceptOne(" null true false unknown ")
	if word == "" {
		p.unexpected()
	}
	return negatedIf(negated, form(FormKind("is "+word), left))
}

func (p *parser) likeOrRange(left Expr, position int) Expr {
	negated := p.accept("not")
	word := p.next().text
	switch {
	case word == "in" && p.atQuery(p.at):
		return negatedIf(negated, &Quantified{"=", false, left, inParentheses(p, p.query)})
	case word == "in":
		return negatedIf(negated, form(In, append([]Expr{left}, inParentheses(p, p.exprs)...)...))
	case word == "between":
		symmetric := p.acceptOne(" symmetric asymmetric ") == "symmetric"
		low := p.restricted()
		p.expect("and")
		high := p.lastOperand(likeLevel)
		within := func(low, high Expr) Expr {
			return form(And, operator(">=", position, left, low), operator("<=", position, left, high))
		}
		if symmetric {
			return negatedIf(negated, form(Or, within(low, high), within(high, low)))
		}
		return negatedIf(negated, within(low, high))
	}
	name := "~~"
	if word == "ilike" {
		name += "*"
	}
	if negated {
		name = "!" + name
	}
	if q := p.quantified(name, left); q != nil {
		return q
	}
	pattern := p.lastOperand(likeLevel)
	if p.accept("escape") {
		pattern = &Call{Name: "like_escape", Args: []Expr{pattern, p.lastOperand(likeLevel)}, Position: position}
	}
	return operator(name, position, left, pattern)
}
