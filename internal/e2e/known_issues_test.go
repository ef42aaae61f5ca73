package e2e

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	bugState        = regexp.MustCompile(`(?m)^State: (fixed|partly fixed|open|assumption)$`)
	expectedFailure = regexp.MustCompile(`\b(?:knownbug\.Expect|expectBug)\((?:\w+, )?"(\w+)"`)
)

// expectedFailures returns the bugs that some test is expected to show.
func expectedFailures(t *testing.T, root fs.FS) map[string]bool {
	names := map[string]bool{}
	err := fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && (entry.Name() == "node_modules" || entry.Name() == ".git") {
			return fs.SkipDir
		}
		if strings.HasSuffix(name, "_test.go") || strings.HasSuffix(name, ".test.ts") {
			for _, found := range expectedFailure.FindAllSubmatch(must(fs.ReadFile(root, name)), -1) {
				names[string(found[1])] = true
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return names
}

func TestEveryOpenBugIsAKnownIssueWithATest(t *testing.T) {
	root, pages := os.DirFS("../.."), releasedPages(t)
	expected := expectedFailures(t, root)
	for _, file := range must(fs.Glob(root, "journal/bugs/*.md")) {
		if path.Base(file) == "README.md" {
			continue
		}
		name, state := strings.TrimSuffix(path.Base(file), ".md"), bugState.FindSubmatch(must(fs.ReadFile(root, file)))
		if state == nil {
			t.Errorf("%s has no state", file)
			continue
		}
		if open, listed := !slices.Contains([]string{"fixed", "assumption"}, string(state[1])), slices.Contains(pages["README.md"].links, file); open != listed || open != expected[name] {
			t.Errorf("%s is %s; in the README: %t; with a test that is expected to fail: %t", name, state[1], listed, expected[name])
		}
		delete(expected, name)
	}
	for name := range expected {
		t.Errorf("a test expects the bug %s, which journal/bugs lacks", name)
	}
}
