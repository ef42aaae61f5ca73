package holder

import "testing"

func TestOnlySyncsAndTheOldestWriteShowThatADiskWorks(t *testing.T) {
	var s Store
	require := func(when string, waiting bool, progress uint64) {
		t.Helper()
		if w, p := s.Writes(); w != waiting || p != progress {
			t.Errorf("%s: waiting is %v and progress %d, want %v and %d", when, w, p, waiting, progress)
		}
	}
	require("at first", false, 0)
	endOldest := s.writes.begin(false)
	s.writes.begin(false)()
	require("after a write that the cache may have taken", true, 0)
	s.writes.begin(true)()
	require("after a sync", true, 1)
	endOldest()
	require("at last", false, 2)
}
