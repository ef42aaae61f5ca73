package server

import (
	"sync/atomic"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

func TestAScrapeLeavesOutAMetricThatBlocks(t *testing.T) {
	var waiting atomic.Int32
	registry := prometheus.NewRegistry()
	with := promauto.With(impatient{registry})
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "blocked"}, func() float64 { waiting.Add(1); <-t.Context().Done(); return 1 })
	with.NewGaugeFunc(prometheus.GaugeOpts{Name: "free"}, func() float64 { return 7 })
	for range 3 {
		got, err := registry.Gather()
		if err != nil || len(got) != 1 || got[0].GetName() != "free" || got[0].GetMetric()[0].GetGauge().GetValue() != 7 {
			t.Fatalf("got %v and %v, want only free, at 7", got, err)
		}
	}
	if waiting.Load() != 1 {
		t.Errorf("%d scrapes wait for the blocked metric, want 1", waiting.Load())
	}
}
