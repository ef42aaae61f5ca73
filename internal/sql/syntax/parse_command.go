package syntax

import (
	"math"
	"strconv"
	"strings"

	"github.com/shardline/shardline/internal/sql/value"
)

func (p *parser) statement() Command {
	if p.is("(") || p.atQueryWord(p.at) {
		return p.query()
	}
	switch word := p.acceptOne(" explain set reset show begin start commit end rollback abort savepoint release declare fetch move close deallocate discard copy "); word {
	case "explain":
		if !p.atQueryWord(p.at) && !p.atQuery(p.at) {
			p.refuse("EXPLAIN with options, or of anything but a query,")
		}
		return &Explain{p.query()}
	case "set":
		return p.set()
	case "reset":
		if p.accept("all") {
			return &Set{}
		}
		return &Set{Name: p.settingName()}
	case "show":
		if p.accept("all") {
			return &Show{"all"}
		}
		return &Show{p.settingName()}
	case "begin":
		p.acceptOne(" work transaction ")
		return &Begin{p.transactionModes()}
	case "start":
		p.expect("transaction")
		return &Begin{p.transactionModes()}
	case "commit", "end", "rollback", "abort":
		return p.endOfTransaction(word)
	case "savepoint":
		return &Savepoint{p.name()}
	case "release":
		p.accept("savepoint")
		return &Release{p.name()}
	case "declare":
		return p.declare()
	case "fetch", "move":
		return p.fetch(word == "move")
	case "close":
		return &Close{p.nameOrAll()}
	case "deallocate":
		p.accept("prepare")
		return &Deallocate{p.nameOrAll()}
	case "discard":
		if what := p.acceptOne(" all plans sequences temp temporary "); what != "" {
			return &Discard{strings.TrimSuffix(what, "orary")}
		}
	case "copy":
		return p.copy()
	default:
		p.refuseOtherStatement()
	}
	p.unexpected()
	return nil
}

func (p *parser) refuseOtherStatement() {
	switch word := p.peek().spelling(); {
	case word == "":
	case changingStatements.has(word):
		p.fail(value.FeatureNotSupported, "%s is not supported: SQL only reads", strings.ToUpper(word))
	case otherStatements.has(word):
		p.refuse(strings.ToUpper(word))
	}
}

func (p *parser) nameOrAll() string {
	if p.accept("all") {
		return ""
	}
	return p.name()
}

func (p *parser) endOfTransaction(word string) Command {
	if p.is("prepared") {
		p.refuse("a prepared transaction")
	}
	p.acceptOne(" work transaction ")
	switch {
	case word == "commit" || word == "end":
		return &Commit{}
	case word == "rollback" && p.accept("to"):
		p.accept("savepoint")
		return &Rollback{p.name()}
	}
	return &Rollback{}
}

// transactionModes returns the level of isolation, if one is given. The other modes change nothing for a reader.
func (p *parser) transactionModes() (isolation string) {
	for !p.atStatementEnd() {
		switch {
		case p.accept("isolation", "level"):
			isolation = p.isolationLevel()
		case p.accept("read", "only"), p.accept("read", "write"), p.accept("deferrable"), p.accept("not", "deferrable"):
		default:
			p.unexpected()
		}
		p.accept(",")
	}
	return isolation
}

func (p *parser) isolationLevel() string {
	for _, level := range []string{"serializable", "repeatable read", "read committed", "read uncommitted"} {
		if p.accept(strings.Fields(level)...) {
			return level
		}
	}
	p.unexpected()
	return ""
}

func (p *parser) settingName() string {
	switch {
	case p.accept("time", "zone"):
		return "timezone"
	case p.accept("transaction", "isolation", "level"):
		return "transaction_isolation"
	case p.accept("session", "authorization"):
		return "session_authorization"
	}
	name := p.name()
	for p.accept(".") {
		name += "." + p.name()
	}
	return lowerASCII(name)
}

