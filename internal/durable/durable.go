// Package durable replaces small files so that a crash leaves the old contents or the new.
package durable

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// WriteFile writes data aside, syncs it, renames it to path and syncs the directory.
func WriteFile(fs vfs.FS, path string, data []byte) error {
	aside := path + ".tmp"
	f, err := fs.Create(aside, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = f.Write(data); err == nil {
		err = f.Sync()
	}
	if err = errors.Join(err, f.Close()); err != nil {
		return fmt.Errorf("write %s: %w", aside, err)
	}
	if err := fs.Rename(aside, path); err != nil {
		return err
	}
	return SyncDir(fs, fs.PathDir(path))
}

// MkdirAll makes a directory, and syncs those above it.
func MkdirAll(fs vfs.FS, dir string) error {
	if _, err := fs.Stat(dir); err == nil {
		return nil
	}
	parent := fs.PathDir(dir)
	if parent != dir {
		if err := MkdirAll(fs, parent); err != nil {
			return err
		}
	}
	if err := fs.MkdirAll(dir, 0o750); err != nil {
		return err
	}
	return SyncDir(fs, parent)
}

// SyncDir makes the directory's entries survive a power loss.
func SyncDir(fs vfs.FS, dir string) error {
	d, err := fs.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}
