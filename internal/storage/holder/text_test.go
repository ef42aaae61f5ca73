package holder

import (
	"encoding/hex"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/cluster"
)

const textFilePoints = 1 << 17

// textLoad is devices of two series: records of 400 random digits, and then a number.
type textLoad struct {
	devices, records, seals int
	filePoints              int // of the seals
}

func record(series uint32, t int64) string {
	noise := make([]byte, 200)
	_, _ = rand.NewChaCha8([32]byte{byte(series), byte(series >> 8), byte(t), byte(t >> 8), byte(t >> 16)}).Read(noise) // it cannot fail
	return hex.EncodeToString(noise)
}

// merge seals the load, and merges it all.
func (l textLoad) merge(t *testing.T, c *testCluster, format int) []manifest.Built {
	holders := []cluster.NodeID{1, 2}
	merge := &manifest.Merge{Job: 100, Holders: holders, Copies: 2, MaxPoints: textFilePoints, Format: format, Gainless: true, Series: make([]manifest.MergeSeries, 2*l.devices)}
	for seal := range l.seals {
		w := c.stores[4].NewWriter(Job{Index: uint64(1 + seal), Copies: 2, MaxPoints: l.filePoints, Format: format, Holders: func(cluster.Span) []cluster.NodeID { return holders }})
		times, values := ramp(int64(seal*l.records), 1, l.records)
		for series := uint32(0); int(series) < 2*l.devices; series += 2 {
			var records []string
			for _, at := range times {
				records = append(records, record(series, at))
			}
			if w.AddText(t.Context(), cluster.OneWindow(0), false, series, times, records) != nil || w.Add(t.Context(), cluster.OneWindow(0), series+1, times, values) != nil {
				t.Fatal("the points were not added")
			}
		}
		sealed, err := w.Close(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		for _, f := range sealed {
			for _, run := range f.Runs {
				for id := range run.EachSeries {
					merge.Series[id] = manifest.MergeSeries{Series: id, Files: append(merge.Series[id].Files, len(merge.Inputs))}
				}
			}
			merge.Inputs = append(merge.Inputs, f.Ref)
		}
	}
	merged, err := c.stores[1].Merge(t.Context(), merge)
	if err != nil {
		t.Fatal(err)
	}
	return merged
}

// countRecords fails at a wrong one.
func countRecords(t *testing.T, s *Store, f manifest.Built) (count int) {
	err := s.Read(t.Context(), []cluster.FileRef{f.Ref}, func(files []*slice.File) error {
		for k := range files[0].Len() {
			run, err := files[0].RunAt(k)
			if err == nil && run.IsText() {
				err = run.EachText(0, math.MaxInt64, nil, nil, func(at int64, _ float64, s string) {
					if count++; s != record(run.ID(), at) {
						t.Fatalf("series %d has a wrong record at %d", run.ID(), at)
					}
				})
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return count
}

// A file is built in memory, so its bound is also that of a merge's memory.
func TestAMergeKeepsFilesOfTextToTheirSize(t *testing.T) {
	const mostBytes = 2*8*textFilePoints + textStepPoints*250
	for name, l := range map[string]textLoad{
		"copied":          {devices: 60, records: 500, seals: 1, filePoints: textFilePoints},
		"recoded":         {devices: 60, records: 250, seals: 2, filePoints: textFilePoints},
		"one run too big": {devices: 1, records: 30_000, seals: 1, filePoints: 1 << 30},
	} {
		t.Run(name, func(t *testing.T) {
			c, count := newTestCluster(t), 0
			merged := l.merge(t, c, slice.Version5)
			for _, f := range merged {
				if count += countRecords(t, c.stores[1], f); f.Ref.Size > mostBytes {
					t.Errorf("a file has %d bytes, and the most is %d", f.Ref.Size, mostBytes)
				}
			}
			if count != l.devices*l.records*l.seals || len(merged) > 16 {
				t.Errorf("%d files have %d records", len(merged), count)
			}
		})
	}
}

// Holders of different releases must agree on a merge. These are the files that release 0.7.0 makes.
func TestFilesOfTextOfVersion4EndWhereTheyDid(t *testing.T) {
	var sums []uint64
	for seals := 1; seals <= 2; seals++ {
		for _, f := range (textLoad{devices: 3, records: 5000, seals: seals, filePoints: textFilePoints}).merge(t, newTestCluster(t), slice.Version4) {
			sums = append(sums, f.Ref.Checksum)
		}
	}
	if want := []uint64{0xddf93c7e4792afa1, 0xecbdd8a8bd32fce1, 0xbb40abc1a34b6a40, 0x173cdfabfb31fa45, 0xf258ce4d90a1ba84, 0xa388478ac4956c9a}; !slices.Equal(sums, want) {
		t.Errorf("the files have the checksums %#v", sums)
	}
}
