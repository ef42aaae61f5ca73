package backup

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"iter"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/storage/home"
	"github.com/shardline/shardline/internal/storage/store"
)

const (
	// seriesPerRead keeps a read from holding up its group's writes.
	seriesPerRead = 256
	// loosePoints is how many unsealed points go in one object.
	loosePoints = 1 << 20
)

// serveDescribe stores a group's image and unsealed points, and returns its files that the store lacks.
func (s *Service) serveDescribe(ctx context.Context, req *describeRequest) (*describeReply, error) {
	to, err := s.storeOf(ctx, &req.Ticket)
	if err == nil {
		err = s.describing.Acquire(ctx, s.Runtime)
	}
	if err != nil {
		return nil, err
	}
	defer s.describing.Release()
	if err := s.Home.Leads(req.Group); err != nil { // only the leader is sure to catch up soon
		return nil, err
	}
	stored, err := archive.TakeInventory(ctx, to, req.Ticket.ClusterID, req.Group, req.Upload, req.Base, req.Others)
	if err != nil {
		return nil, err
	}
	d := &describer{Service: s, req: req, to: to, stored: stored, files: map[cluster.FileID]*archive.File{}}
	d.contents = contentsAt(max(req.Version, s.Control.Topology().InUse()), req.Taken)
	if err := d.readSeries(ctx); err != nil {
		return nil, err
	}
	if err := d.listFiles(ctx); err != nil {
		return nil, err
	}
	if err := cmp.Or(d.listDeleteIDs(), d.listRegistry(), d.listLost(ctx)); err != nil {
		return nil, err
	}
	return &d.reply, d.putImage(ctx)
}

// describer makes the image of one group.
type describer struct {
	*Service
	req    *describeRequest
	to     store.Store
	stored *archive.Inventory
	files  map[cluster.FileID]*archive.File
	image  archive.Image
	reply  describeReply

	contents    contents
	copies      storedCopies
	loose       [8]looseFile
	loosePoints int
	holdsExpiry bool
}

// find returns the upload under which the backup names a blob, and those that must be stored or checked for it.
func (d *describer) find(ctx context.Context, blob archive.Blob) (named archive.Upload, due []archive.Upload) {
	if d.req.Recheck {
		return d.stored.FindAll(blob)
	}
	named, has := d.stored.Find(ctx, blob)
	if has && (d.req.Began == 0 || !d.stored.Doubts(blob, named, d.req.Began, time.Unix(0, d.req.Taken))) {
		return named, nil
	}
	return named, []archive.Upload{named}
}

// name sets a file's upload, and returns those that are due.
func (d *describer) name(ctx context.Context, f *archive.File) (due []archive.Upload) {
	f.Upload, due = d.find(ctx, archive.SliceBlob(d.req.Ticket.ClusterID, &f.Ref, d.req.Upload))
	return due
}

func (d *describer) putImage(ctx context.Context) error {
	data, entry := d.image.Encode()
	entry.HoldsExpiry = d.holdsExpiry
	if err := d.contents.mark(&entry, &d.image); err != nil {
		return err
	}
	blobAs := func(upload archive.Upload) archive.Blob {
		entry.ImageUpload = upload
		return archive.ImageBlob(d.req.Ticket.ClusterID, d.req.Group, &entry)
	}
	named, due := d.find(ctx, blobAs(d.req.Upload))
	for _, upload := range due {
		if err := d.put(ctx, blobAs(upload), data); err != nil {
			return err
		}
	}
	d.reply.Entry = entry
	d.reply.Entry.ImageUpload, d.reply.Entry.Checked = named, d.req.Began
	return nil
}

func (d *describer) put(ctx context.Context, blob archive.Blob, data []byte) error {
	ctx, cancel := d.Runtime.WithTimeout(ctx, transferLimit(blob.Size))
	defer cancel()
	d.reply.Uploaded.Files++
	d.reply.Uploaded.Bytes += blob.Size
	return blob.Put(ctx, d.to, store.InMemory(data))
}

func (s *Service) readNames(ctx context.Context, group cluster.GroupID, index, generation uint64) (*home.Reading, error) {
	return s.Home.Read(ctx, group, index, &home.Selection{
		Selectors: []selector.Selector{{}}, First: math.MinInt64, Last: math.MaxInt64, NamesOnly: true, Spared: true, Generation: generation,
	})
}

func (d *describer) readSeries(ctx context.Context) error {
	all, err := d.readNames(ctx, d.req.Group, d.req.Index, d.req.Generation)
	if err != nil {
		return err
	}
	defer d.copies.close()
	readSpared := func(sel home.Selection) ([]retention.Spared, error) { return d.readSpared(ctx, sel) }
	for some := range slices.Chunk(all.Views, seriesPerRead) {
		began := d.Runtime.Now()
		sel := home.Selection{First: math.MinInt64, Last: math.MaxInt64, Layout: all.Layout}
		for i := range some {
			sel.IDs = append(sel.IDs, some[i].ID)
		}
		reading, err := d.Home.Read(ctx, d.req.Group, d.req.Index, &sel)
		if err != nil {
			return err
		}
		if err := addSpared(&d.image, sel.IDs, d.contents.dueBy, readSpared); err != nil {
			return err
		}
		for i := range reading.Views {
			d.copies.keep(&reading.Views[i])
			d.add(&reading.Views[i])
			if err := d.addLoose(ctx, &reading.Views[i]); err != nil {
				return err
			}
		}
		if err := d.yield(ctx, &d.req.Ticket, 0, d.Runtime.Now()-began); err != nil {
			return err
		}
		if d.loosePoints >= loosePoints {
			if err := d.flushLoose(ctx); err != nil {
				return err
			}
		}
	}
	return d.flushLoose(ctx)
}

