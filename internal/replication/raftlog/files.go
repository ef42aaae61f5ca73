package raftlog

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/durable"
)

const (
	tempSuffix    = durable.AsideSuffix
	damagedSuffix = ".damaged"
)

func (l *Log) segmentPath(number uint64) string {
	return l.cfg.FS.PathJoin(l.cfg.Dir, fmt.Sprintf("%012d.log", number))
}

// Exists reports whether dir has a segment, as it does once a log has been opened there.
func Exists(fs vfs.FS, dir string) (bool, error) {
	names, err := fs.List(dir)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return false, fmt.Errorf("list %s: %w", dir, err)
	}
	return slices.ContainsFunc(names, func(name string) bool { return strings.HasSuffix(name, ".log") }), nil
}

// publish durably gives a synced file its final name.
func (l *Log) publish(from, to string) error {
	if err := l.cfg.FS.Rename(from, to); err != nil {
		return err
	}
	return durable.SyncDir(l.cfg.FS, l.cfg.Dir)
}

func readFile(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	data := make([]byte, info.Size())
	_, err = io.ReadFull(file, data)
	return data, err
}

func damaged(path, format string, args ...any) error {
	return fmt.Errorf("%w: %s: %s", ErrDamaged, path, fmt.Sprintf(format, args...))
}

// readError tells a bad sector, which is damage, from a failure that says nothing about the file.
func readError(path string, err error) error {
	if durable.Unreadable(err) {
		return fmt.Errorf("%w: %s: %w", ErrDamaged, path, err)
	}
	return fmt.Errorf("read %s: %w", path, err)
}

// SetAside moves a damaged log and its checkpoints out of the way, in place of any that was set aside before.
func SetAside(cfg Config) (string, error) {
	aside := cfg.Dir + damagedSuffix
	if err := cfg.FS.RemoveAll(aside); err != nil {
		return "", err
	}
	if err := cfg.FS.Rename(cfg.Dir, aside); err != nil {
		return "", err
	}
	return aside, durable.SyncDir(cfg.FS, cfg.FS.PathDir(cfg.Dir))
}
