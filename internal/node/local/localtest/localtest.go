// Package localtest gives tests of real processes the program to run.
package localtest

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/shardline/shardline/internal/node/local"
)

// Main is a TestMain that builds the shardline program once, and puts its path in binary while the tests run.
func Main(m *testing.M, binary *string, tags ...string) {
	dir, err := os.MkdirTemp("", "shardline-test")
	if err != nil {
		panic(err)
	}
	defer func() { _ = os.RemoveAll(dir) }()
	*binary = filepath.Join(dir, "shardline")
	if err := local.Build(context.Background(), *binary, tags...); err != nil {
		panic(err)
	}
	m.Run()
}
