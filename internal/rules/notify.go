package rules

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
)

const (
	alertsPath = "/api/v2/alerts"
	// Alertmanager forgets its alerts when it restarts, so all are sent again this often, and a little less often if they are many.
	resendEvery   = 10 * time.Second
	resendEach    = time.Millisecond
	alertsPerPost = 1000
	// alertLife is how long Alertmanager keeps an alert open with no word from the cluster.
	alertLife = 24 * time.Hour
)

// notified is what an Alertmanager has been told of a rule in one group.
type notified struct {
	url      string
	open     map[series.Device]int64 // since when
	resendAt time.Duration
}

// notify tells each rule's Alertmanager what it lacks, and does not wait for that. It goes by the group's state and not by
// rounds, so open alerts are sent while they cannot be evaluated.
func (g *group) notify(ctx context.Context) {
	if g.lease() <= 0 {
		return
	}
	c, watches := g.catalog.Load(), g.State.Watches()
	g.lock.Lock()
	defer g.lock.Unlock()
	for _, sum := range watches {
		p, t := c.named(sum.Spec.Name), g.task(&sum)
		switch {
		case p == nil || t.sending || len(t.sent) > 0:
		case sum.Ended == 0 && (sum.Open == 0 || p.Notify == ""):
			t.notified, t.notifyErr = notified{}, nil
		default:
			t.sending = true
			g.Runtime.Go(func() {
				sent, err := g.send(ctx, p, &t.notified)
				g.lock.Lock()
				defer g.lock.Unlock()
				if err != nil && t.notifyErr == nil {
					g.Log.Warn("Alertmanager cannot be told of alerts, which will be sent again", "rule", p.Name, "group", g.Group, "error", err)
				}
				t.sending, t.sent, t.notifyErr = false, sent, err
			})
		}
	}
}

// send returns the ended alerts that need not be sent again.
func (g *group) send(ctx context.Context, p *program, told *notified) ([]rule.Ended, error) {
	open, _, ended := g.State.Alerts(p.Name) // those that it has given away may have closed by now
	now, started := g.Runtime.Wall(), g.Runtime.Now()
	if p.Notify == "" || p.Deleted && now.UnixNano()-p.Changed > int64(alertLife) {
		return ended, nil
	}
	next := notified{p.Notify, make(map[series.Device]int64, len(open)), told.resendAt}
	if told.url != p.Notify || g.Runtime.Now() >= told.resendAt {
		told.open, next.resendAt = nil, g.Runtime.Now()+resendEvery+time.Duration(len(open))*resendEach
	}
	var alerts []postedAlert
	for _, e := range ended {
		alerts = append(alerts, posted(p, e.Device, e.Span.From, time.Unix(0, min(e.Span.To, now.UnixNano()))))
	}
	for _, h := range open {
		if since, has := told.open[h.Device]; !has || since != h.Since {
			alerts = append(alerts, posted(p, h.Device, h.Since, now.Add(alertLife)))
		}
		next.open[h.Device] = h.Since
	}
	address := strings.TrimSuffix(strings.TrimSuffix(p.Notify, "/"), alertsPath) + alertsPath
	for some := range slices.Chunk(alerts, alertsPerPost) {
		body, _ := json.Marshal(some)
		brief, cancel := g.Runtime.WithTimeout(ctx, max(0, min(callLimit, g.lease())))
		err := brief.Err()
		if err == nil {
			err = g.Post(brief, address, body)
		}
		cancel()
		if err != nil {
			told.open = nil // it may have restarted
			return nil, err
		}
	}
	if *told = next; started < time.Duration(g.tookOver.Load())+doubtTime { // their former leader may yet say that they are open
		return nil, nil
	}
	return ended, nil
}

type postedAlert struct {
	Labels   map[string]string `json:"labels"`
	StartsAt time.Time         `json:"startsAt"`
	EndsAt   time.Time         `json:"endsAt"`
}

var notInLabelNames = regexp.MustCompile(`^[0-9]|[^a-zA-Z0-9_]`)

// posted spells the names of labels as every release of Alertmanager takes them.
func posted(p *program, device series.Device, since int64, end time.Time) postedAlert {
	a := postedAlert{map[string]string{"alertname": p.Name}, time.Unix(0, shownSince(&p.spec, since)).UTC(), end.UTC()}
	for name, value := range series.Labels(device) {
		name = notInLabelNames.ReplaceAllString(name, "_")
		for a.Labels[name] != "" {
			name = "exported_" + name
		}
		a.Labels[name] = value
	}
	if a.EndsAt.Before(a.StartsAt) {
		a.StartsAt = a.EndsAt
	}
	return a
}

// shownSince returns the time that users hear of. For a silence it is that of the last point.
func shownSince(spec *rule.Spec, since int64) int64 {
	if spec.Silence {
		return since - 1
	}
	return since
}

// alertClient follows no redirect, so a post goes only where an admin has said.
var alertClient = &http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}

func postByHTTP(ctx context.Context, url string, body []byte) error {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	req.Header.Set("Content-Type", "application/json")
	resp, err := alertClient.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	answer, _ := io.ReadAll(io.LimitReader(resp.Body, 200))
	if resp.StatusCode >= http.StatusMultipleChoices {
		return fmt.Errorf("%s answers %s: %q", req.URL.Redacted(), resp.Status, bytes.TrimSpace(answer))
	}
	return nil
}
