// Package lineproto reads Influx line protocol into a batch.Builder.
//
// It differs from Influx's own parser in what a mistake costs. A bad value refuses only its field, and any
// other mistake only its line.
package lineproto

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/shardline/shardline/internal/base/vector"
	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/model/spell"
)

// MaxLineBytes is the length of the longest line, with its line break.
const MaxLineBytes = 1 << 20

// Options are the settings of one request.
type Options struct {
	Database    series.Database
	Precision   time.Duration // the unit of timestamps, or AutoPrecision; zero is nanoseconds
	Now         int64         // the time of lines that have none
	SkipStrings bool          // count string fields as skipped, and not as refused
	// StoresStrings, if set, is asked at each string field whether it is to be stored.
	StoresStrings func() bool
	Scope         series.Scope
}

// AutoPrecision takes each timestamp's unit from its size, as InfluxDB 3 does by default.
const AutoPrecision time.Duration = -1

// ParsePrecision reads the precision parameter of any version of Influx's API.
func ParsePrecision(text string) (time.Duration, error) {
	switch text {
	case "auto":
		return AutoPrecision, nil
	case "", "n", "ns", "nanosecond":
		return time.Nanosecond, nil
	case "u", "us", "µ", "µs", "microsecond":
		return time.Microsecond, nil
	case "ms", "millisecond":
		return time.Millisecond, nil
	case "s", "second":
		return time.Second, nil
	case "m":
		return time.Minute, nil
	case "h":
		return time.Hour, nil
	default:
		return 0, fmt.Errorf("%.32q is not one of ns, us, ms, s, m, h and auto", text)
	}
}

// Parser reads one body, in any number of chunks. Its zero value is ready for Reset, and reuse avoids allocation.
type Parser struct {
	builder       *batch.Builder
	report        *batch.Report
	scope         series.Scope
	allowed       series.Names // on the device at hand
	skipStrings   bool
	storesStrings func() bool
	unescaped     []byte
	singly        bool // parseLine reads only one line, and each of its fields by itself

	line      int  // the number of the line at hand
	continued bool // the line before ended in a backslash, among its labels
	skipping  bool // inside a line that was refused as too long
	last      bool // no data follows the chunk at hand

	devices deviceCache
	clock   clock
	request uint64   // see batch.Builder.Filling
	scanner *scanner // during Parse

	// The fields of the line at hand wait here for its timestamp.
	ids    []batch.NameID
	values []float64
	bad    []badField
}

// badField is a field that is refused once its line proves sound.
type badField struct {
	before int // how many good fields precede it
	name   batch.NameID
	reason batch.Reason
}

var (
	errNeedMore     = errors.New("the line goes on in the next chunk")
	errTooLong      = fmt.Errorf("the line is longer than %d bytes", MaxLineBytes)
	errNoFields     = errors.New("the line has no fields")
	errContinued    = errors.New("the line before ends in a backslash, which does not escape a line break, and this is its second half")
	errField        = errors.New("a field is not of the form key=value")
	errOpenString   = errors.New("a string has no closing quote")
	errTimestamp    = errors.New("the timestamp is not an integer")
	errTimeOverflow = errors.New("the timestamp is outside the times that can be stored, from 1677 to 2262: check the precision")
)

// badSeries marks a line that is well formed, but names a series that cannot be stored.
type badSeries struct{ error }

// Reset starts a body whose points go to b, and whose refusals go to report.
func (p *Parser) Reset(b *batch.Builder, report *batch.Report, opts Options) {
	p.builder, p.report, p.scope, p.skipStrings = b, report, opts.Scope, opts.SkipStrings
	p.storesStrings = opts.StoresStrings
	p.line, p.skipping, p.continued = 1, false, false
	p.devices.reset(opts.Database)
	p.request = b.Filling()
	p.clock.reset(opts.Precision, opts.Now)
}

