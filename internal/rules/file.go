package rules

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"go.yaml.in/yaml/v3"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
)

// Limits of definitions.
const (
	maxRules     = 1000
	maxOwnRules  = 50
	maxSelectors = 100
	shortestSpan = time.Second // of a window, or a silence
	longestSpan  = 366 * 24 * time.Hour
)

// storable has the functions that depend on no point outside their window.
var storable = chart.AllFunctions | chart.Ranks | chart.SetOf(chart.Stddev, chart.MeanAngle)

// ruleName has no bound on the length, which would compile to megabytes.
var ruleName = regexp.MustCompile(`^[\pL\pN_][\pL\pN_.-]*$`)

// draft is a rule as a file has it.
type draft struct {
	rule.Rule
	line, notifyLine int
}

func refuse(line int, format string, args ...any) error {
	return cluster.Errorf(cluster.BadRequest, "line %d: %s", line, fmt.Sprintf(format, args...))
}

// parseFile checks all that needs no cluster.
func parseFile(text string) ([]draft, error) {
	var first, second yaml.Node
	decoder := yaml.NewDecoder(strings.NewReader(text))
	if err := decoder.Decode(&first); errors.Is(err, io.EOF) {
		return nil, refuse(1, "the file is empty: it needs a list of rules")
	} else if err != nil {
		return nil, syntaxError(text, err)
	}
	if err := decoder.Decode(&second); err == nil {
		return nil, refuse(second.Line, "a second document begins: list all rules in one")
	} else if !errors.Is(err, io.EOF) {
		return nil, syntaxError(text, err)
	}
	p := new(parser)
	var drafts []draft
	for _, node := range p.list(p.mapping(first.Content[0], "the file", "rules").need("rules"), "rules", maxRules) {
		d := p.rule(node)
		if slices.ContainsFunc(drafts, func(other draft) bool { return other.Name == d.Name }) {
			p.fail(node, "an earlier rule is named %s too", d.Name)
		}
		drafts = append(drafts, d)
	}
	return drafts, p.err
}

func syntaxError(text string, err error) error {
	line, message := 1, strings.TrimPrefix(err.Error(), "yaml: ") // the library leaves out the first line's number
	if _, err := fmt.Sscanf(message, "line %d:", &line); err == nil {
		_, message, _ = strings.Cut(message, ": ")
	}
	if strings.HasSuffix(message, "cannot start any token") && indentsWithTab(text, line) {
		message = "it is indented with a tab: use spaces"
	}
	return refuse(line, "%.300s", message)
}

func indentsWithTab(text string, number int) bool {
	for line := range strings.Lines(text) {
		if number--; number == 0 {
			return strings.HasPrefix(strings.TrimLeft(line, " -"), "\t")
		}
	}
	return false
}

// parser keeps its first error. Its methods take a nil node for a key that was left out, and then return zero.
type parser struct{ err error }

func (p *parser) fail(at *yaml.Node, format string, args ...any) {
	if p.err == nil {
		p.err = refuse(at.Line, format, args...)
	}
}

func resolved(node *yaml.Node) *yaml.Node {
	if node.Kind == yaml.AliasNode {
		return node.Alias
	}
	return node
}

// mapping is the values of one, by key.
type mapping struct {
	p      *parser
	node   *yaml.Node
	what   string
	keys   []string
	values map[string]*yaml.Node
}

// mapping takes any keys if none are known.
func (p *parser) mapping(node *yaml.Node, what string, known ...string) mapping {
	m := mapping{p: p, node: node, what: what, values: map[string]*yaml.Node{}}
	if node = resolved(node); node.Kind != yaml.MappingNode {
		p.fail(node, "%s must be keys with values", what)
		return m
	}
	for pair := range slices.Chunk(node.Content, 2) {
		switch key := pair[0].Value; {
		case known != nil && !slices.Contains(known, key):
			p.fail(pair[0], "%s has no key %.64q; it has %s", what, key, strings.Join(known, ", "))
		case m.values[key] != nil:
			p.fail(pair[0], "%.64s comes twice", key)
		default:
			m.keys, m.values[key] = append(m.keys, key), pair[1]
		}
	}
	return m
}

func (m mapping) need(key string) *yaml.Node {
	if m.values[key] == nil {
		m.p.fail(m.node, "%s lacks %s", m.what, key)
	}
	return m.values[key]
}

func (p *parser) list(node *yaml.Node, key string, limit int) []*yaml.Node {
	if node == nil || p.err != nil {
		return nil
	}
	items := []*yaml.Node{node}
	if list := resolved(node); list.Kind == yaml.SequenceNode {
		items = list.Content
	} else if list.Kind != yaml.ScalarNode || key == "rules" {
		items = nil
	}
	if len(items) == 0 || len(items) > limit {
		p.fail(node, "%s must be a list of 1 to %d", key, limit)
		return nil
	}
	return items
}

func (p *parser) text(node *yaml.Node, key string) string {
	if node == nil || p.err != nil {
		return ""
	}
	value := resolved(node)
	if value.Kind == yaml.MappingNode {
		p.fail(node, "%s: put a selector in single quotes, or YAML reads its braces", key)
	} else if value.Kind != yaml.ScalarNode || value.Tag == "!!null" || strings.TrimSpace(value.Value) == "" {
		p.fail(node, "%s needs one value", key)
	}
	return strings.TrimSpace(value.Value)
}

