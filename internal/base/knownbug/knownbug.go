// Package knownbug marks tests that show a bug which is still open.
package knownbug

import (
	"regexp"
	"testing"
)

// Expect marks a test as expected to fail. broken says how the promise behind the named bug was broken in this run,
// and is nil if it was kept. The test passes only while the bug shows, so whoever mends the bug must turn it into an
// ordinary test. A failure to set the case up belongs in t.Fatal, and not in broken.
//
// name is that of the bug's file in journal/bugs, without its extension. own is a regular expression for the whole
// message of the bug's own failure, so that another or a worse one fails the test.
func Expect(t testing.TB, name string, broken error, own string) {
	t.Helper()
	if broken == nil {
		t.Errorf("the known bug %s did not show: if it is fixed, assert that here, and take it out of the README's known issues", name)
		return
	}
	if !regexp.MustCompile(`^(?s:` + own + `)$`).MatchString(broken.Error()) {
		t.Errorf("got %v, but the known bug %s fails with %q", broken, name, own)
		return
	}
	t.Logf("expected failure, known bug %s: %v", name, broken)
}
