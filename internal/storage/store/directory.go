package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/shardline/shardline/internal/base/durable"
	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/base/uncached"
	"github.com/shardline/shardline/internal/model/cluster"
)

// Incoming is where a directory keeps objects until they are whole. A node that is killed leaves some there.
const Incoming = "incoming"

var unfinishedKey = regexp.MustCompile(`^` + Incoming + `/[0-9a-f]{16}\.part$`)

// IsUnfinished reports whether a key is that of such an object.
func IsUnfinished(key string) bool { return unfinishedKey.MatchString(key) }

type directory struct {
	fs   vfs.FS
	rt   sched.Runtime
	root string
}

func (d *directory) Put(ctx context.Context, key string, size int64, body Body) error {
	return d.put(ctx, key, size, body, d.fs.Rename)
}

// Create gives the object its name by a hard link, which is the one way to do that atomically over NFS.
func (d *directory) Create(ctx context.Context, key string, size int64, body Body) error {
	if _, err := d.fs.Stat(path.Join(d.root, key)); err == nil { // so that a full disk gives this answer too
		return fmt.Errorf("%s: %w", key, fs.ErrExist)
	}
	return d.put(ctx, key, size, body, func(aside, final string) error {
		err := d.fs.Link(aside, final)
		switch {
		case err == nil:
			_ = d.fs.Remove(aside) // or a prune will
		case errors.Is(err, syscall.EPERM), errors.Is(err, errors.ErrUnsupported):
			return cluster.Errorf(cluster.BadRequest, "%v: a store's file system must have hard links", err)
		}
		return err
	})
}

// put writes an object aside, and has name put it in its place.
func (d *directory) put(ctx context.Context, key string, size int64, body Body, name func(aside, final string) error) error {
	contents, err := body()
	if err != nil {
		return err
	}
	defer contents.Close()
	final, aside := path.Join(d.root, key), path.Join(d.root, Incoming, fmt.Sprintf("%016x.part", d.rt.Rand()))
	for _, dir := range []string{path.Dir(aside), path.Dir(final)} {
		if err := durable.MkdirAll(d.fs, dir); err != nil {
			return lasting(err)
		}
	}
	file, err := d.fs.Create(aside, vfs.WriteCategoryUnspecified)
	if err != nil {
		return lasting(err)
	}
	written, err := uncached.Fill(file, cancellable{ctx, contents})
	if err == nil && written != size {
		err = fmt.Errorf("%s has %d bytes, want %d", key, written, size)
	}
	if err == nil {
		err = file.Sync()
	}
	err = errors.Join(err, file.Close())
	if err == nil {
		err = name(aside, final)
	}
	if errors.Is(err, fs.ErrNotExist) { // which callers would take for a lasting answer about the key
		err = fmt.Errorf("%s was deleted on its way: %v", key, err)
	}
	if err != nil {
		_ = d.fs.Remove(aside) // or a prune will
		return lasting(err)
	}
	return durable.SyncDir(d.fs, path.Dir(final))
}

func (d *directory) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	file, err := d.fs.Open(path.Join(d.root, key))
	if err != nil {
		return nil, lasting(err)
	}
	r := uncached.NewReader(file)
	return struct {
		io.Reader
		io.Closer
	}{cancellable{ctx, r}, r}, nil
}

func (d *directory) ReadAt(ctx context.Context, key string, p []byte, offset int64) error {
	file, err := d.fs.Open(path.Join(d.root, key))
	if err != nil {
		return lasting(err)
	}
	defer file.Close()
	_, err = io.ReadFull(cancellable{ctx, io.NewSectionReader(file, offset, int64(len(p)))}, p)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return ErrShort
	}
	return err
}

func (d *directory) List(ctx context.Context, dir string) ([]Object, error) {
	objects, err := d.appendObjects(ctx, nil, dir)
	return sortByKey(objects), lasting(err)
}

// appendObjects still lists a name that goes before it is looked at, with no size or time: it may have made way for
// one that the listing lacks.
func (d *directory) appendObjects(ctx context.Context, objects []Object, dir string) ([]Object, error) {
	names, err := d.fs.List(path.Join(d.root, dir))
	if errors.Is(err, fs.ErrNotExist) {
		return objects, nil
	}
	for i := 0; i < len(names) && err == nil; i++ {
		key := path.Join(dir, names[i])
		var info vfs.FileInfo
		info, err = d.fs.Stat(path.Join(d.root, key))
		switch {
		case errors.Is(err, fs.ErrNotExist):
			objects, err = append(objects, Object{Key: key}), nil
		case err != nil:
		case info.IsDir():
			objects, err = d.appendObjects(ctx, objects, key)
		default:
			objects, err = append(objects, Object{Key: key, Size: info.Size(), Modified: info.ModTime()}), ctx.Err()
		}
	}
	return objects, err
}

func (d *directory) Delete(ctx context.Context, keys ...string) (refused error) {
	var dirs []string
	for _, key := range keys {
		if err := ctx.Err(); err != nil {
			return err
		}
		err := d.fs.Remove(path.Join(d.root, key))
		if err == nil {
			dirs = append(dirs, path.Dir(path.Join(d.root, key)))
		} else if !errors.Is(err, fs.ErrNotExist) && refused == nil {
			refused = lasting(err)
		}
	}
	for _, dir := range slices.Compact(dirs) {
		if err := durable.SyncDir(d.fs, dir); err != nil {
			return err
		}
	}
	return refused
}

func (*directory) KeepsDeleted(context.Context) bool { return false }

// lasting marks the errors that only an operator can mend.
func lasting(err error) error {
	switch {
	case durable.NoSpace(err):
		return refusal{cluster.Errorf(cluster.BadRequest, "%v", err), ErrFull}
	case errors.Is(err, syscall.EROFS):
		return cluster.Errorf(cluster.BadRequest, "%v. Under systemd, the unit's ReadWritePaths must have the directory", err)
	case errors.Is(err, fs.ErrPermission), errors.Is(err, syscall.ENOTDIR):
		return cluster.Errorf(cluster.BadRequest, "%v", err)
	}
	return err
}

type cancellable struct {
	ctx context.Context
	r   io.Reader
}

func (c cancellable) Read(p []byte) (int, error) {
	if err := c.ctx.Err(); err != nil {
		return 0, err
	}
	return c.r.Read(p)
}
