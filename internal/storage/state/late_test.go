package state

import (
	"testing"

	"github.com/shardline/shardline/internal/format/manifest"
)

// Otherwise a long write costs its files times its points, under the lock. The set here claims times that its file cannot
// have, so that a question about them shows.
func TestAFileIsAskedOnlyAboutTimesInItsSpan(t *testing.T) {
	f := &file{outline: outline{first: 10, last: 20}}
	for within, want := range map[int64]bool{9: true, 10: false, 15: true, 20: false, 21: true} {
		l := Lookups{times: map[*file]*manifest.TimeSet{f: manifest.NewTimeSet([]int64{0, 10, 20, 30})}}
		if got := l.rulesOut(0, f, []int64{0, within, 30}); got != want {
			t.Errorf("with a point at %d, the file is ruled out: %t", within, got)
		}
	}
}

// BenchmarkRulingOutManyFiles is a column of 100,000 points between those of 2,000 files.
func BenchmarkRulingOutManyFiles(b *testing.B) {
	l, column := Lookups{times: map[*file]*manifest.TimeSet{}}, []int64(nil)
	var files []*file
	for first := int64(0); first < 200_000; first += 100 {
		var stored []int64
		for t := first; t < first+100; t += 2 {
			stored, column = append(stored, t), append(column, t+1)
		}
		f := &file{outline: outline{first: first, last: first + 98}}
		files, l.times[f] = append(files, f), manifest.NewTimeSet(stored)
	}
	for b.Loop() {
		clear(l.absent)
		for k, f := range files {
			if !l.rulesOut(k, f, column) {
				b.Fatal("a file is not ruled out")
			}
		}
	}
}
