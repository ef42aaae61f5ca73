package bench

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"
)

// measureCold gives each dashboard a window of its own, on nodes that have just started with nothing cached.
func (r *run) measureCold(ctx context.Context) error {
	w := newWorkload(r.Fleet, r.Classes, r.Uniform)
	for class, c := range r.Classes {
		for range r.Cold {
			if err := r.chill(ctx); err != nil {
				return err
			}
			r.restart(ctx, time.Now())
			err := r.window(ctx, window{name: "cold " + c.String()}, 0, func(in *window) error {
				before, err := r.readBytes()
				if err != nil {
					return err
				}
				r.open(ctx, r.draw(w, class, time.Now()))
				after, err := r.readBytes()
				in.readBytes = after - before
				return err
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// chill restarts all nodes, and drops their files from the page cache while they are down, since
// the kernel keeps pages that are mapped. It does so again once they are up, for what they read meanwhile.
func (r *run) chill(ctx context.Context) error {
	cluster := r.target.Local
	var stopping sync.WaitGroup
	for node := range cluster.Nodes() {
		stopping.Go(func() { cluster.StopNode(node) })
	}
	stopping.Wait()
	if err := r.target.eachFile(evict); err != nil {
		return err
	}
	for node := range cluster.Nodes() {
		if err := cluster.StartNode(node); err != nil {
			return err
		}
	}
	if err := r.waitReady(ctx); err != nil {
		return err
	}
	return r.target.eachFile(evict)
}

func (r *run) readBytes() (int64, error) {
	var total int64
	for _, node := range r.target.Local.Nodes() {
		n, err := diskReadBytes(node.PID)
		if err != nil {
			return 0, err
		}
		total += n
	}
	return total, nil
}

// eachFile visits the files of a local cluster's nodes. It passes over those that vanish meanwhile.
func (t *Target) eachFile(visit func(path string) error) error {
	for _, node := range t.Local.Nodes() {
		err := filepath.WalkDir(node.Dir, func(path string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() {
				err = visit(path)
			}
			if errors.Is(err, fs.ErrNotExist) {
				return nil
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// DiskBytes returns the size of all files of a local cluster's nodes, logs included.
func (t *Target) DiskBytes() (total int64, err error) {
	err = t.eachFile(func(path string) error {
		info, err := os.Stat(path)
		if err == nil {
			total += info.Size()
		}
		return err
	})
	return total, err
}

// Warm reads all files of a local cluster's nodes into the page cache.
func (t *Target) Warm() error {
	return t.eachFile(func(path string) error {
		f, err := os.Open(path)
		if err != nil {
			return err
		}
		defer f.Close()
		_, err = io.Copy(io.Discard, f)
		return err
	})
}
