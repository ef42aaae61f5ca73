package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/shardline/shardline/internal/base/sched"
	"github.com/shardline/shardline/internal/model/backups"
	"github.com/shardline/shardline/internal/model/cluster"
)

// BackupPath takes a backups.Request, and answers with lines of BackupNews.
const BackupPath = "/api/v1/admin/backup"

const (
	// NewsEvery is the longest time between two lines.
	NewsEvery = 500 * time.Millisecond
	// silenceLimit is how long a node may send nothing before another is asked.
	silenceLimit = 5 * time.Second
	// failoverLimit is how long nodes are tried in vain.
	failoverLimit = time.Minute
)

// BackupNews is one line of an answer. The last has a result or an error.
type BackupNews struct {
	Nodes    []string         `json:"nodes,omitempty"`      // in the first line: the members' HTTP addresses
	Cluster  string           `json:"cluster_id,omitempty"` // there too; another node is asked with it
	Progress backups.Progress `json:"progress"`
	Result   *backups.Result  `json:"result,omitempty"`
	Error    *Error           `json:"error,omitempty"`
}

// Backups runs an action on backups. If this node fails, it goes on through the other URLs, or any other member.
func (c *Client) Backups(ctx context.Context, req backups.Request, others []string, report func(backups.Progress)) (*backups.Result, error) {
	urls, failedAt := append([]string{c.URL}, others...), time.Time{}
	meant := "" // a member's address may lead elsewhere from here
	for turn := 0; ; turn++ {
		node := *c
		node.URL = urls[turn%len(urls)]
		began, worked := time.Now(), false
		result, err := node.followBackups(ctx, meant, req, func(news *BackupNews) {
			urls, meant = node.withMembers(urls, news.Nodes), cmp.Or(meant, news.Cluster)
			req.Attempt, req.Backup = cmp.Or(news.Progress.Attempt, req.Attempt), cmp.Or(news.Progress.Backup, req.Backup)
			worked = time.Since(began) > silenceLimit
			report(news.Progress)
		})
		refusal, refused := errors.AsType[*Error](err)
		if err == nil || refused && refusal.Code != string(cluster.Unavailable) && refusal.Status < http.StatusInternalServerError {
			return result, err
		}
		// A node that worked for a while and then went away, as in a rolling restart, was not tried in vain.
		if failedAt.IsZero() || time.Since(began) > failoverLimit || worked && !refused {
			failedAt = time.Now()
		}
		if time.Since(failedAt) > failoverLimit || sched.Sleep(ctx, sched.Real, NewsEvery) != nil {
			return nil, err
		}
	}
}

func (c *Client) withMembers(urls, addresses []string) []string {
	own, err := url.Parse(c.URL)
	for _, address := range addresses {
		if err == nil && !slices.Contains(urls, own.Scheme+"://"+address) {
			urls = append(urls, own.Scheme+"://"+address)
		}
	}
	return urls
}

func (c *Client) followBackups(ctx context.Context, meant string, req backups.Request, hear func(*BackupNews)) (*backups.Result, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(silenceLimit, func() { cancel(c.silent()) })
	defer silence.Stop()
	path := BackupPath
	if meant != "" {
		path += "?cluster_id=" + url.QueryEscape(meant)
	}
	body, err := c.open(ctx, http.MethodPost, path, req)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	for lines := json.NewDecoder(body); ; {
		var news BackupNews
		if err := lines.Decode(&news); err != nil {
			return nil, fmt.Errorf("the answer of %s broke off: %w", c.URL, err)
		}
		silence.Reset(silenceLimit)
		hear(&news)
		switch {
		case news.Error != nil:
			return nil, news.Error
		case news.Result != nil:
			return news.Result, nil
		}
	}
}
