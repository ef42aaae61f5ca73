package home

import (
	"testing"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/state"
)

func TestJoinedProbesLookInTheirOwnFiles(t *testing.T) {
	var parts []*state.Lookups
	for _, jobs := range [][]uint64{{1, 2}, {}, {2, 1}, {3, 2}} {
		part := new(state.Lookups)
		for i, job := range jobs {
			part.Files = append(part.Files, cluster.FileRef{ID: cluster.FileID{Job: job}})
			part.Probes = append(part.Probes, manifest.Probe{File: i})
		}
		parts = append(parts, part)
	}
	files, probes, starts := joinProbes(parts)
	if len(files) != 3 || len(probes) != 6 {
		t.Fatalf("got %d files and %d probes, want 3 and 6", len(files), len(probes))
	}
	for i, part := range parts {
		for k, p := range part.Probes {
			if got, want := files[probes[starts[i]+k].File].ID, part.Files[p.File].ID; got != want {
				t.Errorf("probe %d of part %d looks in file %v, want %v", k, i, got, want)
			}
		}
	}
}
