package load

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/shardline/shardline/check/history"
)

// asMember has half of the requests that need no admin carry a named token, whose scope is all but the guests' series.
// An overload's bystander stays one client.
func (c *Client) asMember(path string, header http.Header) http.Header {
	token := c.member.Load()
	if token == nil || c.modest.Load() || header.Get("Authorization") != "" || strings.Contains(path, "/admin/") || rand.IntN(2) == 0 {
		return header
	}
	with := bearing(*token)
	maps.Copy(with, header)
	return with
}

func bearing(token string) http.Header { return http.Header{"Authorization": {"Bearer " + token}} }

// hostGuest makes a token for one device, tries it within and beyond its scope, revokes it, and tries it on every node.
func (l *Load) hostGuest(context.Context) {
	c := l.client
	if !c.Grid.Load() || c.token() == "" || c.modest.Load() {
		return
	}
	name := fmt.Sprintf("%s-%d", l.run, l.guests.Add(1))
	if c.member.Load() == nil {
		if token := l.createToken(name, `{guest=""}`); token != "" {
			c.member.Store(&token)
		}
		return
	}
	token := l.createToken(name, fmt.Sprintf("{guest=%q}", name))
	if token == "" {
		return
	}
	lines := fmt.Appendf(nil, "visit,guest=%s v=1 %d\nvisit,guest=%[1]s-host v=1 %[2]d\n", name, int64(logbookStart))
	write := l.askAccess(c.pick(), "writes beyond a scope", "/write", bearing(token), lines, func(op *history.Op, _ reply, body []byte) error {
		if op.RefusedCount != 1 || !strings.Contains(string(body), `"forbidden"`) {
			op.Disagrees = fmt.Sprintf("one of its two points is forbidden, but it got %d %.300s", op.Status, body)
		}
		return nil
	})
	l.onEveryNode(func(n *node) {
		l.askAccess(n, "look-ups within a scope", guestsPath, bearing(token), nil, func(op *history.Op, _ reply, body []byte) error {
			var answer struct{ Values []string }
			err := json.Unmarshal(body, &answer)
			if !slices.Equal(answer.Values, []string{name}) && (write.Acknowledged() || len(answer.Values) > 0) {
				op.Disagrees = fmt.Sprintf("the token of %s sees %q", name, answer.Values)
			}
			return err
		})
	})
	revoke := l.askAccess(c.pick(), "revocations", "/api/v1/admin/revoke", nil, fmt.Appendf(nil, `{"name":%q}`, name), func(*history.Op, reply, []byte) error { return nil })
	if revoke.Status != http.StatusOK {
		return
	}
	l.onEveryNode(func(n *node) {
		l.askAccess(n, history.Revoked, guestsPath, bearing(token), nil, func(op *history.Op, _ reply, _ []byte) error {
			op.Disagrees = "the token of " + name + " works after it was revoked"
			return nil
		})
	})
}

const guestsPath = "/api/v1/values?label=guest"

// createToken returns nothing if it fails.
func (l *Load) createToken(name, selector string) string {
	var made struct{ Token string }
	body := fmt.Appendf(nil, `{"name":%q,"read":[%q],"write":[%[2]q],"expires_in_ns":%d}`, name, selector, 24*time.Hour)
	l.askAccess(l.client.pick(), "new tokens", "/api/v1/admin/tokens", nil, body, func(_ *history.Op, _ reply, body []byte) error { return json.Unmarshal(body, &made) })
	return made.Token
}

func (l *Load) askAccess(n *node, what, path string, header http.Header, body []byte, judge sheetDecoder) *history.Op {
	op := &history.Op{Question: history.Question{Kind: history.Access, Method: what}}
	if body != nil {
		l.client.writing.RLock()
		defer l.client.writing.RUnlock()
	}
	l.client.send(n, judge, op, path, header, body)
	return op
}

// onEveryNode calls f for all nodes at once, since a faulty one is the likeliest to have missed a change.
func (l *Load) onEveryNode(f func(*node)) {
	var calls sync.WaitGroup
	for _, n := range l.client.all() {
		if !n.retired.Load() {
			calls.Go(func() { f(n) })
		}
	}
	calls.Wait()
}
