package selector

import (
	"regexp"
	"slices"
	"strings"

	"github.com/shardline/shardline/internal/model/series"
)

// Episodes are stored under this measurement. The label has that of their device.
const (
	EpisodeMeasurement = "_alerts"
	SourceLabel        = "_source_measurement"
)

const (
	onlyEpisodes = series.MeasurementLabel + `="` + EpisodeMeasurement + `"`
	noEpisodes   = series.MeasurementLabel + `!="` + EpisodeMeasurement + `"`
	// namesInSelector keeps a list of rules' names far from MaxSelectorBytes.
	namesInSelector = 128
)

// Alert is a name under which episodes may be stored.
type Alert struct {
	Name   string
	Fields []string // that they were worked out from, or nil if those may be any
}

// Allows reports whether the selector may pick a series that has some value for a label.
func (sel Selector) Allows(label, value string) bool {
	for i := range sel {
		if sel[i].Label == label && !sel[i].Matches(value) {
			return false
		}
	}
	return true
}

// MayPickEpisodes is false if the selector is for other measurements.
func (sel Selector) MayPickEpisodes() bool {
	return sel.Allows(series.MeasurementLabel, EpisodeMeasurement)
}

// NamesEpisodes reports whether the selector spells out their measurement.
func (sel Selector) NamesEpisodes() bool {
	return slices.ContainsFunc(sel, func(m Matcher) bool {
		return m.Label == series.MeasurementLabel && slices.Contains(m.OneOf, EpisodeMeasurement)
	})
}

// ListedNames returns all that the selector's series may have, or nil if it does not list them.
func (sel Selector) ListedNames() []string {
	for _, m := range sel {
		if m.Label == series.NameLabel && m.OneOf != nil {
			return m.OneOf
		}
	}
	return nil
}

// and narrows a valid selector by some terms.
func and(text string, terms ...string) string {
	return "{" + strings.Join(slices.DeleteFunc(append([]string{termsOf(text)}, terms...), func(t string) bool { return t == "" }), ",") + "}"
}

func nameTerm(operator string, names []string) string {
	quoted := make([]string, len(names))
	for i, name := range names {
		quoted[i] = regexp.QuoteMeta(name)
	}
	return series.NameLabel + operator + series.Quote(strings.Join(quoted, "|"))
}

// Named returns selectors for those series of a valid one that have one of some names.
func Named(text string, names []string) (all []string) {
	for some := range slices.Chunk(names, namesInSelector) {
		all = append(all, and(text, nameTerm("=~", some)))
	}
	return all
}

// WithoutEpisodes returns a selector for the other series of a valid one.
func WithoutEpisodes(text string) string { return and(text, noEpisodes) }

// OnlyEpisodes returns a selector for the episodes of a valid one.
func OnlyEpisodes(text string) string { return and(text, onlyEpisodes) }

// EpisodesBut returns a selector for the episodes of a valid one that have none of some names.
func EpisodesBut(text string, names []string) string {
	return and(text, onlyEpisodes, nameTerm("!~", names))
}

// source is the episodes of the devices that some selectors of a Set pick.
type source struct {
	terms  string
	labels Selector   // of those
	fields []Selector // each picks names that the set has on all such devices
}

// findSources returns nil if the set has the source of each episode that it picks, as it tests nothing in which they differ.
func (set *Set) findSources() []source {
	differs := func(m Matcher) bool {
		return m.Label == series.NameLabel || m.Label == series.MeasurementLabel || m.Label == SourceLabel
	}
	if !slices.ContainsFunc(slices.Concat(set.selectors...), differs) {
		return nil
	}
	all := []source{}
	for i, text := range set.texts {
		parsed, _ := matchersOf(text) // it is valid
		terms := []string{onlyEpisodes}
		for _, m := range parsed {
			switch m.Name {
			case series.NameLabel, SourceLabel:
			case series.MeasurementLabel:
				terms = append(terms, SourceLabel+m.Type.String()+series.Quote(m.Value))
			default:
				terms = append(terms, series.QuoteLabel(m.Name)+m.Type.String()+series.Quote(m.Value))
			}
		}
		s := source{terms: strings.Join(terms, ",")}
		labels, err := Parse("{" + s.terms + "}")
		if err == nil && set.selectors[i].Allows(SourceLabel, "") { // a device with that label has no episodes
			s.labels, s.fields = labels, set.selectors[i:i+1:i+1]
			all = append(all, s)
		}
	}
	for i := range all {
		for k := range all {
			if k != i && all[i].labels.implies(all[k].labels) {
				all[i].fields = append(all[i].fields, all[k].fields[0])
			}
		}
	}
	seen := map[string]bool{}
	return slices.DeleteFunc(all, func(s source) bool {
		isRepeat := seen[s.terms]
		seen[s.terms] = true
		return isRepeat
	})
}

func (s *source) hasAllFields() bool {
	return slices.ContainsFunc(s.fields, func(sel Selector) bool { return !sel.HasName() })
}

func (s *source) hasFieldsOf(a Alert) bool {
	return a.Fields != nil && !slices.ContainsFunc(a.Fields, func(field string) bool {
		return !slices.ContainsFunc(s.fields, func(sel Selector) bool { return sel.Allows(series.NameLabel, field) })
	})
}

// Reads reports whether the set has a series, and for episodes also all that they were worked out from.
func (set *Set) Reads(s series.Series, alerts []Alert) bool {
	if !set.Has(s) {
		return false
	}
	if s.ValueOf(series.MeasurementLabel) != EpisodeMeasurement || set.sources() == nil {
		return true
	}
	at := slices.IndexFunc(alerts, func(a Alert) bool { return a.Name == series.Field(s.Name) })
	return slices.ContainsFunc(set.sources(), func(from source) bool {
		return from.labels.Matches(s) && (from.hasAllFields() || at >= 0 && from.hasFieldsOf(alerts[at]))
	})
}

// NarrowReads is Narrow for the series that the set Reads.
func (set *Set) NarrowReads(texts []string, alerts []Alert) (narrowed []string, _ error) {
	texts, err := set.Narrow(texts)
	if err != nil {
		return nil, err
	}
	var budget Budget
	for _, text := range texts {
		sel, err := Parse(text)
		if err != nil {
			return nil, err
		}
		if !sel.MayPickEpisodes() || set.sources() == nil {
			narrowed = append(narrowed, text)
			continue
		}
		before := len(narrowed)
		narrowed = append(narrowed, WithoutEpisodes(text))
		for _, from := range set.sources() {
			narrowed = append(narrowed, from.narrow(text, sel, alerts)...)
		}
		if err := budget.AddSelectors(narrowed[before:]...); err != nil {
			return nil, err
		}
	}
	return narrowed, nil
}

func (s *source) narrow(text string, sel Selector, alerts []Alert) []string {
	if sel.excludes(s.labels) || s.labels.excludes(sel) {
		return nil
	}
	if s.hasAllFields() {
		return []string{and(text, s.terms)}
	}
	var names []string
	for _, a := range alerts {
		if sel.Allows(series.NameLabel, a.Name) && s.hasFieldsOf(a) {
			names = append(names, a.Name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	return Named(and(text, s.terms), names)
}
