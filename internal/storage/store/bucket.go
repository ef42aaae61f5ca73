package store

import (
	"context"
	"crypto/md5" //nolint:gosec // S3's checksum of an upload
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/base/tuning"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/cluster"
)

const deleteWidth = 16

var (
	addressings = map[string]minio.BucketLookupType{
		"": minio.BucketLookupAuto, "auto": minio.BucketLookupAuto, "path": minio.BucketLookupPath, "virtual": minio.BucketLookupDNS,
	}
	archiveClasses = []string{"GLACIER", "DEEP_ARCHIVE"}
	// readyClasses can always be read at once. Of any further class, a listing does not tell.
	readyClasses = []string{"", "STANDARD", "STANDARD_IA", "ONEZONE_IA", "REDUCED_REDUNDANCY", "GLACIER_IR", "EXPRESS_ONEZONE"}

	// The codes of failures that only an operator can mend, and the statuses that always mean one.
	fullCodes     = []string{"QuotaExceeded", "XMinioAdminBucketQuotaExceeded", "XMinioStorageFull"}
	lastingCodes  = []string{minio.NoSuchBucket, minio.AuthorizationHeaderMalformed, "ExpiredToken", "InvalidRequest", "InvalidToken"}
	lastingStatus = []int{http.StatusMovedPermanently, http.StatusUnauthorized, http.StatusForbidden, http.StatusMethodNotAllowed, http.StatusNotImplemented}
)

type bucket struct {
	client       minio.Core
	transport    *strictTransport
	name, prefix string
	createsOnly  atomic.Bool // it has denied a PUT, and has then taken it with a condition
}

// openBucket signs with the given keys only. It never asks a machine's metadata service for any.
func openBucket(at backups.Location, name, prefix string, newTransport func(secure bool) (*http.Transport, error)) (*bucket, error) {
	if err := s3utils.CheckValidBucketName(name); err != nil {
		return nil, cluster.Errorf(cluster.BadRequest, "s3://%s: %v", name, err)
	}
	if at.KeyID == "" || at.Secret == "" {
		return nil, cluster.Errorf(cluster.BadRequest, "%s needs AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, in the environment of the command or of the nodes", at)
	}
	endpoint, err := parseEndpoint(at.Endpoint, os.Getenv)
	if err != nil {
		return nil, err
	}
	lookup, known := addressings[at.Addressing]
	if !known {
		return nil, cluster.Errorf(cluster.BadRequest, "the S3 addressing is %.40q, want auto, path or virtual", at.Addressing)
	}
	plain, err := newTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	transport := &strictTransport{next: plain, patience: answerPatience}
	client, err := minio.NewCore(endpoint.Host, &minio.Options{
		Creds: credentials.NewStaticV4(at.KeyID, at.Secret, at.Token), Secure: endpoint.Scheme == "https", Region: at.Region, MaxRetries: 3,
		Transport: transport, BucketLookup: lookup,
	})
	if err != nil {
		return nil, cluster.Errorf(cluster.BadRequest, "the S3 endpoint: %v", err)
	}
	return &bucket{client: *client, transport: transport, name: name, prefix: prefix}, nil
}

