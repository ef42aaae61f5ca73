package state

import (
	"bytes"
	"slices"
	"testing"

	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/model/cluster"
)

// fetch is the state's Fetch. If the world is busy, other jobs go on meanwhile.
func (w *world) fetch(wanted []Shelved) (tables []*Table, _ error) {
	w.fetches++
	for _, one := range wanted {
		m, err := DecodeManifest(w.manifests[one.Manifest.ID])
		if err != nil || m.Table(one.Slice) == nil {
			w.t.Fatalf("manifest %v lacks slice %v: %v", one.Manifest.ID, one.Slice.ID, err)
		}
		tables = append(tables, m.Table(one.Slice))
	}
	if w.busy {
		for range w.rng.IntN(4) {
			w.busy = false
			w.step()
		}
		w.busy = true
	}
	return tables, nil
}

func (w *world) liveFiles(window cluster.Span) []*LiveFile {
	files, err := w.s.LiveFiles(window)
	if err != nil {
		w.t.Fatal(err)
	}
	return files
}

// shelve takes any slices, even new, replaced or shelved ones, as a release may choose them as it likes.
func (w *world) shelve() {
	var ids []cluster.FileID
	for _, f := range w.s.Files() {
		if f.Ref.ID.Kind() == cluster.SliceFile && (w.s.manifest.find(f.Ref.ID).shelf == nil && w.rng.IntN(2) == 0 || w.rng.IntN(30) == 0) {
			ids = append(ids, f.Ref.ID)
		}
	}
	w.apply(&Begin{}, nil)
	entry := &Shelve{Job: w.index}
	for some := range slices.Chunk(ids, 1+w.rng.IntN(5)) {
		m, window, err := w.s.NewManifest(some)
		if err != nil {
			w.t.Fatal(err)
		}
		id := cluster.FileID{Job: entry.Job, Seq: cluster.FirstManifestSeq + uint32(len(entry.Shelves))}
		w.manifests[id], w.files[id] = m.Encode(), map[uint32]manifest.Points{}
		entry.Shelves = append(entry.Shelves, Shelf{cluster.FileRef{ID: id, Holders: []cluster.NodeID{1}}, window, some})
	}
	w.later(func() { w.apply(entry, nil) })
}

// review settles the windows that have no waste, vets their slices, and forgets the series that have no points.
func (w *world) review() {
	windows, versions := w.s.Unsettled()
	for _, window := range windows {
		if !slices.ContainsFunc(w.liveFiles(window), func(f *LiveFile) bool { return f.Waste != Waste{} }) {
			w.s.Settle(window, versions[window])
		}
	}
	if entry := w.s.PlanVet(); entry != nil {
		w.later(func() { w.apply(entry, nil) })
	}
	if vacant, _ := w.s.Vacancies(); len(vacant) > 0 && len(w.expires[testSeries[1]]) == 0 { // the model keeps a series' own cut-off
		entry, err := w.s.PlanForget(vacant)
		if err != nil {
			w.t.Fatal(err)
		}
		w.later(func() { w.apply(entry, nil) })
	}
}

func FuzzManifest(f *testing.F) {
	ref := &cluster.FileRef{ID: cluster.FileID{Job: 7}}
	f.Add(ManifestOf(ref, []manifest.RunInfo{{Count: 1, More: 3}, {Series: 9, Count: 2, First: 5, Last: 1 << 40}}).Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		m, err := DecodeManifest(data)
		if err != nil {
			return
		}
		for i := range m.slices {
			runs := table{runTable: &m.slices[i].Runs}
			for k := range runs.Series {
				_, from, to := runs.stretch(k)
				runs.runAt(k, from, to-from-1)
			}
		}
		if again, err := DecodeManifest(m.Encode()); err != nil || !bytes.Equal(again.Encode(), m.Encode()) {
			t.Fatalf("%+v is read back as %+v: %v", m, again, err)
		}
	})
}
