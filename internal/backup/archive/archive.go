// Package archive is the format of backups in a store, and the rules by which they share it.
//
//	backups/NUMBER.catalogue                           an entry of the ledger whose state says which backups there are
//	backups/ID.json                                    a Backup: the cluster's settings, and its images
//	data/CLUSTER/GROUP/CHECKSUM-UPLOAD.image           an Image: the group's series, and which points of which files count
//	data/CLUSTER/GROUP/JOB-SEQ-CHECKSUM-UPLOAD.slice   a slice file; JOB is 0 for unsealed points
//
// Objects under data never change, and a cluster's backups share them. Such an object is alive while a backup in the
// catalogue names it, or while its Upload is of its cluster's present generation. Three rules keep every backup whole:
//
//   - A backup enters the catalogue only if all its objects are alive. So a dead object stays dead.
//   - A prune first changes the catalogue, and then deletes only objects that are dead. So its deletes may arrive at any time.
//   - The catalogue changes only by conditional create, so of a backup and a prune that race, one sees the other.
//
// Listings only say where to look. One that lacks a key costs a request, an upload, or space until a later prune.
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

// dataKey and partKey match what a prune may delete, beside backups. Anything else in the store is left alone.
var (
	dataKey = regexp.MustCompile(`^` + dataDir + `/[0-9a-f]{16}/\d+/(\d+-\d+(-[0-9a-f]{16}){2}\.slice|[0-9a-f]{16}-[0-9a-f]{16}\.image)$`)
)

func clusterDir(clusterID uint64) string { return fmt.Sprintf("%s/%016x", dataDir, clusterID) }

func groupDir(clusterID uint64, group cluster.GroupID) string {
	return fmt.Sprintf("%s/%d", clusterDir(clusterID), group)
}

// beforeRise marks an Upload that release 0.5.0 may yet share, since the cluster can go back to that.
const beforeRise Upload = 1 << 31

// NewUpload returns an Upload of a generation, for a cluster at some version.
func NewUpload(generation uint64, version cluster.Version, random uint64) Upload {
	u := Upload(generation<<32 | random>>33)
	if version < cluster.Version5 {
		u |= beforeRise
	}
	return u
}

func (u Upload) generation() uint64 { return uint64(u) >> 32 }

// Blob is an object whose contents are known.
type Blob struct {
	Key      string
	Size     int64
	Checksum uint64 // xxhash
}

// SliceBlob returns the object of a slice file.
func SliceBlob(clusterID uint64, ref *cluster.FileRef, upload Upload) Blob {
	key := fmt.Sprintf("%s/%d-%d-%016x-%016x.slice", groupDir(clusterID, ref.ID.Group), ref.ID.Job, ref.ID.Seq, ref.Checksum, upload)
	return Blob{key, ref.Size, ref.Checksum}
}

// ImageBlob returns the object of a group's image.
func ImageBlob(clusterID uint64, group cluster.GroupID, entry *Group) Blob {
	key := fmt.Sprintf("%s/%016x-%016x.image", groupDir(clusterID, group), entry.ImageChecksum, entry.ImageUpload)
	return Blob{key, entry.ImageBytes, entry.ImageChecksum}
}

// splitKey takes the upload out of a blob's key.
func splitKey(key string) (stem string, _ Upload) {
	at := strings.LastIndexByte(key, '-')
	upload, _ := strconv.ParseUint(strings.TrimSuffix(key[at+1:], path.Ext(key)), 16, 64) // dataKey has checked it
	return key[:at], Upload(upload)
}

func (b Blob) as(upload Upload) Blob {
	stem, _ := splitKey(b.Key)
	b.Key = fmt.Sprintf("%s-%016x%s", stem, upload, path.Ext(b.Key))
	return b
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

// asDamage turns the failure to get an object that is missing, archived or unreadable into a Damage.
func asDamage(key string, err error) error {
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return &Damage{key, isMissing}
	case errors.Is(err, store.ErrArchived):
		return &Damage{key, isArchived}
	case errors.Is(err, store.ErrUnreadable):
		return &Damage{key, fmt.Sprintf("cannot be read (%v)", err)}
	}
	return err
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
	body, err := from.Get(ctx, b.Key)
	if err != nil {
		return asDamage(b.Key, err)
	}
	defer body.Close()
	_, err = io.Copy(w, b.Checked(body))
	if errors.Is(err, store.ErrUnreadable) { // any other failure may be w's
		return asDamage(b.Key, err)
	}
	return err
}

// Read returns a blob's bytes, checked.
func (b Blob) Read(ctx context.Context, from store.Store) ([]byte, error) {
	var data bytes.Buffer
	data.Grow(int(min(b.Size, 64<<20))) // the size is not to be trusted before the bytes have come
	err := b.Copy(ctx, from, &data)
	return data.Bytes(), err
}

// Put stores a blob. A store that replaces nothing refuses one that an earlier try has left there, which is as good.
func (b Blob) Put(ctx context.Context, to store.Store, body store.Body) error {
	err := to.Put(ctx, b.Key, b.Size, body)
	if err != nil && !IsDamage(err) && b.Copy(ctx, to, io.Discard) == nil {
		return nil
	}
	return err
}
