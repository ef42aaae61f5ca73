package local

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestTheReasonForAnEndIsFoundBehindLaterLines(t *testing.T) {
	const started, failed, stray = "level=INFO msg=started name=a", "shardline: error: removed", `level=INFO msg="avoiding a node"`
	path := filepath.Join(t.TempDir(), "log")
	for want, lines := range map[string][]string{
		failed: {started, failed, stray},
		stray:  {started, failed, started, stray},
	} {
		if err := os.WriteFile(path, []byte(strings.Join(lines, "\n")+"\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		if got := lastWords(path); got != want {
			t.Errorf("%q gives %q, want %q", lines, got, want)
		}
	}
}
