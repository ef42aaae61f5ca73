// Package knownbug marks tests that show a bug which is still open.
package knownbug

import "testing"

// Expect marks a test as expected to fail. broken says how the promise behind the named bug was broken in this run,
// and is nil if it was kept. The test passes only while the bug shows, so whoever mends the bug must turn it into an
// ordinary test. A failure to set the case up belongs in t.Fatal, and not in broken.
//
// name is that of the bug's file in journal/bugs, without its extension.
func Expect(t testing.TB, name string, broken error) {
	t.Helper()
	if broken == nil {
		t.Errorf("the known bug %s did not show: if it is fixed, assert that here, and take it out of the README's known issues", name)
		return
	}
	t.Logf("expected failure, known bug %s: %v", name, broken)
}
