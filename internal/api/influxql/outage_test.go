package influxql

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"

	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/sampling/fold"
)

// lostStore can reach no point of any field but wind.
type lostStore struct{ *fakeStore }

func lost(scope *chart.Scope) error {
	if strings.Contains(scope.Selectors[0], "wind") {
		return nil
	}
	return &cluster.Error{Code: cluster.Unavailable, Message: "no copy", Unreachable: scope.Whole()}
}

func (s lostStore) Chart(ctx context.Context, req *chart.Request) (*chart.Answer, error) {
	if err := lost(&req.Scope); err != nil {
		return nil, err
	}
	return s.fakeStore.Chart(ctx, req)
}

func (s lostStore) Fold(ctx context.Context, req *fold.Request) (*fold.Answer, error) {
	if err := lost(&req.Scope); err != nil {
		return nil, err
	}
	return s.fakeStore.Fold(ctx, req)
}

func TestUnavailableNamesEveryStatementAndField(t *testing.T) {
	const q = `SELECT wind FROM scada; SELECT lttb(f1), lttb(f2) FROM scada; SELECT max(f3), min(f4) FROM scada; DROP DATABASE farm;
		SELECT max(x) FROM (SELECT f5 AS x FROM scada); SELECT f6 FROM scada; SELECT wind FROM scada`
	w, store := httptest.NewRecorder(), lostStore{newFakeStore()}
	NewHandler(store).ServeHTTP(w, httptest.NewRequest(http.MethodGet, "/query?db=farm&q="+url.QueryEscape(q), http.NoBody))
	var body struct{ Unreachable []cluster.Gap }
	if err := json.Unmarshal(w.Body.Bytes(), &body); err != nil || w.Code != http.StatusServiceUnavailable || store.borrowed != 0 {
		t.Fatalf("got %d %s", w.Code, w.Body)
	}
	var named string
	for _, gap := range body.Unreachable {
		named += gap.Series
	}
	for _, field := range []string{"f1", "f2", "f3", "f4", "f5", "f6"} {
		if !strings.Contains(named, `"`+field+`"`) {
			t.Errorf("%s is not among %s", field, named)
		}
	}
}
