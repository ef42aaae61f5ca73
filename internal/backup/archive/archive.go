// Package archive is the format of backups in a store, and the rules by which they share it.
//
//	backups/ID.json                                    a Catalogue; written last, so a backup with one is whole
//	backups/roll                                       the IDs of backups, one to a line; see Enrol
//	data/CLUSTER/GROUP/JOB-SEQ-CHECKSUM-UPLOAD.slice   a slice file; JOB is 0 for unsealed points
//	data/CLUSTER/GROUP/CHECKSUM-UPLOAD.image           an Image: the group's series, and which points of which files count
//	leases/KIND-ID-NONCE-COUNT                         who is at work; see Lease
//	condemned/NONCE                                    keys that a sweep may yet delete, one to a line
//	leases/condemned-NONCE-KEY                         one such key, on a store that has no room for a list
//
// Objects under data never change, and backups share them.
package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"regexp"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/storage/store"
)

const dataDir = "data"

// ownKey matches what a prune may delete. Anything else in the store is left alone.
var ownKey = regexp.MustCompile(`^(` + dataDir + `/[0-9a-f]{16}/\d+/(\d+-\d+(-[0-9a-f]{16}){2}\.slice|[0-9a-f]{16}-[0-9a-f]{16}\.image)|` +
	store.Incoming + `/[0-9a-f]{16}\.part)$`)

// GroupDir returns where the objects of one group of a cluster lie.
func GroupDir(clusterID uint64, group cluster.GroupID) string {
	return fmt.Sprintf("%s/%016x/%d", dataDir, clusterID, group)
}

// Blob is an object whose contents are known.
type Blob struct {
	Key      string
	Size     int64
	Checksum uint64 // xxhash
}

// SliceBlob returns the object of a slice file.
func SliceBlob(clusterID uint64, ref *cluster.FileRef, upload Upload) Blob {
	key := fmt.Sprintf("%s/%d-%d-%016x-%016x.slice", GroupDir(clusterID, ref.ID.Group), ref.ID.Job, ref.ID.Seq, ref.Checksum, upload)
	return Blob{key, ref.Size, ref.Checksum}
}

// ImageBlob returns the object of a group's image.
func ImageBlob(clusterID uint64, group cluster.GroupID, entry *Group) Blob {
	key := fmt.Sprintf("%s/%016x-%016x.image", GroupDir(clusterID, group), entry.ImageChecksum, entry.ImageUpload)
	return Blob{key, entry.ImageBytes, entry.ImageChecksum}
}

// splitKey takes the upload out of a blob's key.
func splitKey(key string) (stem string, _ Upload) {
	at := strings.LastIndexByte(key, '-')
	upload, _ := strconv.ParseUint(strings.TrimSuffix(key[at+1:], path.Ext(key)), 16, 64) // ownKey has checked it
	return key[:at], Upload(upload)
}

const isMissing, isArchived = "is missing", "is archived, and cannot be read until it is brought back"

// Damage says that an object is missing or wrong.
type Damage struct{ Key, What string }

func (d *Damage) Error() string { return d.Key + " " + d.What }

// IsDamage tells a Damage from a failure to reach the store.
func IsDamage(err error) bool { return AsDamage(err) != nil }

// AsDamage returns the Damage inside an error, or nil.
func AsDamage(err error) *Damage {
	damage, _ := errors.AsType[*Damage](err)
	return damage
}

// get is Store.Get, but fails with a Damage if the object is missing or archived.
func get(ctx context.Context, from store.Store, key string) (io.ReadCloser, error) {
	body, err := from.Get(ctx, key)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, &Damage{key, isMissing}
	case errors.Is(err, store.ErrArchived):
		return nil, &Damage{key, isArchived}
	}
	return body, err
}

// compare returns what a listing shows to be wrong with a blob's object, which is zero if it was not listed.
func (b Blob) compare(listed store.Object) *Damage {
	switch {
	case listed.Size == 0:
		return &Damage{b.Key, isMissing}
	case listed.Archived:
		return &Damage{b.Key, isArchived}
	case listed.Size != b.Size:
		return &Damage{b.Key, fmt.Sprintf("has %d bytes, not %d", listed.Size, b.Size)}
	}
	return nil
}

// Checked passes on a blob's bytes. If they are wrong it holds back the last of them, and fails with a Damage.
func (b Blob) Checked(r io.Reader) io.Reader { return &checker{blob: b, r: r, hash: xxhash.New()} }

type checker struct {
	blob Blob
	r    io.Reader
	hash *xxhash.Digest
	read int64
}

func (c *checker) Read(p []byte) (int, error) {
	n, err := c.r.Read(p)
	_, _ = c.hash.Write(p[:n])
	c.read += int64(n)
	switch {
	case c.read > c.blob.Size:
		return 0, &Damage{c.blob.Key, fmt.Sprintf("has more than its %d bytes", c.blob.Size)}
	case c.read < c.blob.Size && err == io.EOF: // a wrapped one is a broken connection
		return 0, &Damage{c.blob.Key, fmt.Sprintf("has %d of its %d bytes", c.read, c.blob.Size)}
	case c.read == c.blob.Size && c.hash.Sum64() != c.blob.Checksum:
		return 0, &Damage{c.blob.Key, fmt.Sprintf("is damaged: its checksum is %016x", c.hash.Sum64())}
	}
	return n, err
}

// Copy writes a blob to w, and checks it.
func (b Blob) Copy(ctx context.Context, from store.Store, w io.Writer) error {
	body, err := get(ctx, from, b.Key)
	if err != nil {
		return err
	}
	defer body.Close()
	_, err = io.Copy(w, b.Checked(body))
	return err
}

// Read returns a blob's bytes, checked.
func (b Blob) Read(ctx context.Context, from store.Store) ([]byte, error) {
	var data bytes.Buffer
	data.Grow(int(min(b.Size, 64<<20))) // the size is not to be trusted before the bytes have come
	err := b.Copy(ctx, from, &data)
	return data.Bytes(), err
}

// Put stores an object that is in memory.
func Put(ctx context.Context, to store.Store, key string, data []byte) error {
	return to.Put(ctx, key, int64(len(data)), store.InMemory(data))
}
