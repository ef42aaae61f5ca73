package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/shardline/shardline/client"
)

// cutter ends each answer after so many bytes, as a proxy does that hides a broken connection. Below zero it hangs up at once.
type cutter struct {
	after   int
	longest int
}

func (c *cutter) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.URL.Path == "/health" {
		return http.DefaultTransport.RoundTrip(r)
	}
	if c.after < 0 {
		return nil, io.EOF
	}
	resp, err := http.DefaultTransport.RoundTrip(r)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	c.longest = max(c.longest, len(body))
	resp.Body, resp.ContentLength = io.NopCloser(bytes.NewReader(body[:min(len(body), c.after)])), -1
	return resp, err
}

func TestAnAnswerThatIsCutAnywhereIsWholeOrAnError(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1)
	s.write("m,id=a x=1,y=2 1000\nm,id=a x=3,y=4 2000\nm,id=b x=5 1000\nm,id=b x=6 3000")
	scope := client.Scope{Selectors: []string{"{id!=''}"}, Start: client.Nanos(0), End: client.Nanos(5000)}
	scope.Snapshot = must(s.client.Schema(t.Context(), client.Filter{})).Snapshot
	filter := client.Filter{Snapshot: scope.Snapshot}
	aggregate := &client.AggregateRequest{Scope: scope, Functions: []client.Function{client.Sum}}
	chart := func(req client.ChartRequest) func(*client.Client) (any, error) {
		return func(c *client.Client) (any, error) {
			got, err := c.Chart(t.Context(), &req)
			if err != nil {
				return nil, err
			}
			return got.Lines, nil
		}
	}
	reads := map[string]func(*client.Client) (any, error){
		"compact chart": chart(client.ChartRequest{Scope: scope}),
		"JSON chart":    chart(client.ChartRequest{Scope: scope, JSON: true}),
		"Arrow chart":   chart(client.ChartRequest{Scope: scope, Arrow: true}),
		"schema":        func(c *client.Client) (any, error) { return c.Schema(t.Context(), filter) },
		"devices":       func(c *client.Client) (any, error) { return c.Devices(t.Context(), filter, nil) },
		"aggregate": func(c *client.Client) (any, error) {
			got, err := c.Aggregate(t.Context(), aggregate)
			if err != nil {
				return nil, err
			}
			return got.Series, nil
		},
		"preview of a delete": func(c *client.Client) (any, error) {
			return c.Delete(t.Context(), client.Deletion{Selectors: scope.Selectors, DryRun: true})
		},
		"export": func(c *client.Client) (any, error) {
			e, err := c.Export(t.Context(), scope)
			if errors.Is(err, io.EOF) {
				t.Errorf("an export that did not begin failed with %v, which passes for its end", err)
			}
			if err != nil {
				return nil, err
			}
			defer e.Close()
			for all := (points{}); ; {
				p, err := e.Next()
				if errors.Is(err, io.EOF) {
					return all, nil
				} else if err != nil {
					return nil, err
				}
				all.add(p)
			}
		},
	}
	for _, format := range []client.Format{client.JSON, client.Arrow, client.FlatCSV, client.FlatArrow} {
		for name, q := range map[string]client.Query{"chart": &client.ChartRequest{Scope: scope}, "aggregate": aggregate, "states": &client.StatesRequest{Scope: scope}} {
			reads[fmt.Sprintf("copy of %s as %v", name, format)] = func(c *client.Client) (any, error) {
				var out strings.Builder
				err := c.Copy(t.Context(), &out, q, client.CopyOptions{Format: format})
				return strings.TrimSpace(out.String()), err
			}
		}
	}
	for name, read := range reads {
		cut := &cutter{after: 1 << 20}
		c := must(client.New(client.Config{URLs: s.URLs(), RetryFor: -1, Transport: cut}))
		whole, err := read(c)
		if err != nil {
			t.Errorf("%s: %v", name, err)
			continue
		}
		for cut.after = cut.longest - 1; cut.after >= -1; cut.after -= 1 + max(0, min(cut.after, cut.longest-cut.after)/64) {
			if got, err := read(c); err == nil && fmt.Sprint(got) != fmt.Sprint(whole) {
				t.Errorf("%s, cut after %d of %d bytes: got %v, want %v or an error", name, cut.after, cut.longest, got, whole)
				break
			}
		}
		c.Close()
	}
}
