// Package durable replaces files so that a crash leaves the old contents or the new.
package durable

import (
	"errors"
	"fmt"
	"io"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// AsideSuffix ends the name of a file that is still being written.
const AsideSuffix = ".tmp"

// File is a file that is being written aside.
type File interface {
	io.Writer
	// SyncData waits until the disk has what has been written.
	SyncData() error
}

// WriteFile replaces the file at path with data.
func WriteFile(fs vfs.FS, path string, data []byte) error {
	return Write(fs, path, func(w File) error {
		_, err := w.Write(data)
		return err
	})
}

// Write has fill write a file aside, syncs it, renames it to path and syncs the directory. A fill that fails
// before it writes leaves the disk alone.
func Write(fs vfs.FS, path string, fill func(File) error) error {
	aside := path + AsideSuffix
	w := &lazyFile{fs: fs, path: aside}
	err := fill(w)
	if err == nil {
		err = w.create()
	}
	f := w.file
	if f == nil {
		return err
	}
	if err == nil {
		err = f.Sync()
	}
	err = errors.Join(err, f.Close())
	if err == nil {
		err = fs.Rename(aside, path)
	}
	if err != nil {
		_ = fs.Remove(aside)
		return fmt.Errorf("write %s: %w", aside, err)
	}
	return SyncDir(fs, fs.PathDir(path))
}

// lazyFile is created by its first Write.
type lazyFile struct {
	fs   vfs.FS
	path string
	file vfs.File
}

func (f *lazyFile) create() error {
	if f.file != nil {
		return nil
	}
	file, err := f.fs.Create(f.path, vfs.WriteCategoryUnspecified)
	if err == nil {
		f.file = file
	}
	return err
}

func (f *lazyFile) Write(p []byte) (int, error) {
	if err := f.create(); err != nil {
		return 0, err
	}
	return f.file.Write(p)
}

func (f *lazyFile) SyncData() error {
	if f.file == nil {
		return nil
	}
	return f.file.SyncData()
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

// NoSpace reports whether an error says that a disk is full.
func NoSpace(err error) bool { return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) }
