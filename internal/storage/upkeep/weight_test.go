package upkeep

import (
	"math/rand/v2"
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
)

// All the records would fit in one file, if they were numbers.
func TestJobsOfTextAreBoundedByTheirBytes(t *testing.T) {
	const devices, filePoints, seals = 512, 1 << 16, 4
	for _, byDevice := range []bool{false, true} {
		w := newWeek(t, rand.New(rand.NewPCG(1, 1)), devices, filePoints)
		w.pointBytes = 4000
		for seal := range int64(seals) {
			for first := 0; byDevice && first < devices; first += 4 {
				w.add(first, first+4, seal*second, (seal+1)*second)
			}
			if !byDevice {
				w.seal(seal*second, (seal+1)*second)
			}
		}
		w.goQuiet()
		if most := int64(2 * blockFiles * filePoints * 8); w.largest*w.pointBytes > most || w.mostRuns(false) != 1 {
			t.Errorf("a job took %d bytes, and the most is %d; a series has %d runs", w.largest*w.pointBytes, most, w.mostRuns(false))
		}
		if files, _ := w.state.LiveFiles(cluster.OneWindow(0)); int64(len(files)) > 4*w.stored*w.pointBytes/(8*filePoints) {
			t.Errorf("%d files are left", len(files))
		}
	}
}
