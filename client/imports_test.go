package client

import (
	"os/exec"
	"strings"
	"testing"
)

func TestUsersNeedNotBuildPrometheus(t *testing.T) {
	out, err := exec.CommandContext(t.Context(), "go", "list", "-deps", ".").Output()
	if err != nil {
		t.Fatal(err)
	}
	for name := range strings.FieldsSeq(string(out)) {
		if strings.HasPrefix(name, "github.com/prometheus/") {
			t.Errorf("the client depends on %s", name)
		}
	}
}