// Parse reads the whole lines at the start of data, and returns how many bytes it has used. The caller passes
// the others again, with what follows them; they are fewer than MaxLineBytes. If last is set it uses all.
func (p *Parser) Parse(data []byte, last bool) int {
	p.borrowScanner()
	defer p.returnScanner()
	vector.Prefetch(data[:min(len(data), scanAhead)])
	rest := data
	for len(rest) > 0 {
		if p.skipping {
			_, after, found := bytes.Cut(rest, newline)
			rest, p.skipping = after, !found
			if found {
				p.line++
			}
			continue
		}
		// Judging a line by this prefix alone makes the result independent of where the chunks are cut.
		prefix := rest[:min(len(rest), MaxLineBytes)]
		p.last = last && len(rest) < MaxLineBytes
		before := len(data) - len(rest)
		p.scanner.text = data[:before+len(prefix)]
		n, breaks, err := p.parseLine(prefix)
		if err != nil && errors.Is(err, errNeedMore) {
			if len(prefix) < MaxLineBytes {
				break
			}
			n, breaks, err, p.skipping, p.continued = 0, 0, errTooLong, true, false
		}
		if err != nil {
			p.refuseLine(err)
		}
		rest, p.line = rest[n:], p.line+breaks
	}
	return len(data) - len(rest)
}

func (p *Parser) borrowScanner() { p.scanner, _ = scanners.Get().(*scanner) }

func (p *Parser) returnScanner() {
	p.scanner.text, p.scanner.key = nil, nil
	scanners.Put(p.scanner)
	p.scanner = nil
}

var newline = []byte{'\n'}

// lineEnd returns the end of the text of the physical line that holds data[from], and the start of the next.
func (p *Parser) lineEnd(data []byte, from int) (end, next int, ok bool) {
	i := bytes.IndexByte(data[from:], '\n')
	end, next = from+i, from+i+1
	if i < 0 {
		end, next = len(data), len(data)
	}
	if end > from && data[end-1] == '\r' {
		end--
	}
	return end, next, i >= 0 || p.last
}

// parseLine reads one line, or several plain ones, and returns their length and how many line breaks they hold.
func (p *Parser) parseLine(data []byte) (next, breaks int, err error) {
	end, next, ok := p.lineEnd(data, 0)
	if !ok {
		return 0, 0, errNeedMore
	}
	if p.continued {
		p.continued = end > 0 && data[end-1] == '\\'
		return next, 1, errContinued
	}
	at := skipBlanks(data[:end], 0)
	if p.line == 1 && bytes.HasPrefix(data, []byte("\ufeff")) {
		at = skipBlanks(data[:end], len("\ufeff"))
	}
	if at == end || data[at] == '#' {
		return next, 1, nil
	}
	// A mistake in the labels is held back until the fields are read, since only they show where the line ends.
	n, again, mistake := p.devices.read(p.builder, data[at:end])
	if !again && mistake == nil {
		p.allowed = p.scope.Of(p.devices.device)
	}
	at = skipBlanks(data[:end], at+n)
	if at == end {
		p.continued = data[end-1] == '\\'
		return next, 1, errNoFields
	}
	quick := mistake == nil && !p.singly && p.allowed == nil
	if quick && again && end-at <= shortFields {
		if left, lines := p.scan(p.devices.id(p.builder), len(data)-at); lines > 0 {
			return len(data) - left, lines, nil
		}
	}
	p.ids, p.values, p.bad = p.ids[:0], p.values[:0], p.bad[:0]
	// A string of several lines began at a stray quote if its close could open a later line's string, and what follows
	// is not the rest of a line, or closes that string. The lines after the first are then read as their own.
	// A bad number alone shows that only if the string ends with what could begin a line.
	second, mayBeStray, mayHideLine := next, false, false
	malformed := func(err error) (int, int, error) {
		switch {
		case mayBeStray:
			return second, 1, errOpenString
		case breaks > 1:
			err = fmt.Errorf("%w; a string makes the next %d lines part of this one", err, breaks-1)
		}
		return next, breaks, err
	}
	for breaks = 1; ; at++ {
		if quick && end-at > shortFields {
			at = p.readExpected(data[:end], at)
		}
		name, n, err := p.scanner.names.read(p.builder, p.request, data[at:end])
		if n == 0 {
			return malformed(cmp.Or(mistake, err))
		}
		at += n
		reason := batch.String
		if at < end && data[at] == '"' {
			closed, err := p.stringEnd(data, at)
			if errors.Is(err, errNeedMore) {
				return 0, 0, err
			} else if err != nil {
				return malformed(err)
			}
			if closed > end {
				breaks += bytes.Count(data[at:closed], newline)
				mayBeStray = mayBeStray || data[closed-2] == '='
				mayHideLine = mayHideLine || bytes.ContainsAny(data[at+bytes.LastIndexByte(data[at:closed], '\n')+1:closed], " \t")
				end, next, ok = p.lineEnd(data, closed)
				if !ok {
					return 0, 0, errNeedMore
				}
			}
			if err == nil && p.storesStrings != nil && p.storesStrings() {
				reason = p.addString(name, data[at+1:closed-1])
			}
			at = closed
		} else {
			var v float64
			v, at, reason = readValue(data[:end], at)
			if reason == batch.Syntax && mayBeStray && mayHideLine {
				return malformed(nil)
			}
			if p.allowed != nil && err == nil && !p.allowed(p.builder.NameText(name)) {
				reason = batch.Forbidden
			}
			if reason == "" && err == nil {
				p.ids, p.values = append(p.ids, name.As(typeOf(data[at-1]))), append(p.values, v)
			}
		}
		if err != nil {
			p.bad = append(p.bad, badField{before: len(p.ids), reason: batch.BadSeries})
		} else if reason != "" {
			p.bad = append(p.bad, badField{len(p.ids), name, reason})
		}
		if at == end || data[at] != ',' {
			break
		}
	}
	t, err := p.clock.read(data[at:end])
	if errors.Is(err, errTimestamp) {
		return malformed(cmp.Or(mistake, err))
	}
	if mayBeStray && at == end {
		if open, err := p.inString(data, next); err != nil {
			return 0, 0, err
		} else if open {
			return malformed(nil)
		}
	}
	if mistake != nil {
		return next, breaks, mistake
	}
	if err == nil {
		p.commit(p.devices.id(p.builder), t)
	}
	return next, breaks, err
}

