package retention

import (
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/selector"
)

// NameIn returns the selector under which a topology has a rule. One that release 0.5.0 stored in
// another spelling answers to both.
func NameIn(t *cluster.Topology, text string) string {
	if respelt := selector.Respell(text); list(t.Retention).find(text) < 0 && list(t.Retention).find(respelt) >= 0 {
		return respelt
	}
	return text
}
