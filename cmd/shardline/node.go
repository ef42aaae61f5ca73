package main

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"time"

	"github.com/alecthomas/kong"

	"github.com/shardline/shardline/internal/api"
	"github.com/shardline/shardline/internal/api/accounts"
	"github.com/shardline/shardline/internal/base/lossy"
	"github.com/shardline/shardline/internal/membership"
	"github.com/shardline/shardline/internal/node"
	"github.com/shardline/shardline/internal/node/server"
)

type nodeCommand struct {
	Dir           string   `required:"" type:"path" help:"Directory for this node's data."`
	HTTP          string   `name:"http" default:"127.0.0.1:8400" help:"Address for clients."`
	Listen        string   `default:"127.0.0.1:8401" help:"Address for other nodes."`
	Advertise     string   `placeholder:"HOST:PORT" help:"How other nodes reach --listen, if that differs."`
	Seed          []string `placeholder:"HOST:PORT" help:"The --listen addresses of a few nodes. Give every node the same ones. A node that is alone admits only these."`
	Name          string   `help:"Name by which the node is known again after losing its disk (default: its first advertised address)."`
	FailureDomain string   `help:"Copies go to different domains (default: the host's name)."`
	VoterOnly     bool     `help:"Join as a small control voter that holds no points. Two of them let three nodes come back from a power cut without one machine. It counts only at the first start."`
	Strings       string   `default:"store" enum:"store,skip,refuse" help:"What becomes of string fields in a write that does not say: store, skip or refuse. Give every node the same."`

	securityFlags
	OIDC providerFlags `embed:"" prefix:"oidc-" group:"Single sign-on"`

	Memory       byteSize      `group:"Tuning" placeholder:"SIZE" help:"Memory limit, such as 8GiB (default: half of the machine, and idle memory as cache). A lower GOMEMLIMIT replaces it."`
	Cache        byteSize      `group:"Tuning" placeholder:"SIZE" help:"Cache at most this much of the history (default: what the memory limit leaves)."`
	DiskReserve  byteSize      `group:"Tuning" placeholder:"SIZE" help:"Free space at which writes are refused (default: a twentieth of the disk, up to 1GiB)."`
	OffloadCache byteSize      `group:"Tuning" placeholder:"SIZE" help:"Disk space for offloaded points that were read lately (default: a twentieth of the disk, or less with little memory)."`
	Cores        uint16        `group:"Tuning" placeholder:"N" help:"Cores to use (default: all)."`
	DeadAfter    time.Duration `group:"Tuning" placeholder:"DURATION" help:"Rebuild a node's copies elsewhere after this much silence (default: 30s for replicas, and 15m more for slices)."`
	SlowQuery    time.Duration `group:"Tuning" default:"1s" help:"Log requests that take longer."`
	LogLevel     slog.Level    `group:"Tuning" default:"info" help:"One of debug, info, warn and error."`
	LogFormat    string        `group:"Tuning" default:"text" enum:"text,json" help:"Either text or json."`
}

type securityFlags struct {
	Secret     string   `group:"Security" help:"Cluster secret, from which nodes derive mutual TLS. Needed off loopback."`
	ReadToken  []string `group:"Security" sep:"none" help:"Token for queries and /metrics. Each token flag may be repeated."`
	WriteToken []string `group:"Security" sep:"none" help:"Token for those and for writes. Needed off loopback."`
	AdminToken []string `group:"Security" sep:"none" help:"Token for those and for administration. Needed off loopback; on it, the write tokens serve if there is none."`
	TokenFile  string   `group:"Security" type:"path" help:"Take the tokens from this file instead, and follow its changes. It has lines like SHARDLINE_WRITE_TOKEN=..."`
	TLSCert    string   `group:"Security" name:"tls-cert" type:"path" help:"Certificate for HTTPS, in PEM. Needed off loopback. The node follows its changes."`
	TLSKey     string   `group:"Security" name:"tls-key" type:"path" help:"Its private key."`
	PlainHTTP  bool     `group:"Security" name:"plain-http" help:"Off loopback, do without TLS, as where a proxy or the network encrypts."`
	AllowHost  []string `group:"Security" placeholder:"NAME" help:"With no tokens, answer to these names as well as to localhost."`
}