func (p *parser) set() Command {
	if p.accept("session", "characteristics", "as", "transaction") {
		return &SetTransaction{p.transactionModes()}
	}
	set := &Set{Local: p.acceptOne(" local session ") == "local"}
	switch {
	case p.is("transaction", "snapshot"), p.is("role"), p.is("authorization"), p.is("constraints"), p.is("xml", "option"), p.is("time", "zone", "interval"):
		p.refuse("this kind of SET")
	case p.accept("transaction"):
		return &SetTransaction{p.transactionModes()}
	case p.accept("time", "zone"):
		if set.Name = "timezone"; p.accept("local") {
			return set
		}
	case p.accept("names"):
		set.Name = "client_encoding"
	case p.accept("schema"):
		set.Name = "search_path"
	default:
		if set.Name = p.settingName(); !p.accept("to") {
			p.expect("=")
		}
	}
	if !p.accept("default") {
		set.Values = list(p, p.optionValue)
	}
	return set
}

func (p *parser) optionValue() string {
	sign := strings.TrimPrefix(p.acceptOne(" + - "), "+")
	if t := p.peek(); t.kind == numberToken || sign == "" && (t.kind == stringToken || t.kind == quotedToken ||
		t.kind == wordToken && (!reserved.has(t.text) || words(" true false on ").has(t.text))) {
		return sign + p.next().text
	}
	p.unexpected()
	return ""
}

func (p *parser) declare() Command {
	d := &Declare{Name: p.name()}
	for !p.accept("cursor") {
		switch {
		case p.accept("binary"):
			d.Binary = true
		case p.is("scroll"):
			p.refuse("a cursor that scrolls")
		case !p.accept("no", "scroll") && p.acceptOne(" insensitive asensitive ") == "":
			p.unexpected()
		}
	}
	if d.Hold = p.accept("with", "hold"); !d.Hold {
		p.accept("without", "hold")
	}
	p.expect("for")
	d.Query = p.query()
	return d
}

func (p *parser) fetch(move bool) Command {
	f := &Fetch{Count: 1, Move: move}
	after := p.tokenAt(p.at + 1)
	if after.kind != endToken && after.spelling() != ";" { // else the word is the cursor's name
		if p.acceptOne(" prior first last absolute relative backward - ") != "" {
			p.refuse("moving a cursor other than forward")
		}
		p.acceptOne(" next forward ")
	}
	if p.accept("all") {
		f.Count = math.MaxInt64
	} else if p.peek().kind == numberToken {
		if f.Count = p.integer(); f.Count == 0 {
			p.refuse("fetching the current row again")
		}
	}
	p.acceptOne(" from in ")
	f.Name = p.name()
	return f
}

func (p *parser) integer() int64 {
	n, err := strconv.ParseInt(p.peek().text, 10, 32)
	if err != nil || p.peek().kind != numberToken {
		p.unexpected()
	}
	p.next()
	return n
}

func (p *parser) copy() Command {
	c := &Copy{Options: map[string]string{}}
	if p.is("(") {
		c.Query = inParentheses(p, p.query)
	} else {
		block := everythingOf(p.tableName())
		if c.Query = (&Select{Body: block}); p.is("(") {
			block.Targets = nil
			for _, name := range inParentheses(p, p.names) {
				block.Targets = append(block.Targets, Target{Expr: &Column{Name: name}})
			}
		}
	}
	if !p.accept("to", "stdout") {
		p.refuse("COPY other than TO STDOUT")
	}
	p.accept("with")
	if p.accept("(") {
		for more := true; more; more = p.accept(",") {
			name := p.label()
			if c.Options[name] = "true"; p.is("*") || p.is("(") {
				p.refuse("the option " + name)
			} else if !p.is(",") && !p.is(")") {
				c.Options[name] = p.optionValue()
			}
		}
		p.expect(")")
		return c
	}
	for !p.atStatementEnd() {
		switch word := p.acceptOne(" binary csv header delimiter null quote escape encoding "); word {
		case "":
			p.refuse("this option of COPY")
		case "binary", "csv":
			c.Options["format"] = word
		case "header":
			c.Options[word] = "true"
		default:
			p.accept("as")
			c.Options[word] = p.optionValue()
		}
	}
	return c
}
