package cluster

import "slices"

//msgp:vartuple PastRevision

// maxPastBytes bounds the past revisions of the metadata, which every topology carries.
const maxPastBytes = 128 << 10

// PastRevision is how a revision of the metadata differed from the one after it.
type PastRevision struct {
	Number        uint64
	Fields        []Field // those that changed, as they were
	LabelsChanged bool
	DeviceLabels  []string // as they were, if they changed
}

// RevisionNumber is what a snapshot's token says of its metadata. It is zero until that first changes.
func (m *Metadata) RevisionNumber() uint64 {
	if m == nil {
		return 0
	}
	return m.Revision
}

// At returns the metadata of a revision. It fails if that is forgotten, or was lost in an override.
func (m *Metadata) At(revision uint64) (_ *Metadata, known bool) {
	if revision == m.RevisionNumber() {
		return m, true
	}
	if m == nil {
		return nil, false
	}
	then := &Metadata{Revision: revision, DeviceLabels: m.DeviceLabels}
	var undone []Field
	for _, past := range slices.Backward(m.Past) {
		undone = append(undone, past.Fields...)
		if past.LabelsChanged {
			then.DeviceLabels = past.DeviceLabels
		}
		if past.Number == revision {
			then.Fields = WithFields(m.Fields, undone)
			return then, true
		}
	}
	return nil, false
}

// WithoutPast returns only the present revision.
func (m *Metadata) WithoutPast() *Metadata {
	if m == nil {
		return nil
	}
	return &Metadata{Fields: m.Fields, DeviceLabels: m.DeviceLabels, Revision: m.Revision}
}

// MetadataAt is Metadata.At, but never forgets the revision that a standby shows during a round.
func (t *Topology) MetadataAt(revision uint64) (_ *Metadata, known bool) {
	if round := t.StandbyRound(); round != nil && round.Metadata.RevisionNumber() == revision {
		return round.Metadata, true
	}
	return t.Metadata.At(revision)
}

// SetMetadata gives an unpublished topology sorted fields and labels, as a new revision if they differ from its own.
func (t *Topology) SetMetadata(fields []Field, deviceLabels []string) {
	old, next := t.Metadata, &Metadata{Fields: fields, DeviceLabels: deviceLabels, Revision: t.Version}
	past := PastRevision{Number: old.RevisionNumber()}
	for _, f := range old.AllFields() {
		if next.Field(f.Name) != f {
			past.Fields = append(past.Fields, f)
		}
	}
	for _, f := range fields {
		if unknown := (Field{Name: f.Name}); old.Field(f.Name) == unknown {
			past.Fields = append(past.Fields, unknown)
		}
	}
	if !slices.Equal(old.LabelsOfDevices(), deviceLabels) {
		past.LabelsChanged, past.DeviceLabels = true, old.LabelsOfDevices()
	}
	if len(past.Fields) == 0 && !past.LabelsChanged {
		return
	}
	if old != nil {
		next.Past = latestRevisions(old.Past, maxPastBytes-past.bytes())
	}
	next.Past = append(next.Past, past)
	t.Metadata = next
}

// latestRevisions returns a copy of as many of the latest as fit in so many bytes.
func latestRevisions(past []PastRevision, bytes int) []PastRevision {
	for i := range slices.Backward(past) {
		bytes -= past[i].bytes()
		if bytes < 0 {
			return slices.Clone(past[i+1:])
		}
	}
	return slices.Clone(past)
}

// bytes is about the size of its encoding.
func (p *PastRevision) bytes() int {
	const perRevision, perField = 12, 20
	bytes := perRevision + perField*len(p.Fields) + textBytes(p.Fields)
	for _, label := range p.DeviceLabels {
		bytes += 1 + len(label)
	}
	return bytes
}

func textBytes(fields []Field) (bytes int) {
	for _, f := range fields {
		bytes += len(f.Name) + len(f.Unit)
	}
	return bytes
}
