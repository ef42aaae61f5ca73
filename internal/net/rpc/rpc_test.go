package rpc

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"
)

// The decoder of a plain tuple refuses a message with one more field, which would stop a rolling upgrade.
func TestEveryMessageCanGainFields(t *testing.T) {
	exactCount := regexp.MustCompile(`ArrayError\{Wanted: \d`)
	source, generated := os.DirFS("../.."), 0
	err := fs.WalkDir(source, ".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_gen.go") {
			return err
		}
		generated++
		code, err := fs.ReadFile(source, path)
		if exactCount.Match(code) {
			t.Errorf("%s demands an exact count of fields: declare its types with //msgp:vartuple", path)
		}
		return err
	})
	if err != nil || generated == 0 {
		t.Fatalf("read %d generated files: %v", generated, err)
	}
}
