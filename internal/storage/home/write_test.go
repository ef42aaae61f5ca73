package home

import (
	"math"
	"testing"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/model/series"
)

func TestAPartInTooManyWindowsIsNotBulk(t *testing.T) {
	var b batch.Builder
	device := series.NewDevice(map[string]string{"turbine": "T7"})
	b.AddColumn(device, "a", []int64{math.MinInt64, -1, 0, 9}, make([]float64, 4), 1)
	b.AddColumn(device, "b", []int64{math.MinInt64, -1, 0, 9}, make([]float64, 4), 5)
	b.AddColumn(device, "c", []int64{5, math.MaxInt64}, make([]float64, 2), 9)
	part := b.Split(1)[0].Data
	if begin := beginBulk(part, 10, 4); begin == nil || len(begin.Define) != 3 {
		t.Errorf("with room for its 4 windows: got %+v, want 3 series", begin)
	}
	if begin := beginBulk(part, 10, 3); begin != nil {
		t.Errorf("with room for 3 windows: got %+v, want nil", begin)
	}
}

func TestFilesInTheMakingFitASmallNode(t *testing.T) {
	const memory = 512 << 20
	const merges, bytesPerPoint = 2, 20 // of random values, while their buffer grows
	tuning := Tuning{}.withDefaults(memory/4, 64)
	// One series alone may fill a file twice over.
	if got := merges * 2 * tuning.FilePoints * bytesPerPoint; got > memory/3 || tuning.BulkJobs > 2 {
		t.Errorf("merges may take %d MiB, beside %d bulk jobs", got>>20, tuning.BulkJobs)
	}
}
