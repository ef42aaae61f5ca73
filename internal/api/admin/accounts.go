package admin

import (
	"context"
	"net/http"
	"time"

	"github.com/shardline/shardline/internal/model/access"
)

// The endpoints for named tokens, for the groups of an identity provider, and for the audit trail.
const (
	TokensPath       = "/api/v1/admin/tokens"
	GroupsPath       = "/api/v1/admin/groups"
	RevokePath       = "/api/v1/admin/revoke"
	ResumeTokensPath = "/api/v1/admin/tokens/resume"
	AuditPath        = "/api/v1/admin/audit"
)

// NewToken asks for a token.
type NewToken struct {
	access.Grant
	ExpiresIn time.Duration `json:"expires_in_ns,omitempty"` // by the node's clock, in place of Expires
}

// Token is the answer to that. It does not print itself, so no log has it.
type Token struct {
	Token string `json:"token"`
}

func (Token) String() string { return "a token" }

// Revocation takes back a token, or a group's scope.
type Revocation struct {
	Name  string `json:"name"`
	Group bool   `json:"group,omitempty"`
}

// CreateToken returns the token, which cannot be read again.
func (c *Client) CreateToken(ctx context.Context, t *NewToken) (string, error) {
	var made Token
	err := c.do(ctx, http.MethodPost, TokensPath, t, &made)
	return made.Token, err
}

// Grants lists the tokens and the groups.
func (c *Client) Grants(ctx context.Context) (*access.Grants, error) {
	all := new(access.Grants)
	return all, c.do(ctx, http.MethodGet, TokensPath, nil, all)
}

// SetGroup gives a group its scope.
func (c *Client) SetGroup(ctx context.Context, g *access.Grant) error {
	return c.do(ctx, http.MethodPost, GroupsPath, g, nil)
}

// Revoke returns once no node takes what is revoked.
func (c *Client) Revoke(ctx context.Context, r Revocation) error {
	return c.do(ctx, http.MethodPost, RevokePath, r, nil)
}

// ResumeTokens returns once every node takes the tokens and groups that an override has suspended.
func (c *Client) ResumeTokens(ctx context.Context) error {
	return c.do(ctx, http.MethodPost, ResumeTokensPath, struct{}{}, nil)
}

// Audit returns the trail, oldest first.
func (c *Client) Audit(ctx context.Context) (events []access.Event, err error) {
	err = c.do(ctx, http.MethodGet, AuditPath, nil, &events)
	return events, err
}