// providerFlags are an accounts.ProviderConfig.
type providerFlags struct {
	Issuer       string   `placeholder:"URL" help:"The OpenID Connect provider whose tokens to take. Give every node the same of these flags."`
	ClientID     string   `name:"client-id" help:"The cluster's client ID there."`
	ClientSecret string   `help:"Its secret, unless the client is public."`
	ClientAuth   string   `default:"discover" enum:"discover,basic,post" help:"How to send the secret: basic, post, or discover for the first of those that the provider offers."`
	Audiences    []string `name:"audience" sep:"none" help:"Take bearer tokens for this audience too."`
	Scopes       []string `name:"scope" default:"profile,email" help:"What to ask for beside openid. Some providers need groups here."`
	GroupsClaim  string   `default:"groups" help:"The claim that lists a user's groups."`
	NameClaim    string   `help:"The claim that names a user, who must not be able to choose it (default: a verified e-mail address, or else the subject)."`
}

// tokens leaves out empty ones, which an unset variable in a script gives.
func (f *securityFlags) tokens() api.Tokens {
	given := func(tokens []string) []string {
		return slices.DeleteFunc(slices.Clone(tokens), func(token string) bool { return token == "" })
	}
	return api.Tokens{Read: given(f.ReadToken), Write: given(f.WriteToken), Admin: given(f.AdminToken)}
}

func (*nodeCommand) Help() string {
	return `A node joins the cluster that its seeds belong to. If they have none, it waits for "shardline create".

Examples:

  shardline node --dir data
  shardline node --dir /var/lib/shardline --http :8400 --listen :8401 --seed a:8401,b:8401,c:8401`
}

// openLog returns a log that never stalls the node, and has the program's last words go the same way.
func (c *nodeCommand) openLog(cli *kong.Context) (log *slog.Logger, flush func()) {
	out := lossy.NewWriter(os.Stderr, func(dropped int) { log.Warn("the log was not read for a while", "lines_dropped", dropped) })
	flush = func() { out.Flush(2 * time.Second) }
	cli.Stderr, cli.Exit = out, func(code int) {
		flush()
		os.Exit(code)
	}
	options := &slog.HandlerOptions{Level: c.LogLevel}
	if c.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(out, options)), flush
	}
	return slog.New(slog.NewTextHandler(out, options)), flush
}

func (c *nodeCommand) Run(ctx context.Context, cli *kong.Context) error {
	log, flush := c.openLog(cli)
	defer flush()
	outliveTerminal(log)
	err := server.Run(ctx, server.Config{
		Dir: c.Dir, HTTP: c.HTTP, Listen: c.Listen, Advertise: c.Advertise, Seeds: c.Seed, Name: c.Name, Domain: c.FailureDomain,
		VoterOnly: c.VoterOnly, Secret: c.Secret, Tokens: c.tokens(), TokenFile: c.TokenFile, AllowedHosts: c.AllowHost,
		CertFile: c.TLSCert, KeyFile: c.TLSKey, PlainHTTP: c.PlainHTTP, Provider: accounts.ProviderConfig(c.OIDC),
		Memory: int64(c.Memory), Cache: int64(c.Cache), DiskReserve: int64(c.DiskReserve), Cores: int(c.Cores), DeadAfter: c.DeadAfter, SlowQuery: c.SlowQuery,
		OffloadCache: int64(c.OffloadCache), Strings: c.Strings, Version: buildVersion(), Log: log,
	})
	if errors.Is(err, node.ErrRemoved) || errors.Is(err, membership.ErrReplaced) {
		return removedError{err}
	}
	return err
}

// removedError has an exit code of its own, so that a supervisor knows not to start the node again.
type removedError struct{ error }

func (removedError) ExitCode() int { return 3 }
