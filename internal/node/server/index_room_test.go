package server_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
)

func TestFloodsAreRefusedWhileKnownSeriesGoOn(t *testing.T) {
	url := start(t, 3, "--memory", "256MiB").URLs()[0]
	lines := func(n int, format string, number func(i int) int) string {
		var text strings.Builder
		for i := range n {
			fmt.Fprintf(&text, format, number(i))
		}
		return text.String()
	}
	wantRefusal := func(body string, status int, text string) error {
		answer, err := post(url+"/write?precision=s", body, status)
		if err == nil && !strings.Contains(string(answer), text) {
			err = fmt.Errorf("the answer %.300s lacks %q", answer, text)
		}
		return err
	}
	check(t, write(url, 0))

	const request, limit = 10_000, 300_000
	for sent := 0; ; sent += request {
		// The known series in the request is stored whatever becomes of the others.
		body := lines(request, "flood,id=%d v=1\n", func(i int) int { return sent + i }) + "m,device=0 live=1\n"
		err := wantRefusal(body, http.StatusBadRequest, fmt.Sprintf(`"refused_count":%d,`, request))
		if err == nil {
			break
		}
		if sent > limit {
			t.Fatalf("%d new series were not refused: %.300v", limit, err)
		}
	}
	_, err := post(url+"/write", "m,device=0 live=2", http.StatusNoContent)
	check(t, err)
	check(t, write(url, 1))
	check(t, seal(url))
	check(t, verify(url, 2))
}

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
