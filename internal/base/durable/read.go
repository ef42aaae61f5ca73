package durable

import (
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ReadFile returns what WriteFile wrote.
func ReadFile(fs vfs.FS, path string) ([]byte, error) {
	f, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(f)
}
