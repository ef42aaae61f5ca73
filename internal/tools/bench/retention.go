package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/retention"
)

const (
	// expiryLag is how long a point may outlive its time: the minute between two cut-offs, and a change of leader.
	expiryLag = 90 * time.Second
	// clockSlack is how far the cluster's clocks may be ahead of the generator's.
	clockSlack = time.Second
)

// keptFrom returns the start of the points that the snapshot must have held. Of the cut-offs that were lawful while
// the question was under way, it takes the one that fits the answer best: every method returns the first point.
func (c *checker) keptFrom(a claim) int64 {
	keep := time.Duration(c.retention.Keep(c.fleet.Series(a.series)))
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
func (t *Target) retention(ctx context.Context) (retention.Policy, error) {
	var failures error
	for _, url := range t.urls {
		listed, err := t.listRules(ctx, url)
		if err == nil {
			return parseRetention(listed), nil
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

func parseRetention(listed []admin.RetentionRule) retention.Policy {
	var rules []cluster.RetentionRule
	for _, r := range listed {
		if !r.Suspended {
			rules = append(rules, cluster.RetentionRule{Selector: r.Selector, KeepNanos: int64(r.Keep)})
		}
	}
	return retention.NewPolicy(retention.SpellList(rules), nil)
}