// stringEnd returns the place after the string that opens at data[open]. A string may hold line breaks. So that
// a stray quote does not swallow the lines after it, a quote closes the string only where a field can end.
func (p *Parser) stringEnd(data []byte, open int) (int, error) {
	for i := open + 1; i < len(data); i++ {
		switch {
		case data[i] == '\\':
			i++
		case data[i] != '"':
		case i+1 == len(data) && !p.last:
			return 0, errNeedMore
		case i+1 == len(data) || data[i+1] == ',' || data[i+1] == ' ' || data[i+1] == '\r' || data[i+1] == '\n':
			return i + 1, nil
		default:
			return 0, errOpenString
		}
	}
	if !p.last {
		return 0, errNeedMore
	}
	return 0, errOpenString
}

// inString reports whether the next quote from data[from] on can only close a string.
func (p *Parser) inString(data []byte, from int) (bool, error) {
	closed, err := p.stringEnd(data, from-1)
	if errors.Is(err, errNeedMore) && len(data) < MaxLineBytes {
		return false, err
	}
	return err == nil && data[closed-2] != '=', nil
}

func skipBlanks(text []byte, at int) int {
	for at < len(text) && (text[at] == ' ' || text[at] == '\t') {
		at++
	}
	return at
}

// commit adds the line's good fields, and refuses the others in their places.
func (p *Parser) commit(device batch.DeviceID, t int64) {
	p.builder.BeginLine(device, p.line)
	done := 0
	for _, field := range p.bad {
		if p.skipStrings && field.reason == batch.String {
			p.report.Skipped++
			continue
		}
		p.builder.AddFields(p.ids[done:field.before], t, p.values[done:field.before])
		done = field.before
		p.report.Refuse(p.builder, func() batch.Refusal {
			refusal := batch.Refusal{Line: p.line, Reason: field.reason, T: new(t)}
			if field.reason == batch.BadSeries {
				refusal.Message = fmt.Sprintf("a field key is not UTF-8, or is longer than %d bytes", series.MaxNameBytes)
			} else {
				refusal.Series = p.builder.Series(device, field.name).String()
			}
			if field.reason == batch.BadString {
				refusal.Message = fmt.Sprintf("a string of %.300s is not UTF-8, or is longer than %d bytes", refusal.Series, spell.MaxBytes)
			}
			return refusal
		})
	}
	p.builder.AddFields(p.ids[done:], t, p.values[done:])
}

func (p *Parser) refuseLine(err error) {
	p.report.Refuse(p.builder, func() batch.Refusal {
		reason := batch.Syntax
		if _, ok := errors.AsType[badSeries](err); ok {
			reason = batch.BadSeries
		}
		return batch.Refusal{Line: p.line, Reason: reason, Message: err.Error()}
	})
}
