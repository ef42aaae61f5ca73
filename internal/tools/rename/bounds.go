package rename

import (
	"context"
	"fmt"
	"time"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/model/chart"
	"github.com/shardline/shardline/internal/model/selector"
)

// A result moves by its own time, but stands for a span. If a bound of the range divides that span, the rule stores the old name's part
// inside the range, where the rename would take it for one to move. So such a range is refused.

const moveRawPoints = "Move the rest with a selector of the raw points' _measurement, and the rules follow them"

// checkWindows refuses an end inside the window of a statistic. A start there is harmless, as the statistic lies before it.
func (c *Change) checkWindows(moves []*Move) error {
	if c.CutAtEnd == nil {
		return nil
	}
	var longest *Move
	end := *c.CutAtEnd
	for _, m := range moves {
		if m.every == 0 || longest != nil && longest.every >= m.every {
			continue
		}
		// The window after its last one may be stored while the rename runs.
		if start := windowStart(end, m.every); start != end && m.Last >= start-m.every {
			longest = m
		}
	}
	if longest == nil {
		return nil
	}
	start := time.Unix(0, windowStart(end, longest.every))
	return fmt.Errorf("--end is inside a window of the statistic %s, which cannot be divided: end at %s or at %s. %s",
		longest.From, client.At(start), client.At(start.Add(time.Duration(longest.every))), moveRawPoints)
}

func windowStart(t, every int64) int64 { return t - (t%every+every)%every }

// checkEpisodes refuses a bound inside an episode, which need have no point in the range.
func (c *Change) checkEpisodes(ctx context.Context, cluster *client.Client) error {
	var episodes []string
	for _, text := range c.Selectors {
		if sel, err := selector.Parse(text); err == nil && sel.MayPickEpisodes() && (sel.ListedNames() == nil || sel.NamesEpisodes()) {
			episodes = append(episodes, selector.OnlyEpisodes(text))
		}
	}
	for i, cut := range []*int64{c.CutAtStart, c.CutAtEnd} {
		if cut == nil || len(episodes) == 0 {
			continue
		}
		before := client.Scope{Selectors: episodes, End: client.At(time.Unix(0, *cut)), Timeout: chart.MaxTimeout}
		for page, err := range cluster.AggregatePages(ctx, &client.AggregateRequest{Scope: before, Functions: []client.Function{client.Last}}) {
			if err != nil {
				return err
			}
			for _, s := range page.Series {
				if to, err := c.apply(s.Series); err == nil && keyOf(to) != keyOf(s.Series) && len(s.Last) > 0 && s.Last[0] == 1 {
					return fmt.Errorf("%s is inside the episode of %s that began at %s, which cannot be divided: choose a time outside it. %s",
						[]string{"--start", "--end"}[i], s.Series, client.At(time.Unix(0, s.LastT[0])), moveRawPoints)
				}
			}
		}
	}
	return nil
}
