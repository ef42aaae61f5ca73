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

// measureCold gives each dashboard a phase of its own, on nodes that have just started with nothing cached.
func (r *run) measureCold(ctx context.Context) error {
	w := newWorkload(r.Fleet, r.Classes, r.Uniform)
	for class, c := range r.Classes {
		for range r.Cold {
			if err := r.chill(ctx); err != nil {
				return err
			}
			r.restart(ctx, time.Now())
			err := r.phase(ctx, phase{name: "cold " + c.String()}, 0, func(in *phase) error {
				before, err := r.diskReads()
				if err != nil {
					return err
				}
				r.open(ctx, r.draw(w, class, time.Now()))
				after, err := r.diskReads()
				in.reads = after.Since(before)
				return err
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// chill restarts all nodes, and drops their files from the page cache while they are down. It does
// so again once they are up, for what they read meanwhile.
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

// DiskReads counts reads from storage.
type DiskReads struct{ Bytes, Requests int64 }

// Since returns the reads after some earlier count.
func (r DiskReads) Since(before DiskReads) DiskReads {
	return DiskReads{r.Bytes - before.Bytes, r.Requests - before.Requests}
}

func (r *run) diskReads() (DiskReads, error) {
	var pids []int
	nodes := r.target.Local.Nodes()
	for _, node := range nodes {
		pids = append(pids, node.PID)
	}
	return ReadsOf(nodes[0].Dir, pids...)
}

// Evict drops the files under a directory from the page cache.
func Evict(dir string) error { return eachFileIn(dir, evict) }

// eachFile visits the files of a local cluster's nodes. It passes over those that vanish meanwhile.
func (t *Target) eachFile(visit func(path string) error) error {
	for _, node := range t.Local.Nodes() {
		if err := eachFileIn(node.Dir, visit); err != nil {
			return err
		}
	}
	return nil
}

func eachFileIn(dir string, visit func(path string) error) error {
	return filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			err = visit(path)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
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
