package influxql

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/model/cluster"
)

// busyFront has room only for small steps.
type busyFront struct {
	*httptest.ResponseRecorder
	plainFront
	held int
}

func (f *busyFront) Prepare(_ context.Context, bytes int64, step func()) (func(), error) {
	if bytes > 256<<10 {
		return nil, cluster.Errorf(cluster.Overloaded, "no room")
	}
	step()
	f.held++
	return func() { f.held-- }, nil
}

func TestCostlyPreparationIsAdmittedOrRefused(t *testing.T) {
	const from = `SELECT max(wind) FROM scada WHERE `
	for q, want := range map[string]string{
		from + `time > 0 AND time < 9d GROUP BY time(1d) tz('Asia/Tokyo')`:     `"values"`,
		from + `time > 0 AND time < 700d GROUP BY time(15m) tz('Asia/Tokyo')`:  "no room",
		from + strings.Repeat("(", 200) + `a = 'b'` + strings.Repeat(")", 200): "no room",
		from + strings.Repeat(`a='' OR `, 150) + `a=''`:                        "no room",
		from + strings.Repeat(" ", 9000) + `a=''`:                              "no room",
		from + strings.Repeat("(", 9000):                                       "opening parentheses",
	} {
		w := httptest.NewRecorder()
		front := &busyFront{ResponseRecorder: w, plainFront: plainFront{w}}
		NewHandler(newFakeStore()).ServeHTTP(front, httptest.NewRequest(http.MethodGet, "/query?db=farm&q="+url.QueryEscape(q), http.NoBody))
		if !strings.Contains(w.Body.String(), want) || (w.Code == http.StatusServiceUnavailable) != (want == "no room") || front.held != 0 {
			t.Errorf("%.120s gave %d %.200s, and holds %d", q, w.Code, w.Body, front.held)
		}
	}
}

func TestDeepExpressionsAreRefusedBeforeTheyAreWorkedOn(t *testing.T) {
	for q, want := range map[string]string{
		`SHOW SERIES WHERE ` + strings.Repeat(`a='1' OR `, 7000) + `a=''`:          "nests as deeply",
		`SELECT max(wind) FROM scada GROUP BY ` + strings.Repeat(`a+`, 9000) + `a`: "nests over",
	} {
		if _, body := ask(newFakeStore(), "db=farm", q); !strings.Contains(body, want) {
			t.Errorf("%.60s gave %.200s", q, body)
		}
	}
}
