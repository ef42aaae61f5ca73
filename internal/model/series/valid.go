package series

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"
)

// Limits of a stored series.
const (
	MaxNameBytes   = 1 << 10
	MaxLabels      = 128
	MaxDeviceBytes = 16 << 10 // all label names and values, plus two bytes a label
)

// The labels that a write adds to those of its lines.
const (
	MeasurementLabel = "_measurement"
	DatabaseLabel    = "_db"
	PolicyLabel      = "_rp"
)

// SourceLabels are those three, by which a query's FROM chooses. They are no tags.
var SourceLabels = []string{DatabaseLabel, MeasurementLabel, PolicyLabel}

// CheckName says why a series cannot have this name.
func CheckName(name []byte) error {
	switch {
	case len(name) == 0:
		return errors.New("the series has no name")
	case len(name) > MaxNameBytes:
		return fmt.Errorf("the series name has %d bytes, and the limit is %d", len(name), MaxNameBytes)
	case !utf8.Valid(name):
		return errors.New("the series name is not UTF-8")
	}
	return nil
}

// RawLabel is a label that has not been checked.
type RawLabel struct{ Name, Value []byte }

// AppendDevice checks the labels, which it reorders, and appends their Device to dst.
// A label with an empty value is absent.
func AppendDevice(dst []byte, labels []RawLabel) ([]byte, error) {
	if len(labels) > MaxLabels {
		return dst, fmt.Errorf("the series has more than %d labels", MaxLabels)
	}
	slices.SortFunc(labels, func(a, b RawLabel) int { return bytes.Compare(a.Name, b.Name) })
	start := len(dst)
	for i, l := range labels {
		switch {
		case len(dst)-start+len(l.Name)+len(l.Value)+2 > MaxDeviceBytes:
			return dst[:start], fmt.Errorf("the labels have more than %d bytes", MaxDeviceBytes)
		case len(l.Name) == 0:
			return dst[:start], errors.New("a label has no name")
		case !utf8.Valid(l.Name) || !utf8.Valid(l.Value):
			return dst[:start], errors.New("a label is not UTF-8")
		case string(l.Name) == NameLabel:
			return dst[:start], errors.New("the label name " + NameLabel + " is reserved")
		case i > 0 && bytes.Equal(l.Name, labels[i-1].Name):
			return dst[:start], fmt.Errorf("the label %.64q is given twice", l.Name)
		case len(l.Value) > 0:
			dst = append(append(dst, l.Name...), separator...)
			dst = append(append(dst, l.Value...), separator...)
		}
	}
	return dst, nil
}

// New checks a name and labels, and returns their series.
func New(name string, labels map[string]string) (Series, error) {
	raw := make([]RawLabel, 0, len(labels))
	for n, v := range labels {
		raw = append(raw, RawLabel{[]byte(n), []byte(v)})
	}
	device, err := AppendDevice(nil, raw)
	return Series{Name: name, Device: string(device)}, cmp.Or(CheckName([]byte(name)), err)
}
