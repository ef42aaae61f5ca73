package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/model/selector"
	"github.com/shardline/shardline/internal/model/series"
)

const (
	// expiryLag is how long a point may outlive its time: the minute between two cut-offs, and a change of leader.
	expiryLag = 90 * time.Second
	// clockSlack is how far the cluster's clocks may be ahead of the generator's.
	clockSlack = time.Second
)

// retention is a cluster's rules, in the order in which they are tried.
type retention []retentionRule

type retentionRule struct {
	selector selector.Selector
	keep     time.Duration // zero is forever
}

func (rules retention) keepOf(s series.Series) time.Duration {
	for _, r := range rules {
		if r.selector.Matches(s) {
			return r.keep
		}
	}
	return 0
}

// keptFrom returns the start of the points that the snapshot must have held. Of the cut-offs that were lawful while
// the question was under way, it takes the one that fits the answer best: every method returns the first point.
func (c *checker) keptFrom(a claim) int64 {
	keep := c.retention.keepOf(c.fleet.Series(a.series))
	if keep == 0 {
		return a.storedFrom()
	}
	cutoff := a.answered.Add(clockSlack - keep).UnixNano()
	if len(a.t) > 0 {
		cutoff = min(cutoff, max(a.t[0], a.asked.Add(-expiryLag-keep).UnixNano()))
	}
	return max(a.storedFrom(), min(cutoff, a.storedUntil()))
}

// retention asks the first node that answers. If the token may not read the rules, or the target is another system
// that lacks the route, no point counts as expired.
func (t *Target) retention(ctx context.Context) (retention, error) {
	var failures error
	for _, url := range t.urls {
		listed, err := t.listRules(ctx, url)
		if err == nil {
			return parseRetention(listed)
		}
		failures = errors.Join(failures, err)
	}
	return nil, fmt.Errorf("read the retention rules: %w", failures)
}

func (t *Target) listRules(ctx context.Context, url string) (listed []admin.RetentionRule, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	req, err := t.newRequest(ctx, http.MethodGet, url, admin.RetentionPath, nil)
	if err != nil {
		return nil, err
	}
	resp, err := t.wire.RoundTrip(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	switch resp.StatusCode {
	case http.StatusOK:
		err = json.NewDecoder(resp.Body).Decode(&listed)
	case http.StatusUnauthorized, http.StatusForbidden, http.StatusBadRequest, http.StatusNotFound:
	default:
		err = fmt.Errorf("%s answered %s", url, resp.Status)
	}
	return listed, err
}

func parseRetention(listed []admin.RetentionRule) (rules retention, err error) {
	for _, r := range listed {
		if r.Suspended {
			continue
		}
		rule := retentionRule{keep: r.Keep}
		if r.Selector != "" {
			rule.selector, err = selector.Parse(r.Selector)
		}
		if err != nil {
			return nil, fmt.Errorf("retention rule %s: %w", r.Selector, err)
		}
		rules = append(rules, rule)
	}
	return rules, nil
}