func (d *describer) add(view *home.View) {
	if len(view.Runs)+len(view.T) == 0 { // it has only a spared value
		return
	}
	kept := archive.Series{ID: view.ID, Name: view.Series, KeepFrom: math.MinInt64, Hidden: view.Hidden, Type: uint8(view.Type)}
	for _, run := range view.Runs {
		f := d.files[run.File.ID]
		if f == nil {
			f = &archive.File{Ref: *run.File, Whole: true}
			d.files[run.File.ID] = f
		}
		f.Runs = append(f.Runs, manifest.RunInfo{Series: view.ID, Count: uint32(run.Count), First: run.First, Last: run.Last})
		f.Whole = f.Whole && run.First >= view.First && view.Hidden.In(run.File.ID) == nil
		if run.First < view.First {
			kept.KeepFrom = view.First
		}
	}
	d.image.Series = append(d.image.Series, kept)
}

// byWindow yields the bounds of each stretch of some ascending times that lies in one window.
func byWindow(t []int64, sliceNanos int64) iter.Seq2[int, int] {
	return func(yield func(i, j int) bool) {
		var j int
		for i := 0; i < len(t); i = j {
			window := cluster.WindowOf(t[i], sliceNanos)
			if j = sort.Search(len(t), func(k int) bool { return cluster.WindowOf(t[k], sliceNanos) > window }); !yield(i, j) {
				return
			}
		}
	}
}

// looseFile is unsealed points that are yet to be stored.
type looseFile struct {
	slice.Builder
	runs []manifest.RunInfo
}

// addLoose gives each window of a series a run of its own, as far as there are files, or one late point would have a
// standby compare all the time since.
func (d *describer) addLoose(ctx context.Context, view *home.View) error {
	nth := 0
	for i, j := range byWindow(view.T, d.Control.Topology().SliceNanos) {
		if nth == len(d.loose)-1 {
			j = len(view.T)
		}
		f, t, v := &d.loose[nth], view.T[i:j], view.V[i:j]
		if series.IsText(view.Series.Name) {
			all, err := d.Home.Spell(ctx, d.req.Group, d.req.Index, view.ID, t, v)
			if err != nil {
				return err
			}
			before := f.Size()
			f.AddText(view.ID, t, all)
			d.loosePoints += (f.Size() - before) / 8
		} else {
			f.Add(view.ID, t, v)
		}
		f.runs = append(f.runs, manifest.RunInfo{Series: view.ID, Count: uint32(len(t)), First: t[0], Last: t[len(t)-1]})
		if d.loosePoints, nth = d.loosePoints+len(t), nth+1; nth == len(d.loose) {
			break
		}
	}
	return nil
}

// flushLoose stores the unsealed points so far as slice files that belong to no job and no window.
func (d *describer) flushLoose(ctx context.Context) error {
	for i := 0; i < len(d.loose) && d.loose[i].runs != nil; i++ {
		data := d.loose[i].Finish()
		id := cluster.FileID{Group: d.req.Group, Seq: uint32(len(d.image.Files))}
		f := archive.File{Ref: cluster.FileRef{ID: id, Size: int64(len(data)), Checksum: xxhash.Sum64(data)}, Runs: manifest.JoinRuns(d.loose[i].runs)}
		due := d.name(ctx, &f)
		d.image.Files, d.loose[i], d.loosePoints = append(d.image.Files, f), looseFile{}, 0
		for _, upload := range due {
			if err := d.putLoose(ctx, &f.Ref, upload, data); err != nil {
				return err
			}
		}
	}
	return nil
}

// putLoose leaves an earlier upload's object as it is if that is sound, or each backup would put it in doubt anew.
func (d *describer) putLoose(ctx context.Context, ref *cluster.FileRef, upload archive.Upload, data []byte) error {
	blob := archive.SliceBlob(d.req.Ticket.ClusterID, ref, upload)
	if upload != d.req.Upload {
		if err := d.download(ctx, &d.req.Ticket, blob, io.Discard); !archive.IsDamage(err) {
			return err
		}
	}
	return d.put(ctx, blob, data)
}

// listFiles adds the sealed files to the image.
func (d *describer) listFiles(ctx context.Context) error {
	infos, err := d.Home.Files(d.req.Group)
	if err != nil {
		return err
	}
	for _, info := range infos {
		f := d.files[info.Ref.ID]
		if f == nil {
			continue
		}
		delete(d.files, info.Ref.ID)
		var points int64
		for _, run := range f.Runs {
			points += int64(run.Count)
		}
		f.Ref.Holders, f.Window, f.Runs = nil, info.Window, manifest.JoinRuns(f.Runs)
		// A file that was written just as a restore changed the length of windows has the former.
		f.Whole = f.Whole && points == info.Points && f.InSpan(d.Control.Topology().SliceNanos)
		f.Ref.Object = nil // a backup has all its files itself
		due := d.name(ctx, f)
		d.image.Files = append(d.image.Files, *f)
		for _, upload := range due {
			d.reply.Missing = append(d.reply.Missing, object{*info.Ref, upload})
		}
	}
	if len(d.files) > 0 {
		return fmt.Errorf("%d files of the snapshot have just left the manifest", len(d.files))
	}
	slices.SortFunc(d.image.Files, func(a, b archive.File) int {
		return cmp.Or(cmp.Compare(a.Window, b.Window), cluster.CompareFileIDs(a.Ref.ID, b.Ref.ID))
	})
	return nil
}
