package rules

import (
	"slices"
	"testing"
	"time"

	"github.com/shardline/shardline/internal/model/rule"
)

// Each round has time for one mark and brings a short one. The replay never gets done.
func TestNoMarkWaitsForGoodBehindShorterOrLongerOnes(t *testing.T) {
	mark := func(device string, from int64, length time.Duration) rule.Mark {
		return rule.Mark{Device: device, Span: rule.Span{From: from, To: from + int64(length)}}
	}
	var (
		o      order
		served []string
	)
	queue := []rule.Mark{mark("replay", 0, 1000*time.Hour)}
	for round := range int64(12) {
		if queue = append(queue, mark("short", round, time.Second)); round == 2 {
			queue = append(queue, mark("medium", 0, time.Hour))
		}
		o.sort(queue)
		first := queue[0]
		o.served([]job{{Span: first.Span, device: first.Device}})
		if served = append(served, first.Device); first.Device != "replay" {
			queue = queue[1:]
		}
		if round%2 == 0 && first.Device != "short" {
			t.Errorf("round %d does not begin with a short mark: %v", round, served)
		}
	}
	if !slices.Contains(served, "medium") || !slices.Contains(served[2:], "replay") {
		t.Errorf("the rounds began with %v", served)
	}
}
