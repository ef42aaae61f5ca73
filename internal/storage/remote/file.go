package remote

import (
	"context"
	"fmt"
	"io"

	"github.com/shardline/shardline/internal/base/buffers"
	"github.com/shardline/shardline/internal/model/cluster"
)

// streamBytes is how much of a whole slice is asked for at once.
const streamBytes = 2 << 20

// File is an offloaded slice. It is safe for concurrent use.
type File struct {
	client    *Client
	name      Name
	size      int64
	uploading bool // no group names it yet
}

// File returns a slice that is offloaded. It does no I/O.
func (c *Client) File(ref *cluster.FileRef) *File {
	return &File{client: c, name: Name{Key(c.cfg.Topology().ClusterID, *ref.Object, ref.Checksum), *ref.Object, ref.Checksum}, size: ref.Size}
}

// blocks is those from first to before end, of one file.
type blocks struct {
	*File
	first, end int64
}

func (f *File) blocksOf(offset, length int64) blocks {
	return blocks{f, offset / blockBytes, (offset + length + blockBytes - 1) / blockBytes}
}

func (f *File) seed(block int64) seed { return seed(f.name.Checksum + uint64(block)) }

// bytes returns how many they take in the object.
func (b blocks) bytes() int {
	return int(min(b.end*frameBytes, ObjectSize(b.size)) - b.first*frameBytes)
}

// frame returns one block's part of those bytes.
func (b blocks) frame(frames []byte, block int64) []byte {
	rest := frames[(block-b.first)*frameBytes:]
	return rest[:min(len(rest), frameBytes)]
}

// ReadAt fills dst from the cache, and with one request for what that lacks. Its failure is a cluster.Unavailable.
func (f *File) ReadAt(ctx context.Context, dst []byte, offset int64) error {
	return f.read(ctx, dst, offset, true)
}

func (f *File) read(ctx context.Context, dst []byte, offset int64, cached bool) error {
	if offset < 0 || offset+int64(len(dst)) > f.size {
		return fmt.Errorf("%s has no %d bytes at offset %d", f.name.Key, len(dst), offset)
	}
	if len(dst) == 0 {
		return nil
	}
	c, b := f.client, f.blocksOf(offset, int64(len(dst)))
	deliver := func(block int64, frame []byte) {
		at := block*blockBytes - offset
		copy(dst[max(at, 0):], frame[max(-at, 0):len(frame)-sumBytes])
	}
	if cached {
		if b = c.cache.trim(b, deliver); b.first == b.end {
			c.hits.Add(1)
			return nil
		}
		c.misses.Add(1)
	}
	frames, err := c.fetch(ctx, b)
	if err != nil {
		return err
	}
	for block := b.first; block < b.end; block++ {
		deliver(block, b.frame(frames, block))
	}
	if cached {
		c.cache.keep(b, frames)
	} else {
		buffers.Put(frames)
	}
	return nil
}

// Near reports whether the cache has some bytes. It does no I/O.
func (f *File) Near(offset, length int64) bool { return f.client.cache.has(f.blocksOf(offset, length)) }

// Stream returns all of the slice, from the store and past the cache.
func (f *File) Stream(ctx context.Context) io.Reader {
	return &stream{ctx: ctx, file: f, chunk: make([]byte, min(f.size, streamBytes))}
}

type stream struct {
	ctx    context.Context
	file   *File
	offset int64
	chunk  []byte
	rest   []byte
}

func (s *stream) Read(p []byte) (int, error) {
	if len(s.rest) == 0 {
		chunk := s.chunk[:min(int64(len(s.chunk)), s.file.size-s.offset)]
		if len(chunk) == 0 {
			return 0, io.EOF
		}
		if err := s.file.read(s.ctx, chunk, s.offset, false); err != nil {
			return 0, err
		}
		s.rest, s.offset = chunk, s.offset+int64(len(chunk))
	}
	n := copy(p, s.rest)
	s.rest = s.rest[n:]
	return n, nil
}
