package control

import (
	"bytes"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
)

func TestOnlyAWholeNoteOfThisClustersCutIsBelieved(t *testing.T) {
	cut := cluster.Cut{5, 1 << 40, 7}
	note := encodeCutNote(1, cut)
	if got := decodeCutNote(1, append(note, "the end of a longer one"...)); !slices.Equal(got, cut) || decodeCutNote(2, note) != nil {
		t.Errorf("got %v, and for another cluster %v", got, decodeCutNote(2, note))
	}
	for i := range note {
		damaged := slices.Clone(note)
		if damaged[i]++; decodeCutNote(1, damaged) != nil || decodeCutNote(1, note[:i]) != nil {
			t.Errorf("damage at byte %d is not seen", i)
		}
	}
}

func FuzzCutNote(f *testing.F) {
	f.Add(encodeCutNote(1, cluster.Cut{5, 6}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if cut := decodeCutNote(1, data); cut != nil && !bytes.HasPrefix(data, encodeCutNote(1, cut)) {
			t.Fatalf("got %v", cut)
		}
	})
}
