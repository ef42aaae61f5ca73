package server_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
)

// A slice is a minute long, so each of these points needs a file of its own.
func TestLatePointsAreTakenAtAnyAge(t *testing.T) {
	var body strings.Builder
	for i := range 30_000 {
		fmt.Fprintf(&body, "m late=1 %d\n", 60*i)
	}
	_, err := post(start(t, 1, "--memory", "256MiB").URLs()[0]+"/write?precision=s", body.String(), http.StatusNoContent)
	if err != nil {
		t.Fatal(err)
	}
}
