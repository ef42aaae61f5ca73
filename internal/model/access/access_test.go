package access

import (
	"strings"
	"testing"
)

func TestANameHasAtMost64Characters(t *testing.T) {
	for name, valid := range map[string]bool{"": false, "é": true, ".a": false, strings.Repeat("é", 64): true, strings.Repeat("a", 65): false} {
		if err := CheckName(name); (err == nil) != valid {
			t.Errorf("%q: %v", name, err)
		}
	}
}
