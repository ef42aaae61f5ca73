package server_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
)

// The same series fit if they come in several requests.
func TestOneRequestOfManyNewSeriesFitsAsSeveralDo(t *testing.T) {
	var body strings.Builder
	for device := range 1800 {
		fmt.Fprintf(&body, "scada,turbine=T%d f0=1", device)
		for field := 1; field < 45; field++ {
			fmt.Fprintf(&body, ",f%d=1", field)
		}
		body.WriteByte('\n')
	}
	url := start(t, 1, "--memory", "256MiB").URLs()[0] + "/write"
	eventually(t, func() error {
		_, err := post(url, body.String(), http.StatusNoContent)
		if err != nil && strings.Contains(err.Error(), "no_room") {
			t.Fatal(err)
		}
		return err
	})
}
