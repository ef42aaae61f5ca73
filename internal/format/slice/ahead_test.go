package slice_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/format/slice/colddisk"
	"github.com/shardline/shardline/internal/format/slice/slicetest"
)

// wideFile has a day of 20 fields with one jittered time.
func wideFile(format int) (data []byte, times []int64) {
	r, b := rand.New(rand.NewPCG(1, 2)), slice.Builder{Format: format}
	times, _ = slicetest.Make(r, "nanojitter", "flat", 86400)
	for id := range uint32(20) {
		_, v := slicetest.Make(r, "regular", "walk", len(times))
		b.Add(id, times, v)
	}
	return b.Finish(), times
}

// readStretch reads the same points of some fields from a cold disk. It returns the bytes, and the reads that were not
// begun ahead.
func readStretch(t *testing.T, format int, fields uint32, i, j int) (bytes, late int) {
	data, want := wideFile(format)
	disk := colddisk.New(data, 512)
	disk.Prompt = true
	f, err := slice.OpenFrom(disk, len(data))
	var reader slice.Reader
	for id := uint32(0); id < fields && err == nil; id++ {
		var run slice.Run
		if run, err = f.Run(id); err != nil {
			break
		}
		reader.Reset(&run)
		reader.ReadAhead(0, i, j)
		begun := disk.Reads
		var times []int64
		if times, _, err = reader.AppendPoints(nil, nil, i, j); !slices.Equal(times, want[i:j]) {
			t.Fatalf("series %d has other times: %v", id, err)
		}
		late += disk.Reads - begun
	}
	if err != nil {
		t.Fatal(err)
	}
	return disk.Bytes, late
}

func TestAClockIsReadOnceAndTogetherWithTheLeaves(t *testing.T) {
	const i, j = 40000, 50000
	old, _ := readStretch(t, slice.Version, 1, i, j)
	if bytes, late := readStretch(t, slice.Version4, 1, i, j); late > 0 || bytes > old*11/10 {
		t.Errorf("one field takes %d bytes against %d, and %d reads came late", bytes, old, late)
	}
	old, _ = readStretch(t, slice.Version, 20, i, j)
	if bytes, late := readStretch(t, slice.Version4, 20, i, j); late > 0 || bytes > old*4/10 {
		t.Errorf("all fields take %d bytes against %d, and %d reads came late", bytes, old, late)
	}
}
