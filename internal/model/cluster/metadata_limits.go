package cluster

import (
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/shardline/shardline/internal/model/series"
)

// Limits of the metadata.
const (
	MaxFields       = 10_000
	MaxFieldsBytes  = 512 << 10 // of all their names and units
	MaxUnitBytes    = 64
	MaxDeviceLabels = 64
	MaxLabelBytes   = 256 // of one of those
)

// Check fails unless the cluster may be told this of a field.
func (f Field) Check() error {
	if err := series.CheckName([]byte(f.Name)); err != nil {
		return Errorf(BadRequest, "name: %v", err)
	}
	switch {
	case f.Hold < 0:
		return Errorf(BadRequest, "hold: it is negative")
	case len(f.Unit) > MaxUnitBytes:
		return Errorf(BadRequest, "unit: it has %d bytes, and the limit is %d", len(f.Unit), MaxUnitBytes)
	case !utf8.ValidString(f.Unit) || strings.ContainsFunc(f.Unit, unicode.IsControl):
		return Errorf(BadRequest, "unit: %q is not one line of UTF-8 text", f.Unit)
	}
	return nil
}

// CheckDeviceLabel fails unless a label may name devices.
func CheckDeviceLabel(label string) error {
	switch {
	case strings.TrimSpace(label) == "":
		return Errorf(BadRequest, "label: it is blank")
	case len(label) > MaxLabelBytes:
		return Errorf(BadRequest, "label: it has %d bytes, and the limit is %d", len(label), MaxLabelBytes)
	case !utf8.ValidString(label):
		return Errorf(BadRequest, "label: %q is not UTF-8", label)
	case label == series.NameLabel:
		return Errorf(BadRequest, "label: %s names fields, not devices", label)
	}
	return nil
}

// CheckMetadataSize fails if the fields or the labels are too many.
func CheckMetadataSize(fields []Field, deviceLabels []string) error {
	switch bytes := textBytes(fields); {
	case len(fields) > MaxFields:
		return Errorf(BadRequest, "%d fields would have a hold or a unit, and the limit is %d", len(fields), MaxFields)
	case bytes > MaxFieldsBytes:
		return Errorf(BadRequest, "the fields' names and units would have %d bytes, and the limit is %d", bytes, MaxFieldsBytes)
	case len(deviceLabels) > MaxDeviceLabels:
		return Errorf(BadRequest, "%d labels would name devices, and the limit is %d", len(deviceLabels), MaxDeviceLabels)
	}
	return nil
}
