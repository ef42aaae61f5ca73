package raftlog

import (
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
)

func TestOnlyTheEndOfADamagedLogSaysThatItWasAlone(t *testing.T) {
	for _, last := range [][]cluster.NodeID{{1}, {2}, {1, 2, 3}} {
		l, _, _ := soleVoter(t, 1)
		l, _ = open(t, l.cfg)
		header := l.valid
		for _, voters := range [][]cluster.NodeID{{1}, last, last} {
			check(t, l.Write([]Update{{State: &State{Members: Members{Voters: voters}}}}))
		}
		check(t, l.Close())
		path := l.segmentPath(l.last)
		data := must(readFile(l.cfg.FS, path))
		endsAlone := func(data []byte) bool {
			file := must(l.cfg.FS.Create(path, ""))
			must(file.Write(data))
			check(t, file.Close())
			return EndsAlone(l.cfg)
		}
		for at := range data {
			data[at] ^= 1
			if got, want := endsAlone(append([]byte{}, data...)), len(last) == 1 && last[0] == 1; got != want {
				t.Errorf("with the voters %v and byte %d damaged, got %t", last, at, got)
			}
			data[at] ^= 1
		}
		for size := range header {
			if endsAlone(append([]byte{}, data[:size]...)) {
				t.Errorf("it went by %d bytes of a header", size)
			}
		}
	}
}
