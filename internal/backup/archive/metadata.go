package archive

import (
	"errors"
	"slices"

	"github.com/shardline/shardline/internal/model/cluster"
)

// Metadata is a cluster.Metadata, as a Backup spells it.
type Metadata struct {
	Fields       []Field  `json:"fields"`
	DeviceLabels []string `json:"device_labels"`
}

// Field is a cluster.Field.
type Field struct {
	Name string `json:"name"`
	Hold int64  `json:"hold_ns,omitempty"`
	Unit string `json:"unit,omitempty"`
}

// MetadataOf returns nil if the cluster has been told nothing that a new one lacks.
func MetadataOf(t *cluster.Topology) *Metadata {
	var ofNewCluster *cluster.Metadata
	m := &Metadata{Fields: []Field{}, DeviceLabels: t.Metadata.LabelsOfDevices()}
	for _, f := range t.Metadata.AllFields() {
		m.Fields = append(m.Fields, Field(f))
	}
	if len(m.Fields) == 0 && slices.Equal(m.DeviceLabels, ofNewCluster.LabelsOfDevices()) {
		return nil
	}
	return m
}

// Told returns what the backup's cluster had been told. It is nil if that is nothing.
func (b *Backup) Told() *cluster.Metadata {
	if b.Metadata == nil {
		return nil
	}
	m := &cluster.Metadata{DeviceLabels: b.Metadata.DeviceLabels}
	for _, f := range b.Metadata.Fields {
		m.Fields = append(m.Fields, cluster.Field(f))
	}
	return m
}

func (b *Backup) checkMetadata() error {
	told := b.Told()
	fields, labels := told.AllFields(), told.LabelsOfDevices()
	if !slices.Equal(fields, cluster.WithFields(nil, fields)) || !slices.IsSorted(labels) {
		return errors.New("its fields or its labels of devices are out of order")
	}
	for _, f := range fields {
		if err := f.Check(); err != nil {
			return err
		}
	}
	return nil
}
