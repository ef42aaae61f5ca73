package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/shardline/shardline/internal/api/admin"
	"github.com/shardline/shardline/internal/model/access"
)

type tokenCommand struct {
	operatorFlags

	Create tokenCreateCommand `cmd:"" help:"Make a token, and print it. It cannot be shown again."`
	List   tokenListCommand   `cmd:"" help:"Show the names, scopes and expiry of tokens and groups."`
	Revoke tokenRevokeCommand `cmd:"" help:"End a token, or a group's scope, on every node."`
	Group  tokenGroupCommand  `cmd:"" help:"Set the scope of a group of the identity provider."`
	Resume tokenResumeCommand `cmd:"" help:"Let the tokens and groups work again that an override has suspended."`
}

func (*tokenCommand) Help() string {
	return `Examples:

  shardline token create north-gateway --write '{site="north"}'
  shardline token create contractor --read '{site="north"}' --read 'wind_speed' --expires 30d
  shardline token group engineers --read '{}'
  shardline token revoke contractor`
}

type grantFlags struct {
	Name  string   `arg:"" help:"Its name, which the audit trail and top show."`
	Read  []string `env:"-" sep:"none" placeholder:"SELECTOR" help:"Series that it may read; {} is all. May be repeated."`
	Write []string `env:"-" sep:"none" placeholder:"SELECTOR" help:"Series that it may write, which does not let it read them."`
	Admin bool     `env:"-" help:"Allow everything."`
}

func (f *grantFlags) grant() access.Grant {
	return access.Grant{Name: f.Name, Read: f.Read, Write: f.Write, Admin: f.Admin}
}

type tokenCreateCommand struct {
	grantFlags
	Expires *time.Duration `env:"-" placeholder:"DURATION" help:"End it after so long, such as 90d (default: never)."`
}

func (c *tokenCreateCommand) Run(ctx context.Context, parent *tokenCommand) error {
	wanted := &admin.NewToken{Grant: c.grant()}
	if c.Expires != nil {
		if wanted.ExpiresIn = *c.Expires; wanted.ExpiresIn <= 0 {
			return errors.New("--expires must be positive")
		}
	}
	node, err := parent.connect(ctx)
	if err != nil {
		return err
	}
	token, err := node.CreateToken(ctx, wanted)
	if err == nil {
		fmt.Println(token)
	}
	return err
}

type tokenGroupCommand struct{ grantFlags }

func (c *tokenGroupCommand) Run(ctx context.Context, parent *tokenCommand) error {
	node, err := parent.connect(ctx)
	if err != nil {
		return err
	}
	return node.SetGroup(ctx, new(c.grant()))
}

type tokenRevokeCommand struct {
	Name  string `arg:"" help:"Its name."`
	Group bool   `env:"-" help:"The name is a group's."`
}

func (c *tokenRevokeCommand) Run(ctx context.Context, parent *tokenCommand) error {
	node, err := parent.connect(ctx)
	if err != nil {
		return err
	}
	return node.Revoke(ctx, admin.Revocation{Name: c.Name, Group: c.Group})
}

const tokensSuspended = "named tokens and groups are suspended with their rules, as the override may have lost a revocation: " +
	"with a node's own admin token, revoke any in `shardline token list` that should not work, and run `shardline token resume`"

type tokenResumeCommand struct{}

func (*tokenResumeCommand) Run(ctx context.Context, parent *tokenCommand) error {
	node, err := parent.connect(ctx)
	if err != nil {
		return err
	}
	return node.ResumeTokens(ctx)
}

type tokenListCommand struct {
	JSON bool `env:"-" name:"json" help:"Print JSON."`
}

func (c *tokenListCommand) Run(ctx context.Context, parent *tokenCommand) error {
	node, err := parent.connect(ctx)
	if err != nil {
		return err
	}
	all, err := node.Grants(ctx)
	if err != nil {
		return err
	}
	if c.JSON {
		return json.NewEncoder(os.Stdout).Encode(all)
	}
	if all.Suspended {
		fmt.Fprintln(os.Stderr, tokensSuspended)
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tKIND\tEXPIRES\tSCOPE")
	for i, g := range append(all.Tokens, all.Groups...) {
		kind, expires := "token", "never"
		if i >= len(all.Tokens) {
			kind = "group"
		}
		if !g.Expires.IsZero() {
			expires = g.Expires.Format(time.RFC3339)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", printable(g.Name), kind, expires, printable(describeScope(&g)))
	}
	return table.Flush()
}

func describeScope(g *access.Grant) string {
	if g.Admin {
		return "admin"
	}
	var parts []string
	for _, text := range g.Read {
		parts = append(parts, "read "+text)
	}
	for _, text := range g.Write {
		parts = append(parts, "write "+text)
	}
	return strings.Join(parts, "; ")
}
