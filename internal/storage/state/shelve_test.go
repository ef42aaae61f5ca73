package state

import (
	"errors"
	"math"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/shardline/shardline/internal/format/batch"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
)

// shelvedFleet returns a group whose devices each have one series, with a point in one shelved slice.
func shelvedFleet(t *testing.T, devices int) replayed {
	r := replayed{New(0), t}
	r.do(&Write{ID: WriteID{Low: 1}}, fleetPart(devices, 1, 5).Data)
	r.sealAs(manifest.RunInfo{Count: 1, First: 5, Last: 5, More: uint32(devices - 1)})
	r.shelveAll()
	return r
}

func (r replayed) sealAs(run manifest.RunInfo) {
	r.do(&Begin{}, nil)
	r.do(&Seal{Job: r.Applied, Files: []manifest.Built{{Ref: cluster.FileRef{ID: cluster.FileID{Job: r.Applied}}, Runs: []manifest.RunInfo{run}}}}, nil)
}

func fetchFrom(m *Manifest) Fetch {
	return func(wanted []Shelved) (tables []*Table, _ error) {
		for _, one := range wanted {
			tables = append(tables, m.Table(one.Slice))
		}
		return tables, nil
	}
}

func (r replayed) shelveAll() {
	var ids []cluster.FileID
	for _, f := range r.FilesOf(cluster.SliceFile) {
		ids = append(ids, f.Ref.ID)
	}
	m, _, err := r.NewManifest(ids)
	r.want("a manifest can be made", err == nil)
	r.Fetch = fetchFrom(m)
	r.do(&Begin{}, nil)
	ref := cluster.FileRef{ID: cluster.FileID{Job: r.Applied, Seq: cluster.FirstManifestSeq}}
	r.do(&Shelve{Job: r.Applied, Shelves: []Shelf{{Ref: ref, Slices: ids}}}, nil)
}

func TestASeriesWithShelvedPointsIsNotForgotten(t *testing.T) {
	r := replayed{New(0), t}
	r.do(&Begin{Define: testSeries[:1]}, nil)
	early, err := r.PlanForget([]uint32{0})
	r.want("an empty series may go", err == nil && len(early.Series) == 1)
	var b batch.Builder
	b.AddColumn(testSeries[0].Device, testSeries[0].Name, []int64{5}, []float64{1}, 1)
	r.do(&Write{}, b.Split(1)[0].Data)
	r.sealAs(manifest.RunInfo{Count: 1, First: 5, Last: 5})
	r.shelveAll()
	r.do(early, nil)
	r.want("an entry from before its points is void", r.SeriesCount() == 1)

	r.do(&Tidy{Abandoned: r.OpenJobs()}, nil)
	vacant, _ := r.Vacancies()
	late, err := r.PlanForget(vacant)
	r.want("the manifest has it", err == nil && len(vacant) == 1 && len(late.Series) == 0)
	vacant, leaving := r.Vacancies()
	r.want("it is not looked for again", len(vacant)+leaving == 0)
}

func TestShelvedPointsClashWithABackupsFiles(t *testing.T) {
	r := shelvedFleet(t, 2)
	r.do(&Begin{}, nil)
	file := manifest.Built{Ref: cluster.FileRef{ID: cluster.FileID{Job: r.Applied}}, Runs: []manifest.RunInfo{{Count: 2, First: 0, Last: 9}}}
	r.want("the file is refused", r.do(&Adopt{Run: 1, Step: 1, Job: r.Applied, Files: []manifest.Built{file}}, nil).Clash)
}

func TestShelvedFloatsKeepTheirType(t *testing.T) {
	r := shelvedFleet(t, 1)
	r.want("an integer does not change it", !r.changesType(r.index.series[0], series.Integer, false))
	r.do(&Delete{Series: []uint32{0}, Sealed: []int64{1}, Checked: r.Applied, First: math.MinInt64, Last: math.MaxInt64}, nil)
	r.want("until they are deleted", r.changesType(r.index.series[0], series.Integer, false))
}

func TestARangeWithAllShelvedFloatsTakesTheirType(t *testing.T) {
	r := replayed{New(0), t}
	r.do(&Begin{Define: testSeries[:2]}, nil)
	runs := []manifest.RunInfo{{Count: 1, First: 5, Last: 5}, {Series: 1, Count: 2, First: 0, Last: 9}}
	file := manifest.Built{Ref: cluster.FileRef{ID: cluster.FileID{Job: r.Applied}}, Runs: runs}
	r.do(&Bulk{Job: r.Applied, Checked: r.Applied, Files: []manifest.Built{file}}, nil)
	r.shelveAll()
	var b batch.Builder
	b.AddTyped(testSeries[0], series.Integer, []int64{20}, []float64{9}, 1)
	part := b.Split(1)[0].Data
	lookUp := func() *Lookups {
		l, err := r.Lookups(part, nil)
		r.want("the series is in doubt", err == nil && len(l.MayBeEmptied) == 1)
		return l
	}
	census := func() *Emptied {
		c, err := r.TakeCensus(lookUp().MayBeEmptied, nil)
		r.want("the manifest is read", err == nil)
		return c.Finish(NewTally(c.Hollow, math.MaxInt64).Finish(nil))
	}
	early := lookUp().Write(WriteID{Low: 1}, nil)
	r.want("a shelved point counts", len(census().Series) == 0)
	deleted := r.do(&Delete{Series: []uint32{0}, Sealed: []int64{1}, Checked: r.Applied, Newest: 1, First: 4, Last: 6}, nil)
	r.want("the delete applies", !deleted.Stale)
	r.want("a write that was checked before it is stale", r.do(early, part).Stale)
	emptied := census()
	r.do(emptied, nil)
	r.want("a later one is not", !r.do(&Write{ID: WriteID{Low: 1}, Checked: emptied.Checked, Typed: true}, part).Stale)
	r.want("the series is an integer", r.index.byID(0).kind == series.Integer)

	b.Reset()
	b.AddTyped(testSeries[0], series.Float, []int64{30}, []float64{1.5}, 1)
	r.do(&Write{ID: WriteID{Low: 2}, Checked: r.Applied}, b.Split(1)[0].Data)
	for _, step := range []func(){func() {}, func() { r.sealAs(manifest.RunInfo{Count: 2, First: 20, Last: 30}) }, r.shelveAll} {
		step()
		r.do(emptied, nil)
		r.want("a later float counts wherever it lies", r.index.byID(0).kind == series.Float)
	}
}

