package importer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/shardline/shardline/client"
	"github.com/shardline/shardline/internal/model/series"
	"github.com/shardline/shardline/internal/tools/importer/ask"
	"github.com/shardline/shardline/internal/tools/importer/guess"
	"github.com/shardline/shardline/internal/tools/importer/mapping"
)

// checkHistory asks before it starts a series for a column that the cluster has under another reading of two rows of headings.
// A token that may not read cannot tell, so it asks about each such file.
func checkHistory(ctx context.Context, c *client.Client, draft guess.Draft, labels map[string]string) error {
	if c == nil || draft.Rivals == nil || draft.Mapping.NamesSeries() {
		return nil
	}
	stored, err := storedNames(ctx, c, labels)
	if refusal, ok := errors.AsType[*client.Error](err); ok && refusal.Status == http.StatusForbidden {
		upper, lower := draft.Rivals[0].Line, draft.Rivals[1].Line
		return ask.For("--heading-line", fmt.Sprintf("%d,%d", upper, lower), fmt.Errorf("lines %d and %d would be joined to name the columns, "+
			"and the token may not read whether the cluster has them under other names: pass --heading-line %[1]d,%[2]d to join them, "+
			"or --heading-line with the one line that named them before", upper, lower))
	} else if err != nil {
		return fmt.Errorf("looking for the columns' history: %w", err)
	}
	return askAboutHistory(draft.Mapping, draft.Rivals, stored)
}

// storedNames returns those of the series that have the labels, even if only a spared value is left of one.
func storedNames(ctx context.Context, c *client.Client, labels map[string]string) (map[string]bool, error) {
	var terms []string
	for _, name := range slices.Sorted(maps.Keys(labels)) {
		terms = append(terms, series.QuoteLabel(name)+"="+series.Quote(labels[name]))
	}
	filter := client.Filter{Selectors: []string{"{" + strings.Join(terms, ",") + "}"}, Type: client.All, Held: true}
	stored := map[string]bool{}
	for {
		page, err := c.LabelValues(ctx, "__name__", filter)
		if err != nil {
			return nil, err
		}
		for _, name := range page.Names {
			stored[name], filter.After = true, name
		}
		if !page.Truncated || len(page.Names) == 0 {
			return stored, nil
		}
	}
}

func askAboutHistory(m *mapping.Mapping, rivals []guess.Reading, stored map[string]bool) error {
	columns, own := m.With(mapping.Value, mapping.Text), map[string]bool{}
	for _, c := range columns {
		own[m.NameOf(c)] = true
	}
	for _, c := range columns {
		for _, rival := range rivals {
			former := rival.NameOf(c)
			if stored[m.NameOf(c)] || !stored[former] || own[former] {
				continue
			}
			doubt := fmt.Sprintf("column %d would start the series %q, but the cluster has %q, which may be its history: "+
				"pass --heading-line %d,%d to start it", c+1, m.NameOf(c), former, rivals[0].Line, rivals[1].Line)
			leavesHistory := func(c int) bool { return stored[m.NameOf(c)] && rival.NameOf(c) != m.NameOf(c) }
			if rival.Line == 0 || slices.ContainsFunc(columns, leavesHistory) {
				return fmt.Errorf("%s, or give it the stored name in a --mapping (see --print-mapping)", doubt)
			}
			return ask.For("--heading-line", strconv.Itoa(rival.Line),
				fmt.Errorf("%s, or --heading-line %d to keep the stored names", doubt, rival.Line))
		}
	}
	return nil
}
