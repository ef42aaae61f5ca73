// Package shareddata finds the real sensor files and test vectors that are kept outside the repository.
package shareddata

import (
	"os"
	"path/filepath"
	"testing"
)

// Variable names the folder, by its absolute path.
const Variable = "SHARDLINE_DATA"

// Path returns where a file of the folder is. It skips the test if no folder is named, and fails it if the file is missing.
func Path(t testing.TB, name string) string {
	t.Helper()
	folder := os.Getenv(Variable)
	if folder == "" {
		t.Skipf("set %s to a folder that holds %s", Variable, name)
	}
	path := filepath.Join(folder, name)
	if _, err := os.Stat(path); err != nil {
		t.Fatalf("%s: %v", Variable, err)
	}
	return path
}
