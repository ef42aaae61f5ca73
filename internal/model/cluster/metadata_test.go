package cluster

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// plainMetadata is the model: a whole copy for each revision.
type plainMetadata struct {
	fields map[string]Field
	labels []string
}

func (p plainMetadata) equals(m *Metadata) bool {
	var fields []Field
	for _, name := range slices.Sorted(maps.Keys(p.fields)) {
		fields = append(fields, p.fields[name])
	}
	return slices.Equal(fields, m.AllFields()) && slices.Equal(p.labels, m.LabelsOfDevices())
}

func TestEachRevisionOfTheMetadataReadsAsItWas(t *testing.T) {
	for seed := range uint64(20) {
		rng, topo := rand.New(rand.NewPCG(seed, 0)), &Topology{Version: 1}
		now := plainMetadata{map[string]Field{}, defaultDeviceLabels}
		model := map[uint64]plainMetadata{0: now}
		for range 40 {
			topo = topo.Next()
			for range rng.IntN(3) { // several edits may share a version
				now.fields = maps.Clone(now.fields)
				var changed []Field
				for range rng.IntN(3) {
					f := Field{Name: fmt.Sprint("f", rng.IntN(4)), Hold: int64(rng.IntN(2)), Unit: []string{"", "kW"}[rng.IntN(2)]}
					changed, now.fields[f.Name] = append(changed, f), f
					if f.Hold == 0 && f.Unit == "" {
						delete(now.fields, f.Name)
					}
				}
				if rng.IntN(4) == 0 {
					now.labels = []string{"a", "b"}[:rng.IntN(3)]
				}
				topo.SetMetadata(WithFields(topo.Metadata.AllFields(), changed), now.labels)
			}
			var err error
			if topo, err = DecodeTopology(topo.Encode()); err != nil {
				t.Fatal(err)
			}
			model[topo.Metadata.RevisionNumber()] = now
			for revision := range topo.Version + 2 {
				want, exists := model[revision]
				if got, known := topo.Metadata.At(revision); known != exists || known && !want.equals(got) {
					t.Fatalf("seed %d: revision %d is %+v (%t), want %+v (%t)", seed, revision, got, known, want, exists)
				}
			}
		}
	}
}

func TestThePastOfTheMetadataIsBounded(t *testing.T) {
	const changes, leastKept = 5000, 2000
	topo := &Topology{}
	for i := range int64(changes) {
		topo = topo.Next()
		topo.SetMetadata([]Field{{Name: "gearbox_bearing_temp", Hold: i + 1, Unit: "°C"}}, defaultDeviceLabels)
	}
	if then, known := topo.Metadata.At(changes - leastKept); !known || then.Fields[0].Hold != changes-leastKept {
		t.Errorf("a recent revision is %+v", then)
	}
	if _, known := topo.Metadata.At(1); known || len(topo.Encode()) > 2*maxPastBytes {
		t.Errorf("the first revision is kept, or the topology has %d bytes", len(topo.Encode()))
	}
	var many []Field
	for i := range MaxFields {
		many = append(many, Field{Name: fmt.Sprintf("f%05d", i), Hold: 1})
	}
	topo = topo.Next()
	topo.SetMetadata(many, defaultDeviceLabels)
	if _, known := topo.Metadata.At(changes); !known {
		t.Error("one large change has pushed out the revision before it")
	}
}

func TestLimitsOfTheMetadata(t *testing.T) {
	long := strings.Repeat("x", 1024)
	for want, err := range map[string]error{
		"no name":            Field{Unit: "kW"}.Check(),
		"not UTF-8":          Field{Name: "power\xfa"}.Check(),
		"the limit is 64":    Field{Name: "power", Unit: long}.Check(),
		"not one line":       Field{Name: "power", Unit: "k\x1b[2JW"}.Check(),
		"it is blank":        CheckDeviceLabel(" "),
		"names fields":       CheckDeviceLabel("__name__"),
		"the limit is 256":   CheckDeviceLabel(long),
		"10001 fields":       CheckMetadataSize(make([]Field, MaxFields+1), nil),
		"names and units":    CheckMetadataSize(slices.Repeat([]Field{{Name: long}}, 513), nil),
		"65 labels would na": CheckMetadataSize(nil, make([]string, MaxDeviceLabels+1)),
	} {
		if !Is(err, BadRequest) || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
