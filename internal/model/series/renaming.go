package series

import (
	"errors"
	"maps"
	"strings"
)

// Renaming gives series another name or other labels.
type Renaming struct {
	Name   string            // empty keeps each series' own
	Labels map[string]string // an empty value removes the label
}

// Apply returns the new series, which is of the same kind.
func (r Renaming) Apply(from Series) (Series, error) {
	labels := maps.Collect(Labels(from.Device))
	maps.Copy(labels, r.Labels)
	var raw []RawLabel
	for name, value := range labels {
		if value != "" {
			raw = append(raw, RawLabel{Name: []byte(name), Value: []byte(value)})
		}
	}
	device, err := AppendDevice(nil, raw)
	to := Series{Name: from.Name, Device: Device(device)}
	if r.Name != "" {
		to.Name = r.Name + strings.TrimPrefix(from.Name, Field(from.Name))
	}
	return to, errors.Join(err, CheckName([]byte(Field(to.Name))))
}
