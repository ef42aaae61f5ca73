// Package admin is the operator's side of /api/v1/admin: its messages, and a client.
package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
)

// The operator's endpoints.
const (
	CreatePath           = "/api/v1/admin/create"
	StatusPath           = "/api/v1/admin/status"
	WritablePath         = "/api/v1/admin/writable"
	CaughtUpPath         = "/api/v1/admin/caught-up"
	NodePath             = "/api/v1/admin/node"
	RetentionPath        = "/api/v1/admin/retention"
	RetentionPreviewPath = "/api/v1/admin/retention/preview"
	OverridePath         = "/api/v1/admin/override"
	sealPath             = "/api/v1/admin/seal"
)

// Client talks to one node at a time.
type Client struct {
	URL   string
	Token string
	HTTP  *http.Client // by default, http.DefaultClient

	// Others are the URLs to go on through when that node fails. With any, the Client is not safe for concurrent use.
	Others []string
}

// Error is a node's refusal.
type Error struct {
	Status  int    `json:"-"`
	Code    string `json:"code"`
	Message string `json:"message"`
}

func (e *Error) Error() string { return e.Message }

func (c *Client) send(ctx context.Context, method, path string, in, out any) error {
	body, err := c.open(ctx, method, path, in)
	if err != nil {
		return err
	}
	defer body.Close()
	data, err := io.ReadAll(body)
	if err != nil || out == nil {
		return err
	}
	return json.Unmarshal(data, out)
}

// open returns the body of a successful answer.
func (c *Client) open(ctx context.Context, method, path string, in any) (io.ReadCloser, error) {
	var body bytes.Buffer
	if in != nil {
		if err := json.NewEncoder(&body).Encode(in); err != nil {
			return nil, err
		}
	}
	req, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(c.URL, "/")+path, &body)
	if err != nil {
		return nil, err
	}
	req.Header.Set("Content-Type", "application/json")
	if c.Token != "" {
		req.Header.Set("Authorization", "Bearer "+c.Token)
	}
	req.Close = true
	direct := *cmp.Or(c.HTTP, http.DefaultClient)
	// A redirect would take the token to another port, and turn a change into a GET.
	direct.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	resp, err := direct.Do(req)
	if err != nil {
		return nil, err
	}
	if resp.StatusCode < http.StatusMultipleChoices {
		return resp.Body, nil
	}
	defer resp.Body.Close()
	data, err := io.ReadAll(resp.Body)
	if err != nil {
		return nil, err
	}
	e := &Error{Status: resp.StatusCode}
	if elsewhere := resp.Header.Get("Location"); elsewhere != "" {
		e.Message = fmt.Sprintf("%s to %.200q: give the node's own address as its URL", resp.Status, elsewhere)
	} else if json.Unmarshal(data, e) != nil || e.Message == "" {
		e.Message = fmt.Sprintf("%s: %s", resp.Status, bytes.TrimSpace(data))
		if resp.StatusCode == http.StatusNotFound { // the route is unknown, as a node's own errors are JSON
			e.Message += ": check the URL, or finish the upgrade if this node runs an earlier release"
		}
	}
	return nil, e
}

// Check succeeds if a GET of the path does.
func (c *Client) Check(ctx context.Context, path string) error {
	return c.do(ctx, http.MethodGet, path, nil, nil)
}

// Listening succeeds if the node answers at all.
func (c *Client) Listening(ctx context.Context) error {
	err := c.Check(ctx, "/health")
	if _, refused := errors.AsType[*Error](err); refused {
		return nil
	}
	return err
}

// Create makes a cluster of the nodes that wait at this node's seeds.
func (c *Client) Create(ctx context.Context, creation Creation) error {
	return c.do(ctx, http.MethodPost, CreatePath, creation, nil)
}

// Writable succeeds if every group has a leader.
func (c *Client) Writable(ctx context.Context) (*Layout, error) {
	layout := new(Layout)
	return layout, c.do(ctx, http.MethodGet, WritablePath, nil, layout)
}

// Status surveys the cluster.
func (c *Client) Status(ctx context.Context) (*Status, error) {
	status := new(Status)
	return status, c.do(ctx, http.MethodGet, StatusPath, nil, status)
}

// ChangeNode starts an action on a member. Repeating it is safe.
func (c *Client) ChangeNode(ctx context.Context, name string, action NodeAction) error {
	return c.do(ctx, http.MethodPost, NodePath, NodeChange{name, action}, nil)
}

// Retention returns the rules in the order in which they are tried, after making the change, if there is one.
func (c *Client) Retention(ctx context.Context, change *RetentionChange) (rules []RetentionRule, err error) {
	if change == nil {
		err = c.do(ctx, http.MethodGet, RetentionPath, nil, &rules)
	} else {
		err = c.do(ctx, http.MethodPost, RetentionPath, change, &rules)
	}
	return rules, err
}

// PreviewRetention counts the stored points that a change would delete.
func (c *Client) PreviewRetention(ctx context.Context, change *RetentionChange) (*Loss, error) {
	loss := new(Loss)
	return loss, c.do(ctx, http.MethodPost, RetentionPreviewPath, change, loss)
}

// Override gives up on the lost nodes, and revives the groups that cannot work without them.
func (c *Client) Override(ctx context.Context, lost []string) (*Overridden, error) {
	result := new(Overridden)
	return result, c.do(ctx, http.MethodPost, OverridePath, Override{lost}, result)
}
