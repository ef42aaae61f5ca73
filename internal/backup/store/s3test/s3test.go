// Package s3test starts a real S3 server for tests: SeaweedFS, on loopback.
package s3test

import (
	"context"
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

const identities = `{"identities": [{"name": "test", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin"]}]}`

// Start returns a place in an empty bucket. It skips the test if the program weed is not on the PATH.
func Start(t *testing.T) backups.Location { return start(t, minio.MakeBucketOptions{}) }

// StartLocked is Start for a bucket with Object Lock, which keeps every version of an object.
func StartLocked(t *testing.T) backups.Location {
	return start(t, minio.MakeBucketOptions{ObjectLocking: true})
}

func start(t *testing.T, opts minio.MakeBucketOptions) backups.Location {
	t.Helper()
	weed, err := exec.LookPath("weed")
	if err != nil {
		t.Skip("SeaweedFS is not installed")
	}
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ports := []string{"s3.port", "s3.port.grpc", "master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc"}
	first, err := child.FreePorts(len(ports))
	check(err)
	address, dir := fmt.Sprint("127.0.0.1:", first), t.TempDir()
	at := backups.Location{URL: "s3://bucket/some/prefix", Endpoint: "http://" + address, KeyID: "test-key", Secret: "a-secret-for-this-test-only"}
	check(os.WriteFile(filepath.Join(dir, "s3.json"), fmt.Appendf(nil, identities, at.KeyID, at.Secret), 0o600))
	args := strings.Fields("server -dir=. -ip=127.0.0.1 -master.peers=none -master.telemetry=false -master.volumeSizeLimitMB=64 -volume.max=64 " +
		"-volume.minFreeSpace=0 -filer.localSocket=filer.sock -s3 -s3.config=s3.json -s3.port.iceberg=0 -s3.localSocket=s3.sock")
	for i, name := range ports {
		args = append(args, fmt.Sprintf("-%s=%d", name, first+i))
	}
	log, err := os.Create(filepath.Join(dir, "log"))
	check(err)
	defer log.Close()
	server := exec.CommandContext(t.Context(), weed, args...)
	server.Dir, server.Env, server.Stderr = dir, []string{"HOME=" + dir}, log
	server.SysProcAttr = child.DieWithParent()
	check(server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // the end of the test kills it

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	for err = makeBucket(ctx, address, at, opts); err != nil && ctx.Err() == nil; err = makeBucket(ctx, address, at, opts) {
		time.Sleep(100 * time.Millisecond)
	}
	if err != nil {
		said, _ := os.ReadFile(log.Name())
		t.Fatalf("SeaweedFS did not start: %v\n%s", err, said)
	}
	return at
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