func TestBothHalvesOfASplitReadAndRewriteShelvedSlices(t *testing.T) {
	const devices = 12
	parent := shelvedFleet(t, devices)
	child := parent.split()
	child.Fetch = parent.Fetch
	shown := 0
	for _, half := range []replayed{parent, child} {
		reading, _, err := half.Read(half.Applied, &Selection{Selectors: []selector.Selector{{}}, First: math.MinInt64, Last: math.MaxInt64})
		half.want("it can be read", err == nil)
		for _, v := range reading.Views {
			half.want("a series is its own", cluster.HomeOf(v.Series.Device, 2) == half.group && len(v.Runs) == 1 && v.Runs[0].File.ID.Group == half.group)
		}
		files, err := half.LiveFiles(cluster.OneWindow(0))
		half.want("it waits for a rewrite", err == nil && files[0].Holed && half.KeepsForeignRuns())
		half.want("its manifest has its name", half.FilesOf(cluster.ManifestFile)[0].Ref.ID.Group == half.group)
		shown += len(reading.Views)
	}
	parent.want("each series is in one", shown == devices)
}

func TestAnHeirTakesOnlyItsOwnGroupsCopy(t *testing.T) {
	r := shelvedFleet(t, 3)
	data, index := r.EncodeCopy(7)
	_, _, _, otherCluster := Inherit(data, 8, 0)
	_, _, _, otherGroup := Inherit(data, 7, 1)
	r.want("others are refused", otherCluster != nil && otherGroup != nil)
	snapshot, _, at, err := Inherit(data, 7, 0)
	heir := New(0)
	r.want("its own is taken", err == nil && at == index && heir.Restore(at, snapshot) == nil && heir.SealedPoints() == 3)
}

// The files in testdata are those of shelvedFleet(3) as release 0.6.0 wrote them, for cluster 7.
func TestAStoredCopyAndItsManifestCanBeRead(t *testing.T) {
	copied, copyErr := os.ReadFile("testdata/0.6.0/copy")
	listed, listErr := os.ReadFile("testdata/0.6.0/manifest")
	m, decodeErr := DecodeManifest(listed)
	snapshot, _, index, inheritErr := Inherit(copied, 7, 0)
	heir := replayed{New(0), t}
	if err := errors.Join(copyErr, listErr, decodeErr, inheritErr, heir.Restore(index, snapshot)); err != nil {
		t.Fatal(err)
	}
	heir.Fetch = fetchFrom(m)
	reading, _, err := heir.Read(index, &Selection{Selectors: []selector.Selector{{}}, First: math.MinInt64, Last: math.MaxInt64})
	heir.want("it has the series", err == nil && len(reading.Views) == 3)
	for _, v := range reading.Views {
		heir.want("each has its run", len(v.Runs) == 1 && v.Runs[0] == Run{v.Runs[0].File, 5, 5, 1})
	}
}

// BenchmarkRead plans 60 series of a group of 9,000, whose runs have their own times.
func BenchmarkRead(b *testing.B) {
	const devices, fields, windows, recent = 150, 60, 1044, 13
	r, random := New(0), rand.New(rand.NewPCG(1, 1))
	r.Apply(1, 1, Encode(&Write{}, fleetPart(devices, fields, windows<<32).Data))
	var old []cluster.FileID
	for window := range int64(windows) {
		built := manifest.Built{Ref: cluster.FileRef{ID: cluster.FileID{Seq: uint32(window)}}, Window: window}
		for id := range uint32(devices * fields) {
			first := window<<32 + random.Int64N(1<<31)
			built.Runs = append(built.Runs, manifest.RunInfo{Series: id, Count: 2, First: first, Last: first + random.Int64N(1<<31)})
		}
		if r.addFiles([]manifest.Built{built}, Lifetime{}); window < windows-recent {
			old = append(old, built.Ref.ID)
		}
	}
	sel := Selection{Last: math.MaxInt64, Arena: new(Arena)}
	for id := range uint32(fields) {
		sel.IDs = append(sel.IDs, 4000+id)
	}
	read := func(name string, first int64) {
		b.Run(name, func(b *testing.B) {
			for sel.First = first; b.Loop(); {
				if _, _, err := r.Read(r.Applied, &sel); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
	read("recent", (windows-recent)<<32)
	read("all", 0)
	m, _, _ := r.NewManifest(old)
	r.Fetch = fetchFrom(m)
	r.Apply(2, 1, Encode(&Begin{}, nil))
	r.Apply(3, 1, Encode(&Shelve{Job: 2, Shelves: []Shelf{{Ref: cluster.FileRef{ID: cluster.FileID{Job: 2, Seq: cluster.FirstManifestSeq}}, Slices: old}}}, nil))
	read("recent, the rest shelved", (windows-recent)<<32)
	read("all, shelved", 0)
}
