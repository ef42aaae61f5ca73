package sim

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// mount is a process's view of a Disk. Only syncs and reads of slice files take time.
type mount struct {
	disk    *Disk
	process *Process
}

// Mount returns the disk as a process sees it.
func (d *Disk) Mount(p *Process) vfs.FS { return mount{d, p} }

func (d *Disk) find(name string) *inode {
	n := d.root
	for part := range strings.SplitSeq(path.Clean("/"+name), "/") {
		if part != "" && n != nil {
			n = n.entries[part]
		}
	}
	return n
}

func pathError(op, name string, err error) error { return &fs.PathError{Op: op, Path: name, Err: err} }

// parent returns the entries of the directory that holds name, for a change.
func (m mount) parent(op, name string) (map[string]*inode, string, error) {
	if m.process.dead {
		return nil, "", errKilled
	}
	dir := m.disk.find(path.Dir(name))
	if dir == nil || dir.entries == nil {
		return nil, "", pathError(op, name, syscall.ENOENT)
	}
	return dir.entries, path.Base(name), nil
}

func (m mount) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	dir, base, err := m.parent("create", name)
	if err == nil && m.disk.OnOpen != nil {
		err = m.disk.OnOpen(name)
	}
	if err != nil {
		return nil, err
	}
	dir[base] = &inode{written: m.disk.world.now}
	return m.Open(name)
}

func (m mount) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	if m.disk.OnOpen != nil {
		if err := m.disk.OnOpen(name); err != nil {
			return nil, pathError("open", name, err)
		}
	}
	n := m.disk.find(name)
	if n == nil {
		return nil, pathError("open", name, syscall.ENOENT)
	}
	return &file{mount: m, inode: n, name: name}, nil
}

func (m mount) OpenDir(name string) (vfs.File, error) { return m.Open(name) }

func (m mount) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	if m.disk.find(name) == nil {
		return m.Create(name, category)
	}
	return m.Open(name)
}

func (m mount) Remove(name string) error {
	if n := m.disk.find(name); n == nil {
		return pathError("remove", name, syscall.ENOENT)
	} else if len(n.entries) > 0 {
		return pathError("remove", name, syscall.ENOTEMPTY)
	}
	return m.RemoveAll(name)
}

func (m mount) RemoveAll(name string) error {
	dir, base, _ := m.parent("remove", name)
	delete(dir, base)
	return nil
}

func (m mount) Link(from, to string) error {
	if m.disk.find(to) != nil {
		return pathError("link", to, syscall.EEXIST)
	}
	return m.link(from, to)
}

// link replaces what has the name.
func (m mount) link(from, to string) error {
	dir, base, err := m.parent("link", to)
	if err != nil {
		return err
	}
	n := m.disk.find(from)
	if n == nil {
		return pathError("link", from, syscall.ENOENT)
	}
	dir[base] = n
	return nil
}

func (m mount) Rename(from, to string) error {
	if err := m.link(from, to); err != nil {
		return err
	}
	return m.RemoveAll(from)
}

func (m mount) MkdirAll(name string, perm fs.FileMode) error {
	if m.disk.find(name) != nil {
		return nil
	}
	if err := m.MkdirAll(path.Dir(name), perm); err != nil {
		return err
	}
	dir, base, err := m.parent("mkdir", name)
	if err == nil {
		dir[base] = newDirectory()
	}
	return err
}

func (m mount) List(name string) ([]string, error) {
	dir := m.disk.find(name)
	if dir == nil {
		return nil, pathError("list", name, syscall.ENOENT)
	}
	return slices.Sorted(maps.Keys(dir.entries)), nil
}

func (m mount) Stat(name string) (vfs.FileInfo, error) {
	f, err := m.Open(name)
	if err != nil {
		return nil, err
	}
	return f.Stat()
}

func (m mount) GetDiskUsage(string) (vfs.DiskUsage, error) {
	const size = 1 << 40
	if m.disk.Full {
		return vfs.DiskUsage{TotalBytes: size, UsedBytes: size}, nil
	}
	if total := m.disk.Capacity; total > 0 {
		used := min(m.disk.Used(), total)
		return vfs.DiskUsage{TotalBytes: uint64(total), UsedBytes: uint64(used), AvailBytes: uint64(total - used)}, nil
	}
	return vfs.DiskUsage{TotalBytes: size, AvailBytes: size}, nil
}

