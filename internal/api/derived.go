package api

import (
	"fmt"
	"maps"
	"reflect"
	"slices"

	"github.com/shardline/shardline/internal/api/influxql"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/series"
)

// itemJSON is an object in a request's series: one exact series, or a formula.
type itemJSON struct {
	Name   string            `json:"name"`
	Labels map[string]string `json:"labels"`
	Type   string            `json:"type"`

	Expr    *string           `json:"expr"`
	Devices string            `json:"devices"`
	Where   string            `json:"where"`
	With    map[string]string `json:"with"`
	Hold    scalar            `json:"hold"`
	Holds   map[string]scalar `json:"holds"`
}

// addObject adds an item, which is at some place in the request.
func (l *selectorList) addObject(text []byte, place string) error {
	var item itemJSON
	if err := decodeStrictly(text, &item, place); err != nil {
		return err
	}
	switch {
	case item.Type != "" && (marksByType[item.Type] == "" || item.Expr != nil):
		return badField(place+".type", `it can only be "text", or in an export "stale", and only for a stored series`)
	case item.Expr != nil:
		return l.addDerived(&item, place)
	case item.Devices != "" || item.Where != "" || item.With != nil || item.Hold != "" || item.Holds != nil:
		return badField(place+".expr", "it is missing, and devices, where, with, hold and holds belong to a formula")
	case len(l.scope.Exact) == maxExactSeries:
		return fmt.Errorf("a request may name at most %d series", maxExactSeries)
	}
	s, err := series.New(item.Name, item.Labels)
	s.Name += marksByType[item.Type]
	l.scope.Exact = append(l.scope.Exact, s)
	return err
}

func (l *selectorList) addDerived(item *itemJSON, place string) (err error) {
	switch err := series.CheckName([]byte(item.Name)); {
	case err != nil:
		return badField(place+".name", "%v", err)
	case item.Labels != nil:
		return badField(place+".labels", "a formula's series have the labels of their devices, which devices chooses")
	case item.Devices == "":
		return badField(place+".devices", `it is missing; give a selector of labels, such as {site="north"}`)
	case len(l.scope.Derived) == maxDerived:
		return badField(place, "a request may have at most %d formulas", maxDerived)
	}
	d, formulas := chart.Derived{Name: item.Name, Devices: item.Devices}, influxql.Formulas{With: item.With}
	if formulas.Holds, err = parseHolds(item.Holds, place); err != nil {
		return err
	}
	if d.Expr, err = formulas.Compile(*item.Expr); err != nil {
		return badField(place+".expr", "%v", err)
	}
	if len(formulas.Inputs) == 0 {
		return badField(place+".expr", "it names no series, so it would have no points")
	}
	if item.Where != "" {
		if d.Where, err = formulas.Compile(item.Where); err != nil {
			return badField(place+".where", "%v", err)
		}
	}
	for _, in := range formulas.Inputs {
		if in.Text.Op != "=~" {
			continue
		}
		if err := l.budget.AddSearch(in.Text.Operand); err != nil {
			return badField(place, "%v", err)
		}
	}
	if d.Hold, err = parseHold(item.Hold, place+".hold"); err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(item.Holds)) {
		if !formulas.Names(name) {
			return badField(place+".holds", "neither expr nor where names %.64q", name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(item.With)) {
		if err := l.price(item.With[name], fmt.Sprintf("%s.with.%.64s", place, name)); err != nil {
			return err
		}
	}
	if d.Inputs = formulas.Inputs; !slices.ContainsFunc(l.scope.Derived, func(other chart.Derived) bool { return reflect.DeepEqual(d, other) }) {
		l.scope.Derived = append(l.scope.Derived, d)
	}
	return l.price(item.Devices, place+".devices")
}

func parseHolds(texts map[string]scalar, place string) (holds map[string]int64, err error) {
	holds = map[string]int64{}
	for _, name := range slices.Sorted(maps.Keys(texts)) {
		if holds[name], err = parseHold(texts[name], fmt.Sprintf("%s.holds.%.64s", place, name)); err != nil {
			return nil, err
		}
	}
	return holds, nil
}

// parseHold is parseLength for a hold, which may also be forever.
func parseHold(text scalar, field string) (int64, error) {
	if text == "forever" {
		return cluster.HoldForever, nil
	}
	nanos, err := parseLength(text, field)
	if err != nil {
		return 0, badField(field, "%.32q is not \"forever\", a positive duration such as \"10m\", or a positive integer of nanoseconds", text)
	}
	return nanos, nil
}

// parseLength reads a field that is a positive duration. It returns zero for one that was left out.
func parseLength(text scalar, field string) (int64, error) {
	if text == "" {
		return 0, nil
	}
	nanos, err := parseNanos(text)
	if err != nil {
		return 0, badField(field, "%.32q is not a positive duration such as \"10m\", or a positive integer of nanoseconds", text)
	}
	return nanos, nil
}