func (p *parser) duration(node *yaml.Node, key string, least time.Duration) int64 {
	text := p.text(node, key)
	if text == "" {
		return 0
	}
	d, err := chart.ParseDuration(text)
	if err != nil || d < least || d > longestSpan {
		p.fail(node, "%s: %.32q is not a duration such as 10m, from %v to 366d", key, text, least)
	}
	return int64(d)
}

func (p *parser) hold(node *yaml.Node, key string) int64 {
	if p.text(node, key) == "forever" {
		return cluster.HoldForever
	}
	return p.duration(node, key, time.Nanosecond)
}

func (p *parser) selector(node *yaml.Node, key string) (string, selector.Selector) {
	text := p.text(node, key)
	if text == "" {
		return "", nil
	}
	sel, err := selector.Parse(text)
	if err != nil {
		p.fail(node, "%s: %.300v", key, err)
	}
	if measurementOf(sel) == rule.EpisodeMeasurement {
		p.fail(node, "%s: no rule may read %s, which rules write", key, rule.EpisodeMeasurement)
	}
	return text, sel
}

// measurementOf returns the only one that a selector allows, or "".
func measurementOf(sel selector.Selector) string {
	for _, m := range sel {
		if m.Label == series.MeasurementLabel && len(m.OneOf) == 1 {
			return m.OneOf[0]
		}
	}
	return ""
}

func (p *parser) rule(node *yaml.Node) draft {
	m := p.mapping(node, "a rule", "name", "alert", "notify", "store")
	d := draft{Rule: rule.Rule{Name: p.text(m.need("name"), "name")}, line: node.Line}
	if p.err == nil && (utf8.RuneCountInString(d.Name) > 64 || !ruleName.MatchString(d.Name)) {
		p.fail(m.values["name"], "name: %.100q must be at most 64 letters, digits and _ . -", d.Name)
	}
	switch alert, store, notify := m.values["alert"], m.values["store"], m.values["notify"]; {
	case p.err != nil:
	case (alert == nil) == (store == nil):
		p.fail(node, "%s needs either alert or store", d.Name)
	case store != nil && notify != nil:
		p.fail(notify, "notify belongs to an alert")
	case store != nil:
		d.Store = p.store(store)
	default:
		if d.Alert = p.alert(alert); notify != nil {
			d.Notify, d.notifyLine = p.address(notify), notify.Line
		}
	}
	return d
}

func (p *parser) address(node *yaml.Node) string {
	text := p.text(node, "notify")
	if u, err := url.Parse(text); err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Hostname() == "" || u.RawQuery+u.Fragment != "" {
		p.fail(node, "notify must be the URL of an Alertmanager, such as http://alertmanager:9093")
	}
	return text
}

func (p *parser) alert(node *yaml.Node) *rule.Alert {
	a, m := new(rule.Alert), p.mapping(node, "alert", "devices", "when", "for", "hold", "holds", "series", "silent_for")
	if m.values["series"] != nil || m.values["silent_for"] != nil {
		m = p.mapping(node, "an alert of silence", "series", "silent_for")
		a.Series, _ = p.selector(m.need("series"), "series")
		a.For = p.duration(m.need("silent_for"), "silent_for", shortestSpan)
		return a
	}
	var devices selector.Selector
	if a.Devices, devices = p.selector(m.need("devices"), "devices"); devices.HasName() {
		p.fail(m.values["devices"], `devices must be a selector of labels alone, such as '{site="north"}'`)
	}
	a.When, a.For, a.Hold = p.text(m.need("when"), "when"), p.duration(m.values["for"], "for", 0), p.hold(m.values["hold"], "hold")
	if node := m.values["holds"]; node != nil {
		holds := p.mapping(node, "holds")
		a.Holds = map[string]int64{}
		for _, name := range holds.keys {
			a.Holds[name] = p.hold(holds.values[name], "holds")
		}
	}
	if p.err == nil {
		if _, err := derivedOf(a); err != nil {
			p.fail(m.values["when"], "when: %.300v", err)
		}
	}
	return a
}

func (p *parser) store(node *yaml.Node) *rule.Store {
	s, m := new(rule.Store), p.mapping(node, "store", "series", "every", "functions", "into")
	for _, item := range p.list(m.need("series"), "series", maxSelectors) {
		text, sel := p.selector(item, "series")
		s.Series, s.Measurement = append(s.Series, text), cmp.Or(s.Measurement, measurementOf(sel))
		if s.Measurement == "" || s.Measurement != measurementOf(sel) {
			p.fail(item, `series: a rule reads one measurement, so each selector must name the same, as in '{_measurement="scada"}'`)
		}
	}
	s.Every = p.duration(m.need("every"), "every", shortestSpan)
	var functions chart.Functions
	for _, item := range p.list(m.need("functions"), "functions", 32) {
		f, known := chart.ParseFunction(p.text(item, "functions"))
		if !known || !storable.Has(f) {
			p.fail(item, "functions: %.32q is not one of %v", resolved(item).Value, storable)
			break
		}
		functions |= chart.SetOf(f)
	}
	s.Functions, s.Into = strings.Split(functions.String(), ", "), p.text(m.need("into"), "into")
	switch _, err := series.New("a", map[string]string{series.MeasurementLabel: s.Into}); {
	case p.err != nil:
	case err != nil:
		p.fail(m.values["into"], "into: %.300v", err)
	case s.Into == s.Measurement:
		p.fail(m.values["into"], "into: the rule reads %s, so it would feed on its own output", s.Into)
	case s.Into == rule.EpisodeMeasurement:
		p.fail(m.values["into"], "into: %s has the episodes of alerts", s.Into)
	}
	return s
}
