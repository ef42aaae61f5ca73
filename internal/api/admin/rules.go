package admin

import (
	"context"
	"net/http"
	"net/url"

	"github.com/shardline/shardline/internal/model/rule"
)

// RulesPath needs only a read token, as a rule has the scope of its own.
const RulesPath = "/api/v1/rules"

// ApplyRules stores or tries the rules of a file.
func (c *Client) ApplyRules(ctx context.Context, req *rule.Application) ([]rule.Applied, error) {
	var answer struct{ Rules []rule.Applied }
	err := c.send(ctx, http.MethodPut, RulesPath, req, &answer)
	return answer.Rules, err
}

// Rules returns how each is doing.
func (c *Client) Rules(ctx context.Context) ([]rule.Status, error) {
	var answer struct{ Rules []rule.Status }
	err := c.send(ctx, http.MethodGet, RulesPath, nil, &answer)
	return answer.Rules, err
}

// DeleteRule ends one.
func (c *Client) DeleteRule(ctx context.Context, name string) error {
	return c.send(ctx, http.MethodDelete, RulesPath+"/"+url.PathEscape(name), nil, nil)
}
