package rules

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/api/influxql"
	"github.com/shardline/shardline/internal/model/access"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
)

// program is a rule that is ready to run. It never changes.
type program struct {
	rule.Rule
	spec    rule.Spec
	caller  *access.Caller
	reads   []string       // selectors, within the owner's scope
	derived *chart.Derived // of an alert's condition
	fields  []string       // which that names
	// patient is the condition with the limit of each input's hold spelled out. It is nil below cluster.Version8.
	patient *chart.Derived
	err     error // why it cannot run
}

func derivedOf(a *rule.Alert) (*chart.Derived, error) {
	formulas := influxql.Formulas{Holds: a.Holds}
	expr, err := formulas.Compile(a.When)
	if err != nil {
		return nil, err
	}
	if len(formulas.Inputs) == 0 {
		return nil, errors.New("it names no field")
	}
	for _, name := range slices.Sorted(maps.Keys(a.Holds)) {
		if !formulas.Names(name) {
			return nil, fmt.Errorf("it does not name %.64q, which holds has", name)
		}
	}
	var budget selector.Budget
	for _, in := range formulas.Inputs {
		if in.Text.Op == "=~" && err == nil {
			err = budget.AddSearch(in.Text.Operand)
		}
	}
	return &chart.Derived{Name: "condition", Devices: a.Devices, Inputs: formulas.Inputs, Expr: expr, Hold: a.Hold}, err
}

// compile takes the holds of fields from the cluster's metadata. Each rule begins anew at cluster.Version8.
func compile(r *rule.Rule, t *cluster.Topology) *program {
	p := &program{Rule: *r, spec: rule.Spec{Name: r.Name, Silence: r.Alert.IsSilence()}}
	p.err = p.findReads()
	holds := make([]int64, len(p.fields))
	for i, name := range p.fields {
		holds[i] = t.Metadata.Field(name).Hold
	}
	meaning, _ := json.Marshal([]any{r.Alert, r.Store, p.reads, r.Changed, holds})
	if t.Has(cluster.Version8) {
		meaning, p.spec.Writes = append(meaning, byte(cluster.Version8)), &rule.Output{Into: rule.EpisodeMeasurement}
		if s := r.Store; s != nil {
			p.spec.Writes = &rule.Output{Measurement: s.Measurement, Into: s.Into, Functions: s.Functions}
		}
		p.spec.SkipsResults, p.patient = skipsResults(r.Alert), withHolds(p.derived, t.Metadata)
	}
	p.spec.ID = xxhash.Sum64(meaning)
	return p
}

func (p *program) findReads() (err error) {
	if p.caller, err = p.Owner.Caller(); err != nil {
		return err
	}
	switch {
	case p.Store != nil:
		p.reads, p.spec.Every = p.Store.Series, p.Store.Every
	case p.Alert.IsSilence():
		p.reads = []string{p.Alert.Series}
	default:
		if p.derived, err = derivedOf(p.Alert); err != nil {
			return err
		}
		for _, in := range p.derived.Inputs {
			p.fields = append(p.fields, series.Field(in.Field))
		}
		p.fields = slices.Compact(slices.Sorted(slices.Values(p.fields)))
		text, err := selector.Fields(p.Alert.Devices, p.fields)
		if p.reads = []string{text}; err != nil {
			return err
		}
	}
	if p.caller.Readable != nil {
		if p.reads, err = p.caller.Readable.Narrow(p.reads); err != nil {
			return err
		}
	}
	all, err := selector.ParseAll(p.reads)
	noEpisodes := selector.Condition{Label: series.MeasurementLabel, Negated: true, Values: []string{rule.EpisodeMeasurement}}
	for _, sel := range all {
		p.spec.Reads = append(p.spec.Reads, append(sel.Conditions(), noEpisodes))
	}
	return err
}

func labelsOf(device series.Device) map[string]string { return maps.Collect(series.Labels(device)) }

// movedTo returns a device with another measurement.
func movedTo(measurement string, device series.Device) series.Device {
	labels := labelsOf(device)
	labels[series.MeasurementLabel] = measurement
	return series.NewDevice(labels)
}

// episodesOf returns the series of a rule's episodes on a device. It may be past the limits of a series.
func episodesOf(name string, device series.Device) series.Series {
	labels := labelsOf(device)
	labels[rule.SourceLabel], labels[series.MeasurementLabel] = labels[series.MeasurementLabel], rule.EpisodeMeasurement
	return series.Series{Name: name, Device: series.NewDevice(labels)}
}

// outputs returns selectors of all that statistics may write, if they read some others.
func outputs(s *rule.Store, reads []string) (all []string, _ error) {
	var suffixes []string
	for _, f := range s.Functions {
		suffixes = append(suffixes, "_"+f)
	}
	for _, text := range reads {
		moved, err := selector.Moved(text, s.Into, suffixes)
		if err != nil {
			return nil, err
		}
		all = append(all, moved)
	}
	return all, nil
}
