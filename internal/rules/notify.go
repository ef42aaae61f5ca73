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

	"github.com/shardline/shardline/internal/model/cluster"
	"github.com/shardline/shardline/internal/model/rule"
	"github.com/shardline/shardline/internal/model/series"
)

const (
	alertsPath = "/api/v2/alerts"
	// Alertmanager forgets its alerts when it restarts, so all are sent again this often, and a little less often if they are many.
	resendEvery = 10 * time.Second
	resendEach  = time.Millisecond
	// Each wait is up to so much shorter. Posts that kept step would always reach the same replica behind a balancer.
	resendJitter = 3 * time.Second
	// resendClosedFor is how long Alertmanager's documentation asks a client to repeat a close.
	resendClosedFor = 5 * time.Minute
	alertsPerPost   = 1000
	// alertLife is how long Alertmanager keeps an alert open with no word from the cluster.
	alertLife = 24 * time.Hour
	// deviceLabel has a device's labels as they are, if Alertmanager gets any under another name.
	deviceLabel = "_device"
)

// notified is what an Alertmanager has been told of a rule in one group.
type notified struct {
	url      string
	open     map[series.Device]int64      // since when
	closed   map[rule.Ended]time.Duration // when it first took each
	resendAt time.Duration
}

// notify tells each rule's Alertmanager what it lacks, and does not wait for that. It goes by the group's state and not by
// rounds, so open alerts are sent while they cannot be evaluated.
func (g *group) notify(ctx context.Context) {
	if g.lease() <= 0 {
		return
	}
	c, watches := g.catalog.Load(), g.State.Watches()
	now := time.Unix(0, g.wall(watches))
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
				sent, err := g.send(ctx, p, &t.notified, now)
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
func (g *group) send(ctx context.Context, p *program, told *notified, now time.Time) (done []rule.Ended, _ error) {
	open, _, ended := g.State.Alerts(p.Name) // those that it has given away may have closed by now
	if p.Notify == "" || p.Deleted && now.UnixNano()-p.Changed > int64(alertLife) {
		return ended, nil
	}
	if told.url != p.Notify {
		*told = notified{url: p.Notify}
	}
	began, homes := g.Runtime.Now(), g.Control.Topology().Homes()
	next, sendsAll := notified{p.Notify, make(map[series.Device]int64, len(open)), map[rule.Ended]time.Duration{}, told.resendAt}, began >= told.resendAt
	if sendsAll {
		next.resendAt = began + resendEvery - time.Duration(g.Runtime.Rand()%uint64(resendJitter)) + time.Duration(len(open)+len(ended))*resendEach
	}
	var (
		alerts []postedAlert
		moved  []rule.Ended // whose new group may open another alert, which this close would end
	)
	for _, e := range ended {
		first, isTold := told.closed[e]
		if !isTold {
			first = began
		}
		hasMoved := p.Alert != nil && !p.Deleted && homes.Of(e.Device) != g.Group
		if next.closed[e] = first; !isTold || sendsAll && !hasMoved {
			alerts = append(alerts, posted(p, e.Device, e.IsOld, e.Span.From, time.Unix(0, min(e.Span.To, now.UnixNano()))))
		}
		if sendsAll && began >= first+resendClosedFor {
			done = append(done, e)
		} else if hasMoved {
			moved = append(moved, e)
		}
	}
	for _, h := range open {
		if since, has := told.open[h.Device]; sendsAll || !has || since != h.Since {
			alerts = append(alerts, posted(p, h.Device, h.IsOld, h.Since, now.Add(alertLife)))
		}
		next.open[h.Device] = h.Since
	}
	if err := g.post(ctx, p, alerts); err != nil {
		told.resendAt = 0 // it may have restarted
		return nil, err
	}
	*told = next
	return append(done, g.handOverEnded(ctx, p, homes, moved)...), nil
}

// handOverEnded has the groups of some devices go on repeating their closes. It returns those that are no longer this one's task.
func (g *group) handOverEnded(ctx context.Context, p *program, homes cluster.Homes, moved []rule.Ended) []rule.Ended {
	if !p.spec.IsCurrent() {
		return moved
	}
	moved = moved[:min(len(moved), handedAtOnce)]
	given, takers := make([]rule.Given, len(moved)), map[cluster.GroupID]bool{}
	for i, e := range moved {
		given[i] = rule.Given{Device: e.Device, Ended: &e}
	}
	g.sendGiven(ctx, p, homes, given, takers)
	return slices.DeleteFunc(moved, func(e rule.Ended) bool { return !takers[homes.Of(e.Device)] })
}

func (g *group) post(ctx context.Context, p *program, alerts []postedAlert) error {
	address, err := g.addressOf(p)
	if err != nil {
		return err
	}
	address = strings.TrimSuffix(strings.TrimSuffix(address, "/"), alertsPath) + alertsPath
	for some := range slices.Chunk(alerts, alertsPerPost) {
		body, _ := json.Marshal(some)
		brief, cancel := g.Runtime.WithTimeout(ctx, max(0, min(callLimit, g.lease())))
		err := brief.Err()
		if err == nil {
			err = g.Post(brief, address, body)
		}
		cancel()
		if err != nil {
			return err
		}
	}
	return nil
}

type postedAlert struct {
	Labels   map[string]string `json:"labels"`
	StartsAt time.Time         `json:"startsAt"`
	EndsAt   time.Time         `json:"endsAt"`
}

var notInLabelNames = regexp.MustCompile(`^[0-9]|[^a-zA-Z0-9_]`)

// posted spells the names of labels as every release of Alertmanager takes them.
func posted(p *program, device series.Device, isOld bool, since int64, end time.Time) postedAlert {
	a := postedAlert{map[string]string{"alertname": p.Name}, time.Unix(0, shownSince(&p.spec, since)).UTC(), end.UTC()}
	isRespelled, isCurrent := false, p.spec.IsCurrent() && !isOld // an alert keeps its labels
	for own, value := range series.Labels(device) {
		name := notInLabelNames.ReplaceAllString(own, "_")
		for a.Labels[name] != "" || name == deviceLabel && isCurrent {
			name = "exported_" + name
		}
		a.Labels[name], isRespelled = value, isRespelled || name != own
	}
	if isRespelled && isCurrent {
		exact, _ := json.Marshal(labelsOf(device))
		a.Labels[deviceLabel] = string(exact)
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
	req.Close = true // a balancer of connections would send all posts to one replica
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
