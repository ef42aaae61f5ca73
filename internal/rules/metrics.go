package rules

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/shardline/shardline/internal/model/rule"
)

func describe(name, help string) *prometheus.Desc {
	return prometheus.NewDesc(name, help, []string{"rule"}, nil)
}

var (
	lagDesc     = describe("shardline_rule_lag_seconds", "How far behind a rule is, in the worst of this node's replicas.")
	failingDesc = describe("shardline_rule_cannot_evaluate", "1 while a rule cannot be evaluated in the group of one of this node's replicas.")
	unsentDesc  = describe("shardline_rule_cannot_notify", "1 while this node cannot send a rule's alerts to Alertmanager.")
	openDesc    = describe("shardline_alerts_open", "Open alerts in the groups that this node leads.")
)

// collector reports the rules of a node's replicas. Followers report too, as a group that has no leader is the worst case.
type collector struct{ *Service }

func (collector) Describe(out chan<- *prometheus.Desc) {
	for _, d := range []*prometheus.Desc{lagDesc, failingDesc, unsentDesc, openDesc} {
		out <- d
	}
}

func (c collector) Collect(out chan<- prometheus.Metric) {
	type figures struct{ lag, failing, unsent, open float64 }
	byRule := map[string]figures{}
	for _, w := range c.Home.Watchers() {
		_, err := w.Term()
		for _, p := range c.progressIn(w, w.State.Watches()) {
			f := byRule[p.Name]
			f.lag = max(f.lag, time.Duration(p.LagNanos).Seconds())
			switch p.State {
			case rule.CannotEvaluate:
				f.failing = 1
			case rule.CannotNotify:
				f.unsent = 1
			}
			if err == nil {
				f.open += float64(p.Open)
			}
			byRule[p.Name] = f
		}
	}
	for name, f := range byRule {
		for desc, value := range map[*prometheus.Desc]float64{lagDesc: f.lag, failingDesc: f.failing, unsentDesc: f.unsent, openDesc: f.open} {
			out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, value, name)
		}
	}
}
