package promises

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/base/knownbug"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/node"
)

func TestADeleteRightAfterThatOfAnOpenAlertsRuleLeavesNoPoint(t *testing.T) {
	broken := foundOnOneNode(t, func(r *rig) error {
		r.put("a", 0, secondsIn(-60), 0, 9)
		r.applyRules(hotRule)
		r.settlesAt("hot", map[int64]float64{secondsIn(-60): 1})
		r.surely(func(ctx context.Context, n *node.Node) error { return n.Rules.Delete(ctx, "hot") })
		r.deleteAll(chart.Deletion{Selectors: []string{`{turbine="P0"}`}})
		r.Sleep(time.Minute)
		episodes, err := r.timelines(`{_measurement="_alerts"}`)
		r.Must(err)
		if left := episodes[episodesOf("hot", 0)]; len(left) > 0 {
			return fmt.Errorf("the episodes are %v", left)
		}
		return nil
	})
	knownbug.Expect(t, "deleted_rule_leaves_a_lone_end", broken, `the episodes are map\[\d+:0\]`)
}