func (mount) ReuseForWrite(string, string, vfs.DiskWriteCategory) (vfs.File, error) {
	return nil, errors.ErrUnsupported
}

func (mount) Lock(string) (io.Closer, error)  { return io.NopCloser(nil), nil }
func (mount) PathBase(name string) string     { return path.Base(name) }
func (mount) PathJoin(parts ...string) string { return path.Join(parts...) }
func (mount) PathDir(name string) string      { return path.Dir(name) }
func (mount) Unwrap() vfs.FS                  { return nil }

type file struct {
	mount  mount
	inode  *inode
	name   string
	offset int64
	closed bool
}

func (f *file) ReadAt(p []byte, offset int64) (int, error) {
	if delay := f.mount.disk.LogRead; delay > 0 && strings.HasSuffix(f.name, ".log") {
		f.mount.process.Sleep(delay)
	}
	if !strings.HasSuffix(f.name, ".slice") {
		return f.copyAt(p, offset)
	}
	came, failure := f.mount.read(f.name, len(p))
	n, err := f.copyAt(p[:came], offset)
	return n, cmp.Or(failure, err)
}

func (f *file) copyAt(p []byte, offset int64) (int, error) {
	if f.closed {
		return 0, pathError("read", f.name, fs.ErrClosed)
	}
	n := copy(p, f.inode.data[min(offset, int64(len(f.inode.data))):])
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

func (f *file) Read(p []byte) (int, error) {
	n, err := f.copyAt(p, f.offset)
	f.offset += int64(n)
	if n > 0 {
		return n, nil
	}
	return 0, err
}

func (f *file) WriteAt(p []byte, offset int64) (_ int, err error) {
	d, n := f.mount.disk, f.inode
	if f.closed || f.mount.process.dead {
		return 0, pathError("write", f.name, fs.ErrClosed)
	}
	growth := offset + int64(len(p)-len(n.data))
	if len(p) > 0 && growth > 0 && (d.Full || d.Capacity > 0 && d.Used()+growth > d.Capacity) {
		p, err = p[:d.world.Rand.IntN(len(p))], pathError("write", f.name, syscall.ENOSPC)
	}
	n.noteReplaced(p, int(offset))
	n.data = append(n.data, make([]byte, max(0, int(offset)+len(p)-len(n.data)))...)
	n.written = d.world.now
	return copy(n.data[offset:], p), err
}

func (f *file) Write(p []byte) (int, error) {
	n, err := f.WriteAt(p, f.offset)
	f.offset += int64(n)
	return n, err
}

// Sync makes durable what was written before it began.
func (f *file) Sync() error {
	d, n, w := f.mount.disk, f.inode, f.mount.disk.world
	size, replaced := len(n.data), n.settled+len(n.replaced)
	if d.OnSync != nil && !f.mount.process.dead {
		d.OnSync(f.name)
	}
	f.mount.process.Sleep(w.Between(d.MinSync, d.MaxSync))
	f.mount.awaitStall()
	if d.Failing {
		return pathError("sync", f.name, syscall.EIO)
	}
	n.synced, n.syncedEntries = min(max(n.synced, size), len(n.data)), maps.Clone(n.entries)
	if replaced > n.settled {
		n.replaced, n.settled = n.replaced[replaced-n.settled:], replaced
	}
	return nil
}

func (f *file) Close() error {
	f.closed = true
	return nil
}

func (f *file) SyncData() error              { return f.Sync() }
func (*file) SyncTo(int64) (bool, error)     { return false, nil }
func (*file) Preallocate(int64, int64) error { return nil }
func (*file) Prefetch(int64, int64) error    { return nil }
func (*file) Fd() uintptr                    { return vfs.InvalidFd }
func (f *file) Stat() (vfs.FileInfo, error) {
	return fileInfo{path.Base(f.name), int64(len(f.inode.data)), f.inode.entries != nil, f.inode.written}, nil
}

type fileInfo struct {
	name    string
	size    int64
	dir     bool
	written time.Duration
}

func (i fileInfo) Name() string         { return i.name }
func (i fileInfo) Size() int64          { return i.size }
func (i fileInfo) IsDir() bool          { return i.dir }
func (fileInfo) Mode() fs.FileMode      { return 0o644 }
func (i fileInfo) ModTime() time.Time   { return Epoch.Add(i.written) }
func (fileInfo) Sys() any               { return nil }
func (fileInfo) DeviceID() vfs.DeviceID { return vfs.DeviceID{} }
