package api

import (
	"context"
	"math"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
)

// markedWrite has a point, a stale marker and a value that is refused.
func markedWrite(t *testing.T) string {
	request := prompb.WriteRequest{Timeseries: []prompb.TimeSeries{{
		Labels:  []prompb.Label{{Name: "__name__", Value: "up"}},
		Samples: []prompb.Sample{{Timestamp: 1, Value: 1}, {Timestamp: 2, Value: math.Float64frombits(value.StaleNaN)}, {Timestamp: 3, Value: math.Inf(1)}},
	}}}
	message, err := request.Marshal()
	if err != nil {
		t.Fatal(err)
	}
	return string(snappy.Encode(nil, message))
}

func TestANodeAsksForTheVersionBeforeItSkipsAStaleMarker(t *testing.T) {
	for risen, stored := range map[bool]int{false: 1, true: 2} {
		var asked atomic.Bool
		h := startAsNode(t, Config{}, func(b *Backend) {
			b.LacksMarkers = func() bool { return !risen || !asked.Load() }
			b.CatchUp = func(context.Context) error { asked.Store(true); return nil }
		})
		if h.want(h.do("POST /api/v1/write", markedWrite(t)), 400, `"refused_count":1`); h.count() != stored {
			t.Errorf("%d points and markers are stored, want %d", h.count(), stored)
		}
	}
}

func TestANodeKeepsStaleMarkersUntilItKnowsItsCluster(t *testing.T) {
	body := markedWrite(t)
	for _, old := range []bool{false, true} {
		var joined atomic.Bool
		h := startAsNode(t, Config{}, func(b *Backend) {
			failing(nil, &joined)(b)
			b.LacksMarkers = func() bool { return old && joined.Load() }
			b.CatchUp = func(context.Context) error { return nil }
		})
		h.want(h.do("POST /api/v1/write", body), 503)
		h.want(h.sendAndClose("POST /api/v1/write", "", body), 503)
		joined.Store(true)
		eventually(t, "it is stored", func() bool {
			return strings.Contains(h.do("GET /metrics", "").body, `writes_total{outcome="stored"} 1`)
		})
		stored, dropped := 2, `{outcome="dropped"} 0`
		if old {
			stored, dropped = 1, `{outcome="dropped"} 1`
		}
		h.want(h.do("GET /metrics", ""), 200, dropped, `"refused"} 1`)
		if h.want(h.do("POST /api/v1/write", body), 400, `"refused_count":1`); h.count() != stored {
			t.Errorf("%d points and markers are stored, want %d", h.count(), stored)
		}
	}
}
