package backup

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/backup/archive"
	"github.com/shardline/shardline/internal/backup/differ"
	"github.com/shardline/shardline/internal/base/locks"
	"github.com/shardline/shardline/internal/format/manifest"
	"github.com/shardline/shardline/internal/format/slice"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
	"github.com/shardline/shardline/internal/model/spell"
	"github.com/shardline/shardline/internal/storage/home"
)

// A spared value may still lie in an offloaded slice. While the offload store fails, a backup reads it from the copy that an
// earlier one has stored. That takes the whole file, so it is only the second choice.

// offloadPatience is how long a read of spared values may take before that.
const offloadPatience = 3 * time.Second

// storedCopies are the slices that a describer has taken from the store of backups.
type storedCopies struct {
	needed bool // a read without them has failed

	mu    locks.Mutex[storedCopies]
	files map[cluster.FileID]openFile
	runs  map[uint32][]home.Run // that have been read, by series
}

// readSpared is home.Service.Spared for the image's group.
func (d *describer) readSpared(ctx context.Context, sel home.Selection) ([]retention.Spared, error) {
	if d.Control.Topology().Offload == nil {
		return d.Home.Spared(ctx, d.req.Group, d.req.Index, sel)
	}
	if !d.copies.needed {
		limited, cancel := d.Runtime.WithTimeout(ctx, offloadPatience)
		defer cancel()
		if values, err := d.Home.Spared(limited, d.req.Group, d.req.Index, sel); err == nil {
			return values, nil
		}
		d.copies.needed, d.copies.files, d.copies.runs = true, map[cluster.FileID]openFile{}, map[uint32][]home.Run{}
	}
	values, err := d.Home.SparedFrom(ctx, d.req.Group, d.req.Index, sel, d.readCopy)
	if err != nil && ctx.Err() == nil { // the offload store may be only slow, and a first backup has no copies
		return d.Home.Spared(ctx, d.req.Group, d.req.Index, sel)
	}
	return values, err
}

// readCopy is a home.CopyReader.
func (d *describer) readCopy(ctx context.Context, id uint32, run home.Run, first, last int64) (found retention.Value, _ error) {
	err := catchFaults(func() error {
		file, err := d.openCopy(ctx, run.File)
		if err != nil {
			return err
		}
		points, err := file.Run(id)
		if err != nil {
			return err
		}
		return new(decoder).each([]slice.Run{points}, []manifest.Holes{nil}, first, last, func(p differ.Points) error {
			at := len(p.T) - 1
			if found = (retention.Value{Has: true, T: p.T[at], V: p.V[at]}); p.Text != nil {
				found.Text, found.V = strings.Clone(p.Text[at]), spell.Code(p.Text[at])
			}
			return nil
		})
	})
	d.copies.mu.Lock()
	defer d.copies.mu.Unlock()
	if err == nil {
		d.copies.runs[id] = append(d.copies.runs[id], run)
	}
	return found, err
}

func (d *describer) openCopy(ctx context.Context, ref *cluster.FileRef) (*slice.File, error) {
	d.copies.mu.Lock()
	held, has := d.copies.files[ref.ID]
	d.copies.mu.Unlock()
	if has {
		return held.File, nil
	}
	upload, has := d.stored.Find(ctx, archive.SliceBlob(d.req.Ticket.ClusterID, ref, d.req.Upload))
	if !has {
		return nil, fmt.Errorf("no earlier backup has slice %v", ref.ID)
	}
	blob := archive.SliceBlob(d.req.Ticket.ClusterID, ref, upload)
	data, release, err := d.Spool.take(d.Runtime.Rand(), blob.Size, func(to io.Writer) error { return d.download(ctx, &d.req.Ticket, blob, to) })
	if err != nil {
		return nil, err
	}
	var file *slice.File
	if err := catchFaults(func() (err error) { file, err = slice.Open(data); return err }); err != nil {
		release()
		return nil, err
	}
	d.copies.mu.Lock()
	defer d.copies.mu.Unlock()
	d.copies.files[ref.ID] = openFile{file, release}
	return file, nil
}

// keep gives a view the expired runs that were read from copies, so that the next backup still finds those.
func (c *storedCopies) keep(view *home.View) {
	for _, run := range c.runs[view.ID] {
		if view.First > run.Last && !slices.ContainsFunc(view.Runs, func(own home.Run) bool { return own.File.ID == run.File.ID }) {
			view.Runs = append(slices.Clip(view.Runs), run)
		}
	}
}

func (c *storedCopies) close() {
	for _, held := range c.files {
		held.release()
	}
}
