// Package s3test starts real S3 servers for tests, on loopback.
package s3test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/shardline/shardline/internal/base/child"
	"github.com/shardline/shardline/internal/model/backups"
)

const keyID, secret = "test-key", "a-secret-for-this-test-only"

// Server is a kind of S3 server.
type Server struct {
	Program string
	ports   int
	// setUp returns the arguments and the environment of a server in dir, whose ports begin with that of S3.
	setUp func(dir string, firstPort int) (args, env []string, _ error)
}

// The servers that tests know.
var (
	SeaweedFS = Server{"weed", 8, setUpSeaweedFS}
	MinIO     = Server{"minio", 1, setUpMinIO}
	Servers   = []Server{SeaweedFS, MinIO}
)

func setUpSeaweedFS(dir string, firstPort int) (args, env []string, _ error) {
	const identities = `{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin"]}]}`
	args = strings.Fields("server -dir=. -ip=127.0.0.1 -master.peers=none -master.telemetry=false -master.volumeSizeLimitMB=64 -volume.max=64 " +
		"-volume.minFreeSpace=0 -filer.localSocket=filer.sock -s3 -s3.config=s3.json -s3.port.iceberg=0 -s3.localSocket=s3.sock")
	for i, name := range []string{"s3.port", "s3.port.grpc", "master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc"} {
		args = append(args, fmt.Sprintf("-%s=%d", name, firstPort+i))
	}
	return args, nil, os.WriteFile(filepath.Join(dir, "s3.json"), fmt.Appendf(nil, identities, keyID, secret), 0o600)
}

func setUpMinIO(_ string, port int) (args, env []string, _ error) {
	return []string{"server", "data", "--address", fmt.Sprint("127.0.0.1:", port)},
		[]string{"MINIO_ROOT_USER=" + keyID, "MINIO_ROOT_PASSWORD=" + secret, "MINIO_BROWSER=off", "MINIO_UPDATE=off"}, nil
}

// Start returns a place in an empty bucket. It skips the test if the program is not on the PATH.
func (s Server) Start(t *testing.T) backups.Location { return s.start(t, minio.MakeBucketOptions{}) }

// StartLocked is Start for a bucket with Object Lock, which keeps every version of an object.
func (s Server) StartLocked(t *testing.T) backups.Location {
	return s.start(t, minio.MakeBucketOptions{ObjectLocking: true})
}

func (s Server) start(t *testing.T, opts minio.MakeBucketOptions) backups.Location {
	t.Helper()
	if !s.Installed() {
		t.Skip(s.Program, "is not installed")
	}
	at, stop, err := s.run(t.Context(), t.TempDir(), opts)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(stop)
	return at
}

// Installed reports whether the program is on the PATH.
func (s Server) Installed() bool {
	_, err := exec.LookPath(s.Program)
	return err == nil
}

// Run is Start outside a test. The server keeps its files in dir, and runs until ctx ends or stop is called.
func (s Server) Run(ctx context.Context, dir string) (at backups.Location, stop func(), _ error) {
	return s.run(ctx, dir, minio.MakeBucketOptions{})
}

func (s Server) run(ctx context.Context, dir string, opts minio.MakeBucketOptions) (at backups.Location, stop func(), _ error) {
	first, err := child.FreePorts(s.ports)
	if err = errors.Join(err, os.MkdirAll(dir, 0o700)); err != nil {
		return at, nil, err
	}
	address := fmt.Sprint("127.0.0.1:", first)
	at = backups.Location{URL: "s3://bucket/some/prefix", Endpoint: "http://" + address, KeyID: keyID, Secret: secret}
	args, env, err := s.setUp(dir, first)
	if err != nil {
		return at, nil, err
	}
	log, err := os.Create(filepath.Join(dir, "log"))
	if err != nil {
		return at, nil, err
	}
	defer log.Close()
	running, kill := context.WithCancel(ctx)
	server := exec.CommandContext(running, s.Program, args...)
	server.Dir, server.Env, server.Stderr = dir, append(env, "HOME="+dir), log
	server.SysProcAttr = child.DieWithParent()
	stop = func() {
		kill()
		_ = server.Wait() // it was killed
	}
	if err := server.Start(); err != nil {
		kill()
		return at, nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, 2*time.Minute)
	defer cancel()
	for err = makeBucket(ctx, address, at, opts); err != nil && ctx.Err() == nil; err = makeBucket(ctx, address, at, opts) {
		time.Sleep(100 * time.Millisecond)
	}
	if err != nil {
		stop()
		said, _ := os.ReadFile(log.Name())
		return at, nil, fmt.Errorf("%s did not start: %w\n%s", s.Program, err, said)
	}
	return at, stop, nil
}

func makeBucket(ctx context.Context, address string, at backups.Location, opts minio.MakeBucketOptions) error {
	conn, err := net.Dial("tcp", address)
	if err != nil {
		return err
	}
	conn.Close()
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(at.KeyID, at.Secret, ""), MaxRetries: 1})
	if err != nil {
		return err
	}
	_ = client.MakeBucket(ctx, "bucket", opts) // the next call tells
	_, err = client.PutObject(ctx, "bucket", "ready", strings.NewReader("x"), 1, minio.PutObjectOptions{SendContentMd5: true})
	return err
}
