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
	Hold int64 // how long a value holds at most, in nanoseconds; zero if nobody has said
	Unit string
}

// Metadata is what the cluster was told about fields and devices. Nothing infers it from points.
// A nil Metadata is that of a new cluster.
type Metadata struct {
	Fields       []Field  // sorted by name
	DeviceLabels []string // sorted; read it with LabelsOfDevices
}

var defaultDeviceLabels = []string{"asset", "device", "farm", "machine", "meter", "plant", "serial", "site", "turbine"}

// Field returns what is known of the field with that name, which may be only the name.
func (m *Metadata) Field(name string) Field {
	if m != nil {
		if i, found := slices.BinarySearchFunc(m.Fields, name, func(f Field, name string) int { return cmp.Compare(f.Name, name) }); found {
			return m.Fields[i]
		}
	}
	return Field{Name: name}
}

// LabelsOfDevices returns the labels that name devices, sorted. The caller must not change them.
func (m *Metadata) LabelsOfDevices() []string {
	if m == nil {
		return defaultDeviceLabels
	}
	return m.DeviceLabels
}