// wideTransport keeps the connections of a wide chart for the next.
func wideTransport(secure bool) (*http.Transport, error) {
	transport, err := minio.DefaultTransport(secure)
	if err == nil {
		transport.MaxIdleConns, transport.MaxIdleConnsPerHost = MostReads, MostReads
	}
	return transport, err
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

// Put also stores a new key in a bucket whose policy denies every PUT that lacks If-None-Match.
func (b *bucket) Put(ctx context.Context, key string, size int64, body Body) error {
	if b.createsOnly.Load() {
		if err := b.Create(ctx, key, size, body); !errors.Is(err, fs.ErrExist) {
			return err
		}
		return b.explain(key, b.put(ctx, key, size, body, minio.PutObjectOptions{}))
	}
	err := b.explain(key, b.put(ctx, key, size, body, minio.PutObjectOptions{}))
	denied := errors.Is(err, ErrDenied)
	_, cutOff := errors.AsType[*net.OpError](err) // a server may deny a long body by closing the connection
	if !denied && !cutOff {
		return err
	}
	second := b.Create(ctx, key, size, body)
	if errors.Is(second, fs.ErrExist) || errors.Is(second, ErrDenied) { // no other failure bears the denial out
		return err
	}
	if denied && second == nil {
		b.createsOnly.Store(true)
	}
	return second
}

const createRetries = 3

func (b *bucket) Create(ctx context.Context, key string, size int64, body Body) error {
	var opts minio.PutObjectOptions
	opts.SetMatchETagExcept("*")
	err := b.put(ctx, key, size, body, opts)
	// SeaweedFS fails a writer that has waited too long behind others. Another try learns who won.
	for try := 0; try < createRetries && minio.ToErrorResponse(err).StatusCode == http.StatusInternalServerError; try++ {
		err = b.put(ctx, key, size, body, opts)
	}
	switch minio.ToErrorResponse(err).StatusCode {
	case http.StatusPreconditionFailed:
		err = fs.ErrExist
	case http.StatusConflict, http.StatusForbidden: // a bucket that replaces nothing may say so before it looks at the condition
		if _, absent := ReadSmall(ctx, b, key, 0); absent == nil {
			err = fs.ErrExist
		} else if !errors.Is(absent, fs.ErrNotExist) && !cluster.Is(absent, cluster.BadRequest) { // so it is not known which
			return absent
		}
	}
	return b.explain(key, err)
}

// put makes one request, since no object comes near the 5 GB that one may carry. It reads the body twice, as the one
// checksum that every store takes, and Object Lock requires, goes before it. That is signed, so the body need not be.
func (b *bucket) put(ctx context.Context, key string, size int64, body Body, opts minio.PutObjectOptions) error {
	sum, err := contentMD5(body)
	if err != nil {
		return err
	}
	opts.DisableContentSha256 = true
	return lend(body, func(lent io.Reader) error {
		_, err := b.client.PutObject(ctx, b.name, path.Join(b.prefix, key), lent, size, sum, "", opts)
		return err
	})
}

func contentMD5(body Body) (string, error) {
	contents, err := body()
	if err != nil {
		return "", err
	}
	defer contents.Close()
	hash := md5.New() //nolint:gosec // as above
	_, err = io.Copy(hash, contents)
	return base64.StdEncoding.EncodeToString(hash.Sum(nil)), err
}

func (b *bucket) Get(ctx context.Context, key string) (io.ReadCloser, error) {
	body, _, _, err := b.client.GetObject(ctx, b.name, path.Join(b.prefix, key), minio.GetObjectOptions{})
	return body, b.explain(key, err)
}

func (b *bucket) ReadAt(ctx context.Context, key string, p []byte, offset int64) error {
	var opts minio.GetObjectOptions
	last := offset + int64(len(p)) - 1
	if err := opts.SetRange(offset, last); err != nil {
		return err
	}
	body, _, header, err := b.client.GetObject(ctx, b.name, path.Join(b.prefix, key), opts)
	if minio.ToErrorResponse(err).StatusCode == http.StatusRequestedRangeNotSatisfiable {
		err = ErrShort
	}
	if err != nil {
		return b.explain(key, err)
	}
	defer body.Close()
	if got := header.Get("Content-Range"); !strings.HasPrefix(got, fmt.Sprintf("bytes %d-%d/", offset, last)) {
		var from, to, size int64
		if _, err := fmt.Sscanf(got, "bytes %d-%d/%d", &from, &to, &size); err == nil && size <= last {
			return b.explain(key, ErrShort)
		}
		return b.explain(key, fmt.Errorf("the answer has the range %.60q, want bytes %d-%d", got, offset, last))
	}
	_, err = io.ReadFull(body, p)
	return b.explain(key, err)
}

func (b *bucket) List(ctx context.Context, dir string) (objects []Object, _ error) {
	under := path.Join(b.prefix, dir)
	for o := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: strings.TrimPrefix(under+"/", "/"), Recursive: true}) {
		if o.Err != nil {
			return nil, b.explain(dir, o.Err)
		}
		archived := slices.Contains(archiveClasses, o.StorageClass)
		objects = append(objects, Object{
			Key: dir + strings.TrimPrefix(o.Key, under), Size: o.Size, Modified: o.LastModified,
			Archived: archived, MayBeArchived: !archived && !slices.Contains(readyClasses, o.StorageClass),
		})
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

// KeepsDeleted goes by what deletes have answered, since the keys may not allow a look at the bucket's settings.
func (b *bucket) KeepsDeleted(ctx context.Context) bool {
	if b.transport.sawMarker.Load() {
		return true
	}
	versioning, err := b.client.GetBucketVersioning(ctx, b.name)
	return err == nil && versioning.Enabled()
}

func (b *bucket) explain(key string, err error) error {
	if err == nil {
		return nil
	}
	where := "s3://" + path.Join(b.name, b.prefix, key)
	lasting := cluster.Errorf(cluster.BadRequest, "%s: %v", where, err)
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	switch answer := minio.ToErrorResponse(err); {
	case answer.Code == minio.NoSuchKey:
		return fmt.Errorf("%s: %w", where, fs.ErrNotExist)
	case answer.Code == "InvalidObjectState":
		return refusal{lasting, ErrArchived}
	case answer.StatusCode == http.StatusInsufficientStorage, slices.Contains(fullCodes, answer.Code):
		return refusal{lasting, ErrFull}
	case answer.Code == minio.AccessDenied:
		return refusal{lasting, ErrDenied}
	case untrusted, slices.Contains(lastingCodes, answer.Code), slices.Contains(lastingStatus, answer.StatusCode):
		return lasting
	}
	return fmt.Errorf("%s: %w", where, err)
}
