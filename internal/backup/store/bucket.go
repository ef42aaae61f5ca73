package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"path"
	"strings"
	"sync"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/cluster"
)

const (
	defaultEndpoint = "https://s3.amazonaws.com"
	deleteWidth     = 16
)

type bucket struct {
	client       minio.Core
	name, prefix string
}

// openBucket signs with the given keys only. It never asks a machine's metadata service for any.
func openBucket(at backups.Location, name, prefix string) (*bucket, error) {
	if err := s3utils.CheckValidBucketName(name); err != nil {
		return nil, cluster.Errorf(cluster.BadRequest, "s3://%s: %v", name, err)
	}
	if at.KeyID == "" || at.Secret == "" {
		return nil, cluster.Errorf(cluster.BadRequest, "%s needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, in the environment of the command or of the nodes", at)
	}
	endpoint, err := url.Parse(cmp.Or(at.Endpoint, defaultEndpoint))
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.User != nil || strings.Trim(endpoint.Path, "/") != "" {
		return nil, cluster.Errorf(cluster.BadRequest, "the S3 endpoint is written https://HOST:PORT or http://HOST:PORT")
	}
	transport, err := narrowTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds: credentials.NewStaticV4(at.KeyID, at.Secret, at.Token), Secure: endpoint.Scheme == "https", Region: at.Region, MaxRetries: 3,
		Transport: transport,
	})
	if err != nil {
		return nil, cluster.Errorf(cluster.BadRequest, "the S3 endpoint: %v", err)
	}
	return &bucket{*client, name, prefix}, nil
}

// narrowTransport limits what each connection has on its way. Left to itself, TCP fills a link's queue with megabytes.
func narrowTransport(secure bool) (*http.Transport, error) {
	transport, err := minio.DefaultTransport(secure)
	if err != nil {
		return nil, err
	}
	dial := transport.DialContext
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if tcp, ok := conn.(*net.TCPConn); ok {
			// Linux doubles these, and a failure only leaves the buffers as they were.
			_, _ = tcp.SetReadBuffer(tuning.StreamBytes/2), tcp.SetWriteBuffer(tuning.StreamBytes/2)
		}
		return conn, err
	}
	return transport, nil
}

// Put makes one request, since no object comes near the 5 GB that one may carry.
func (b *bucket) Put(ctx context.Context, key string, size int64, body io.Reader) error {
	if _, inMemory := body.(*bytes.Reader); !inMemory { // the library can send that again, as long as it sees its Seek
		lent := &loan{body: body}
		defer lent.end()
		body = lent
	}
	_, err := b.client.Client.PutObject(ctx, b.name, path.Join(b.prefix, key), body, size, minio.PutObjectOptions{DisableMultipart: true})
	return b.explain(key, err)
}

// loan is a body that its owner can take back. When a store answers early, net/http may go on reading after the call has
// returned, and so fill a buffer that another transfer has by then.
type loan struct {
	mu   sync.Mutex
	body io.Reader // nil once it has ended
}

func (l *loan) Read(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.body == nil {
		return 0, fs.ErrClosed
	}
	return l.body.Read(p)
}

// end waits for the read in progress.
func (l *loan) end() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.body = nil
}

func (b *bucket) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	body, _, _, err := b.client.GetObject(ctx, b.name, path.Join(b.prefix, key), minio.GetObjectOptions{})
	return body, b.explain(key, err)
}

func (b *bucket) List(ctx context.Context, dir string) (objects []Object, _ error) {
	under := path.Join(b.prefix, dir)
	for o := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: under + "/", Recursive: true}) {
		if o.Err != nil {
			return nil, b.explain(dir, o.Err)
		}
		objects = append(objects, Object{dir + strings.TrimPrefix(o.Key, under), o.Size, o.LastModified})
	}
	// The library ends a listing quietly when ctx does, and a part of one must never pass for the whole.
	return sortByKey(objects), ctx.Err()
}

// Delete makes a request for each key, as not every store has the one for many.
func (b *bucket) Delete(ctx context.Context, keys ...string) error {
	return sched.Each(sched.Real, len(keys), deleteWidth, func(i int) error {
		err := b.explain(keys[i], b.client.RemoveObject(ctx, b.name, path.Join(b.prefix, keys[i]), minio.RemoveObjectOptions{}))
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

func (b *bucket) explain(key string, err error) error {
	if err == nil {
		return nil
	}
	where := "s3://" + path.Join(b.name, b.prefix, key)
	switch refusal := minio.ToErrorResponse(err); {
	case refusal.Code == minio.NoSuchKey:
		return fmt.Errorf("%s: %w", where, fs.ErrNotExist)
	case refusal.Code == minio.NoSuchBucket, refusal.StatusCode == http.StatusForbidden, refusal.StatusCode == http.StatusUnauthorized,
		refusal.StatusCode == http.StatusMovedPermanently:
		return cluster.Errorf(cluster.BadRequest, "%s: %v", where, err)
	}
	return fmt.Errorf("%s: %w", where, err)
}
