package cluster

import (
	"cmp"
	"math"
	"slices"
)

// HoldForever is the hold of a field whose values have no limit, and outlast their points' expiry.
const HoldForever int64 = math.MaxInt64

// Field is what the cluster was told about the fields of one name.
type Field struct {
	Name string
	Hold int64  `msg:",omitempty"` // how long a value holds at most, in nanoseconds; zero if nobody has said
	Unit string `msg:",omitempty"`
}

// Metadata is what the cluster was told about fields and devices. Nothing infers it from points.
// A nil Metadata is that of a new cluster. Change it only with Topology.SetMetadata.
type Metadata struct {
	Fields       []Field  // sorted by name
	DeviceLabels []string // sorted; read it with LabelsOfDevices

	Revision uint64         // the version of the topology that made it; read it with RevisionNumber
	Past     []PastRevision // oldest first; see At
}

var defaultDeviceLabels = []string{"asset", "device", "farm", "machine", "meter", "plant", "serial", "site", "turbine"}

// Field returns what is known of the field with that name, which may be only the name.
func (m *Metadata) Field(name string) Field {
	fields := m.AllFields()
	i, found := slices.BinarySearchFunc(fields, name, func(f Field, name string) int { return cmp.Compare(f.Name, name) })
	if !found {
		return Field{Name: name}
	}
	return fields[i]
}

// AllFields returns the fields that have a hold or a unit, sorted by name. The caller must not change them.
func (m *Metadata) AllFields() []Field {
	if m == nil {
		return nil
	}
	return m.Fields
}

// FieldsHeldForever returns the names of the fields whose hold is HoldForever, sorted.
func (m *Metadata) FieldsHeldForever() (names []string) {
	for _, f := range m.AllFields() {
		if f.Hold == HoldForever {
			names = append(names, f.Name)
		}
	}
	return names
}

// LabelsOfDevices returns the labels that name devices, sorted. The caller must not change them.
func (m *Metadata) LabelsOfDevices() []string {
	if m == nil {
		return defaultDeviceLabels
	}
	return m.DeviceLabels
}

// WithFields returns the fields after some have taken the place of those with their names. Of two with one name the later
// counts, and one with neither hold nor unit is left out.
func WithFields(fields, changed []Field) []Field {
	all := slices.Concat(fields, changed)
	slices.Reverse(all)
	slices.SortStableFunc(all, func(a, b Field) int { return cmp.Compare(a.Name, b.Name) })
	all = slices.CompactFunc(all, func(a, b Field) bool { return a.Name == b.Name })
	return slices.DeleteFunc(all, func(f Field) bool { return f == Field{Name: f.Name} })
}
