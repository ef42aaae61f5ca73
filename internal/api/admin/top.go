package admin

import (
	"context"
	"errors"
	"net/http"

	"github.com/shardline/shardline/internal/api/activity"
)

// TopPath shows who is asking the cluster for what.
const TopPath = "/api/v1/admin/top"

// Top returns the cluster's activity. If this node is of a release that lacks it, it asks the other members.
func (c *Client) Top(ctx context.Context) (*activity.Top, error) {
	top := new(activity.Top)
	err := c.do(ctx, http.MethodGet, TopPath, nil, top)
	if refusal, ok := errors.AsType[*Error](err); !ok || refusal.Status != http.StatusNotFound {
		return top, err
	}
	status, err := c.Status(ctx)
	if err != nil {
		return nil, err
	}
	var addresses []string
	for _, n := range status.Nodes {
		addresses = append(addresses, n.HTTP)
	}
	for _, url := range c.withMembers(nil, addresses) {
		other := *c
		other.URL = url
		brief, cancel := context.WithTimeout(ctx, silenceLimit)
		err := other.send(brief, http.MethodGet, TopPath, nil, top)
		cancel()
		if err == nil {
			return top, nil
		}
	}
	return nil, errors.New("no node that answers has been upgraded to a release that shows its activity")
}
